# A loss in superstep 0 failed a job with large aggregates

- **Found by** a model tester. Two workers would each report 42 MB. Both were killed in superstep 0, one returned first, and the job failed for a message of 84 MB.
- **Cause.** A shard was exempt from the limit on its first report only once superstep 0 had a record.
- **Fix.** The limit applies only to the initial placement, which a worker recognizes by the shard ids. That replaces the rule for a redo.
  Removing the limit was rejected, since a job with too many aggregates would then exhaust the leader's heap instead of failing.
- **Tests.** `MessageLimitTest.limitsFirstReportOnlyInInitialPlacement`, `resources/loss_in_first_superstep_fails_job`.
- **Cost and limits.** No protocol change. A job above the limit is not refused if it loses a worker before its first report.
