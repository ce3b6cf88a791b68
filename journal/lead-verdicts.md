# Verdicts on the first leads

Model testers listed these at `594b93c` as possible losses or wrong answers. A verdict comes from reading the code, unless its entry names a test.

| Lead | Verdict |
|---|---|
| `ParallelExecutor` throws while its threads still run | [Reproduced and fixed](bug-thread-limit-fails-job.md) |
| `OutputClaim` never finds an S3 claim that has only uploads | [Reproduced and fixed](bug-s3-interrupted-cleanup-keeps-uploads.md) |
| `MultipartUpload` takes every 403 for "no uploads" | Unchanged, but each later sweep now lists the uploads again. They stay only if all of those listings get 403 while the other requests succeed. |
| `Manifests` leaves prepared uploads in `layouts` | Open, as a leak until `graph delete`. A late completion changes no job: data files have unique names, and [a job pins its manifests](bug-shared-layout-replaced.md). |
| Two jobs of one cluster, or release 0.1.0, replace a layout | The same pin covers every writer |
| A warm-up leaves state in `ModeCounter`, `ModeMerger`, `DirectExchange`, `LoopbackExchange` or `FailureLatch`, or runs `computePartition` | [The warm-up is removed](bug-warm-up.md) |
| `NestedLocations` takes an error for "no conflict", also when it looks for a claim | [Fixed](bug-s3-throttled-ancestor-check.md) in both places |
| Events and jars are written to a bare mount point | [Fixed](bug-unmounted-storage-loses-checkpoints.md) for all of a process's storage |
| A single coordinator never syncs its directories | [Fixed](bug-power-loss-breaks-raft-log.md) |
| A former leader's snapshot keeps a replaced entry | [Fixed](bug-paused-leader-rejects-log.md) |
| Another cluster's directory wins an election | [Fixed](bug-foreign-coordinator-directory.md), also [at an upgrade](bug-longer-foreign-log-accepted.md) |
| A failed directory fsync is retried | [Unchanged and untested](lead-directory-sync-retry.md) |
| An upload that outlasts repeated epochs never commits | The cut link that repeats them [now ends in an eviction](bug-cut-link-stops-checkpoints.md) |
| A lack of memory counts as a lost peer copy | Unchanged, but [it affects only lost partitions](bug-small-joiner-rolls-back-all.md) |
| A starting worker deletes `log/segment-report.csv` | [Fixed](bug-worker-deletes-shuffle-directory.md): the name must end in a number |
| `graph delete` removes the data, and then fails at another user's `layouts` | Fixed: it deletes `layouts` first |
| `graph delete` removes any `layouts/*.manifest`; DuckDB's CSV list becomes one id; a seed of 2^63 | Fixed; `data/small_data_cases` has each |
| `link/../x`, and two spellings of an HDFS location | Fixed for [links](bug-symlink-parent-path.md) and [HDFS](bug-hdfs-default-authority-alias.md) |
| A graph with other names replaces a job's graph | [Fixed](bug-replaced-graph-other-names.md) |
| `cluster stop` kills another directory's processes | [Fixed](bug-moved-cluster-directory.md) |
| A link into an Iceberg or Hudi table | [Fixed](bug-table-not-recognized.md) |
| One shard loses its weights, splits at spaces or drops binary ids | [Fixed](bug-shards-read-differently.md) |
| The partition value `NULL`; the index column of pandas | Fixed for [the value](bug-partition-value-null.md) and [the column](bug-weight-column-ignored.md) |
| The Python client overrides `submission_key`, or changes its arguments | [Fixed](bug-python-client-arguments.md) |
| A sender without edges causes a superstep | [Fixed](bug-sender-without-edges.md) |
| Compact object headers corrupt arrays | [Turned off](bug-jvm-flags.md) |
