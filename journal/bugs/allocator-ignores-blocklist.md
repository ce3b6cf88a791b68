# A limited job stayed on a blocklisted worker

- **Found by** a model tester. A job with `max_workers=1` stayed `LOADING` without a reason on a worker that drops large packets, beside an idle one. An urgent job evicted a worker with a read-only mount eight times in 110 s, while a lower priority kept the healthy worker.
- **Cause.** The blocklist only ordered the free workers. A blocked worker kept its slot, and the blocklist's last resort applied within each job's workers instead of the cluster's.
- **Fix.** A job gets a blocked worker only in addition to a usable one, and exchanges it once it owns no shard and another is free. A job with only blocked workers has the cause `BLOCKED_WORKERS`, so it shows a reason and may preempt. The workers of a lower priority count as replacements for a faulty one.
- **Rejected.** Evicting the blocked worker frees the slot only until it rejoins. Never allocating it would break a job's minimum and the last resort for memory.
- **Tests.** `SharingTest.limitedJobLeavesWorkerThatReceivesNoLargeMessage`, `runningJobExchangesBlockedWorkerWithoutShards` and `limitedJobPreemptsForReplacementOfFaultyWorker` (simulator); `sharing/limited_job_keeps_blocked_worker`.
- **Cost and limits.** An exchange ends the epoch and repeats the running tasks, so a running job without a log keeps the worker. A job whose only worker is blocked waits for the entry's end or for another job's worker, even if the fault has ended. The check for a replacement ignores inherited priorities.
