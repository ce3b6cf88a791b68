# A leader that alone lacked storage kept leading

Model testers found both cases. The job stayed `PAUSED` beside two healthy coordinators.

| Case | Cause | Fix |
|---|---|---|
| `connectors/leader_cut_from_remote_storage` | `LeaderStallDetector` saw only blocked calls, but S3 and HDFS calls fail after the client's timeout. | It also probes a series of network errors, by the workers' rule: a success before and after two further failures. The first call of a series may belong to no job, so it is matched by its server, and a write is repeated in the job's own directories. |
| `coordinators/reelected_leader_keeps_hung_mount` | A process yielded only once for the jobs that existed, since their storage may hang for every coordinator. | It yields again if the job has since got its claim, started a stage or committed a superstep. Otherwise it waits for 10 minutes, and twice as long each time. |

**Rejected.** Replicating which coordinators have yielded would change the log's format, and would let one process yield repeatedly while storage hangs for all.

**Tests.** The scripts, `StallFailoverTest.leaderYieldsIfItsRequestsKeepFailing` (simulator), and `FailurePolicyTest.stepsDownAgainOnceJobHasProgressed` and `repeatsStepDownWithoutProgressAfterBackoff`.

**Cost and limits.** If storage hangs for all coordinators while supersteps continue, the leader changes about once a minute. A coordinator that is re-elected before any progress holds the job for 10 minutes.
An S3 server that accepts the leader's connections but never answers them takes four failed requests, each with its retries.
