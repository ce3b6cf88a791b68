# Three rules assumed that a job has the whole cluster

Model testers listed these as leads. None was reproduced on real processes for its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A `computeMaster` of 3 s slowed a concurrent job fifty times. | All masters ran on the leader's one compute thread. | A master runs on a background thread if that one is busy. Each job has one call at a time. | `SharingTest.blockedMasterDelaysNoConcurrentJob`, `RecordSequenceTest` |
| A limited job evicted a worker that lacks a mount, got it back, and evicted it again. | Another job's workers counted as replacements. | Only the job's own and the free ones count, so it pauses until there is one. | `SharingTest.limitedJobKeepsFaultyWorkerUntilAnotherIsFree` |
| A hung worker was never evicted. | The healthy workers had to meet the minimum of every active job. | Only that worker's job counts. | `FailurePolicyTest.minimumOfOneJobProtectsOnlyItsOwnStalledWorker` |

**Cost and limits.** A background thread returns its result through one more thread switch, so a single job keeps the compute thread. The workers of a lower priority [count as replacements too](allocator-ignores-blocklist.md).
