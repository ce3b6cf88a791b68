# A restored queued job is cancelled beside its complete output (open)

- Found by: a model tester, after a restore of the coordinator's directory and the deletion of its marks.
- Cause: a job that never started ends at its cancellation, without `JobFinisher`, which would read its `OutcomeFile`.
- Possible fix, not tried: read that file before the cancellation, with a timeout for an outage.
- Test: `workers/restored_queued_job_cancelled_with_output`, which is expected to fail.
