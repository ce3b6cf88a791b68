# Causes of open bugs

[The manifest of the process tests](../process-tests/manifest.toml) has the trigger and effect of each open bug with a script. Model testers found the ones below.
Most causes come from reading the code, and none of the fixes has been tried.

| Test | Cause | Possible fix |
|---|---|---|
| `workers/superstep_records_overflow_coordinator` | `HistoryArchive` keeps 2,048 records on the heap, and the Raft log 4,096 entries between snapshots, whatever their size. A snapshot copies the state twice more. | Archive and take snapshots by size too. |
| `workers/constructor_ends_workers` | The master process checks one instance, but `JobContext` creates one per thread and one more. `-XX:+ExitOnOutOfMemoryError` precedes the catch in `ProgramClass.createInstance`. | Measure one instance, and compare the total with each worker's heap. |
| `workers/failover_postpones_checkpoint` | `RedoPredictor` counts each of the earlier leader's supersteps as long as the latest one, and `CheckpointScheduler` compares that sum with the five minutes. | Replicate the superstep time since the last storage checkpoint. |
| `connectors/long_glob_fails_job` | `JobPlanner` and `InputLister` first look the glob up as a literal path, and `FileStorage` reports `ENAMETOOLONG` as an error. | Treat an invalid literal name with a wildcard as missing. |
| `operator/tls_host_name_unreachable` | `cluster init` accepts such names. Judging by the errors, the JDK rejects them in its host name check and as an SNI name. `LeaderConnection` reports any `CertificateException` as a wrong secret. | Compare the pinned certificate instead of the name, and send no SNI. |
| `operator/drain_ignored_while_paused` | Below the minimum of workers, `JobDriver` plans no move, while `Membership.isNeeded` keeps the worker waiting. | Let a paused job take the drain's checkpoint and move. |
| `operator/dashboard_ipv6_no_failover` | `HttpApiServer` lists the coordinators in `connect-src`, whose grammar has no IPv6 literals, so the browser ignores them. | Write `SCHEME://*:PORT` for such a host. |

Two Hadoop schemes cannot be read. Their tests pass, because such a job fails with the cause instead of pausing.

| Test | Cause | Possible fix |
|---|---|---|
| `connectors/webhdfs_pauses_forever` | The shipped Hadoop client lacks the shaded Jersey that `webhdfs:` needs. | Ship that dependency. |
| `connectors/har_pauses_forever` | `ConnectorStorage` initialises each file system with the path `/`, but an archive is identified by its path. | Initialise it with the location, and cache it by `getUri()`. |
