# Causes of open bugs

[The manifest of the process tests](../process-tests/manifest.toml) has the trigger and effect of each open bug with a script. Model testers found the ones below.
Most causes come from reading the code, and none of the fixes has been tried.

| Test | Cause | Possible fix |
|---|---|---|
| `workers/superstep_records_overflow_coordinator` | `HistoryArchive` keeps 2,048 records on the heap, and the Raft log 4,096 entries between snapshots, whatever their size. A snapshot copies the state twice more. | Archive and take snapshots by size too. |
| `coordinators/mount_depth_pauses_jobs` | A regression: `MountGuard.checkMountPoint` requires the recorded mount point, even if the job's own claim is visible there. | Accept a location that shows the job's claim. |
| `coordinators/repaired_worker_stays_unused` | `AccessFailures` never removes a repaired worker from `faultyWorkerIds`, so `hasReplacement` stays false. | Remove a worker once it reads the location. |
| `coordinators/unmounted_output_blocks_queue` | `JobDependencies.findIndependentIndexes` stops when it cannot resolve the paused job's own output. | Use the location that was resolved when the job claimed it. |
| `coordinators/worker_without_output_share` | "cannot create" is a plain `IOException`, so its failure has no location, and `AccessFailures.observeRetry` ignores it. | Report the missing parent as the location. |
| `workers/constructor_ends_workers` | The master process checks one instance, but `JobContext` creates one per thread and one more. `-XX:+ExitOnOutOfMemoryError` precedes the catch in `ProgramClass.createInstance`. | Measure one instance, and compare the total with each worker's heap. |
| `workers/failover_postpones_checkpoint` | `RedoPredictor` counts each of the earlier leader's supersteps as long as the latest one, and `CheckpointScheduler` compares that sum with the five minutes. | Replicate the superstep time since the last storage checkpoint. |
| `workers/rejected_link_stalls_repeatedly` | A regression of e7b90f8: `PeerFaults` needs seven epochs of resets for an eviction, and forgets the link once the job progresses. The quarantine lasts only 30 s. 594b93c evicted in about 1 s each time. | Remember the faulty link beyond the quarantine. |
| `workers/restored_coordinator_hangs_ended_job` | The workers' job number and epoch equal the restored log's, so `Registrar.exceedsInitialCounters` is false, but `WorkerJobs.hasEnded` is true for the job. After a restart of the workers, the job fails for its missing `out-combined.manifest`. | Compare the last ended job too, and recognize its complete output. |
| `workers/restored_coordinator_fails_running_job` | `ObservedCounters` has no superstep, so workers that are ahead within one epoch are not reset. The job fails with a digest mismatch or a missing message log; neither path was traced. | Compare the superstep too. |
| `workers/firewall_reload_counts_as_exit` | `Membership.detachConnection` probes once, and one refusal counts as an exit, also towards a job's limit of exits. | Repeat a refused probe, which delays recovery from real exits. |
| `workers/local_worker_defeats_silent_majority` | `HostFailureDetector` ignores `LeaderIsolationDetector`, and its own guard needs more than three silent hosts. The worker on the leader's host is apparently the only witness. | Accept no witness on the leader's host while most workers are silent. |
| `connectors/long_glob_fails_job` | `JobPlanner` and `InputLister` first look the glob up as a literal path, and `FileStorage` reports `ENAMETOOLONG` as an error. | Treat an invalid literal name with a wildcard as missing. |
| `operator/tls_host_name_unreachable` | `cluster init` accepts such names. Judging by the errors, the JDK rejects them in its host name check and as an SNI name. `LeaderConnection` reports any `CertificateException` as a wrong secret. | Compare the pinned certificate instead of the name, and send no SNI. |
| `operator/drain_ignored_while_paused` | Below the minimum of workers, `JobDriver` plans no move, while `Membership.isNeeded` keeps the worker waiting. | Let a paused job take the drain's checkpoint and move. |
| `operator/dashboard_ipv6_no_failover` | `HttpApiServer` lists the coordinators in `connect-src`, whose grammar has no IPv6 literals, so the browser ignores them. | Write `SCHEME://*:PORT` for such a host. |

Two Hadoop schemes cannot be read. Their tests pass, because such a job fails with the cause instead of pausing.

| Test | Cause | Possible fix |
|---|---|---|
| `connectors/webhdfs_pauses_forever` | The shipped Hadoop client lacks the shaded Jersey that `webhdfs:` needs. | Ship that dependency. |
| `connectors/har_pauses_forever` | `ConnectorStorage` initialises each file system with the path `/`, but an archive is identified by its path. | Initialise it with the location, and cache it by `getUri()`. |
