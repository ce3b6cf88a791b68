# A job that was suspended in the queue had a start time

- **Found by** a model tester. `start_time_ms` was the time of the suspension, also after the job had really started.
- **Cause.** The start is the submission plus the `queued` time, and this suspension counted as `paused`.
- **Fix.** It counts as `queued`, and a suspended job without other time has not started.
- **Tests.** `TimeBreakdownTest.countsSuspensionInQueueAsQueued`, `DashboardTest.jobSuspendedInQueueHasNoStartTime`.
- **Limit.** Time that a snapshot of an earlier release has counted as `paused` stays so.
