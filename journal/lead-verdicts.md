# Verdicts on leads

Model testers listed the first table's at `594b93c` as possible losses or wrong answers. A verdict comes from reading the code, unless its entry names a test.

| Lead | Verdict |
|---|---|
| `ParallelExecutor` throws while its threads still run | [Reproduced and fixed](bugs/thread-limit-fails-job.md) |
| `OutputClaim` never finds an S3 claim that has only uploads | [Reproduced and fixed](bugs/s3-interrupted-cleanup-keeps-uploads.md) |
| `MultipartUpload` takes every 403 for "no uploads" | Unchanged, but each later sweep now lists the uploads again. They stay only if all of those listings get 403 while the other requests succeed. |
| `Manifests` leaves prepared uploads in `layouts` | Open, as a leak until `graph delete`. A late completion changes no job: data files have unique names, and [a job pins its manifests](bugs/shared-layout-replaced.md). |
| Two jobs of one cluster, or release 0.1.0, replace a layout | The same pin covers every writer |
| A warm-up leaves state in `ModeCounter`, `ModeMerger`, `DirectExchange`, `LoopbackExchange` or `FailureLatch`, or runs `computePartition` | [The warm-up is removed](bugs/warm-up.md) |
| `NestedLocations` takes an error for "no conflict", also when it looks for a claim | [Fixed](bugs/s3-throttled-ancestor-check.md) in both places |
| Events and jars are written to a bare mount point | [Fixed](bugs/unmounted-storage-loses-checkpoints.md) for all of a process's storage |
| A single coordinator never syncs its directories | [Fixed](bugs/power-loss-breaks-raft-log.md) |
| A former leader's snapshot keeps a replaced entry | [Fixed](bugs/paused-leader-rejects-log.md) |
| Another cluster's directory wins an election | [Fixed](bugs/foreign-coordinator-directory.md), also [at an upgrade](bugs/longer-foreign-log-accepted.md) |
| A failed directory fsync is retried | [Refuted on ext4, XFS and Btrfs](lead-directory-sync-retry.md), but true of ext4 without a journal |
| An upload that outlasts repeated epochs never commits | The cut link that repeats them [now ends in an eviction](bugs/cut-link-stops-checkpoints.md) |
| A lack of memory counts as a lost peer copy | Unchanged, but [it affects only lost partitions](bugs/small-joiner-rolls-back-all.md) |
| A starting worker deletes `log/segment-report.csv` | [Fixed](bugs/worker-deletes-shuffle-directory.md): the name must end in a number |
| `graph delete` removes the data, and then fails at another user's `layouts` | Fixed: it deletes `layouts` first |
| `graph delete` removes any `layouts/*.manifest`; DuckDB's CSV list becomes one id; a seed of 2^63 | Fixed; `data/small_data_cases` has each |
| `link/../x`, and two spellings of an HDFS location | Fixed for [links](bugs/symlink-parent-path.md) and [HDFS](bugs/hdfs-default-authority-alias.md) |
| A graph with other names replaces a job's graph | [Fixed](bugs/replaced-graph-other-names.md) |
| `cluster stop` kills another directory's processes | [Fixed](bugs/moved-cluster-directory.md) |
| A link into an Iceberg or Hudi table | [Fixed](bugs/table-not-recognized.md) |
| One shard loses its weights, splits at spaces or drops binary ids | [Fixed](bugs/shards-read-differently.md) |
| The partition value `NULL`; the index column of pandas | Fixed for [the value](bugs/partition-value-null.md) and [the column](bugs/weight-column-ignored.md) |
| The Python client overrides `submission_key`, or changes its arguments | [Fixed](bugs/python-client-arguments.md) |
| A sender without edges causes a superstep | [Fixed](bugs/sender-without-edges.md) |
| Compact object headers corrupt arrays | [Turned off](bugs/jvm-flags.md) |

| Later lead | Verdict |
|---|---|
| The spill file has no checksum | [Reproduced and partly fixed](bugs/damaged-spill-file.md) |
| A control message exceeds 72 MiB after an adoption | [Reproduced and fixed](bugs/adoption-exceeds-message-limit.md) |
| States, such as a move's, have no length checks | [Fixed](bugs/unchecked-state-lengths.md) |
| A restore of the coordinator's directory and the storage fails completed jobs | True of the jobs that ended after the copy, and unchanged: no record of their outcome remains, and an empty `_SUCCESS` may be another job's. Their outputs survive (`workers/restored_storage_keeps_outputs`). |
| An upgrade refuses a coordinator's own directory | Reproduced after a SIGKILL, and open (`operator/trailing_mark_refuses_upgrade`). The job completed after the error's advice. The marks' indexes are those of [a foreign directory](bugs/longer-foreign-log-accepted.md), whose acceptance would lose jobs. |
| A share that no leader has seen, also for an earlier release's job | [Reproduced and open](bugs/unknown-share-hides-output.md) |
| A copy of a coordinator takes over; an accepted job's mark is not awaited | [Fixed](bugs/copy-loses-accepted-job.md) |
| A `FAILED` job keeps `_SUCCESS` | [Fixed](bugs/changed-output-fails-published-job.md) |
| A power loss undoes `graph delete` | [Fixed](bugs/power-loss-undoes-graph-delete.md) |
| An adjacency list's later lines; a lone `foo bar` | [Fixed](bugs/adjacency-target-list-as-id.md); [refuted](lead-text-line-among-integer-files.md) |
| The summary entry `id_type`; `${A:-${B}}` | Fixed for [the entry](bugs/summary-entry-overwritten.md) and [the default](bugs/unused-default-refused.md) |
| An unknown exception, the leader's full disk, a damaged archive or an unreadable layout fails a job | Fixed for [the first two](bugs/local-fault-fails-job.md), [archives](bugs/damaged-archive-fails-job.md) and [layouts](bugs/unreadable-layout-fails-job.md) |
| `cluster start` forgets added workers | [Fixed](bugs/restart-forgets-added-workers.md) |
| An absent or hung output blocks the queue; a publication cannot be cancelled | Fixed for [absent](bugs/unmounted-output-blocks-queue.md) and [hung](bugs/hung-output-blocks-queue.md) outputs, and [publications](bugs/publication-not-cancellable.md) |
| Nothing notices a hung spill file or a stalled job | Fixed for [the file](bugs/hung-spill-disk.md) and [the job](bugs/invisible-stall.md) |
| Uncommitted records are unbounded | [Fixed](bugs/unbounded-uncommitted-records.md) |
| A failed preload counts as confirmed | [Fixed](bugs/failed-preload-confirmed.md) |
| Paused peers, a second host name or another `plain_frames` setting cause an eviction | Fixed for [peers](bugs/silent-peers-evict-reporter.md), [names](bugs/second-host-name.md) and [the setting](bugs/plain-frames-mismatch.md) |

## Leads at `83b555b`

| Lead | Verdict |
|---|---|
| A retried directory fsync loses files on ext4 without a journal | [Outside the fault model](lead-directory-sync-retry.md): there fsync succeeds although nothing is durable. docs/storage.md states the precondition. Network file systems remain untested |
| The checks for unfinished writers have two gaps | [Fixed](committed-files.md#the-two-gaps-of-the-earlier-checks), except for a Parquet file without a footer that alone stores the column, which is a precondition |
| A claim appeared on a bare mount point | [Reproduced and fixed](bugs/claim-on-bare-mount-point.md) |
| A partition key, pandas' row number, or `start,end` become ids | All were real, and [are refused](input-contract.md) |
| Decoders trust bytes whose checksum matches | Outside the fault model: processes follow the protocol, and checksums detect damage. Random damage passes a CRC32C with a probability of 2^-32. |
| Native libraries are mapped without a checksum | Outside the fault model, like damage to the JDK or the kernel. docs/faults.md states the condition. |
| A layout is replaced before an earlier release's job has pinned it | [Refuted](bugs/upgraded-job-reads-shared-layout.md) by `coordinators/layout_replaced_before_upgrade` |

## Leads at `950fe023`

| Lead | Verdict |
|---|---|
| An empty 200 response to an S3 listing or `UploadPartCopy` | [Fixed](bugs/s3-output-lacks-part.md), for every operation with a result. `S3ResponsesTest` sends each |
| Parts carry a CRC32 that their upload's creation and completion omit | No wrong answer: a server that refuses this sends `InvalidRequest`, which the job shows. SeaweedFS and MinIO accept it. It is the SDK's default, and LocalStack's pull request 12401 relaxed its validation to match AWS. Not run on AWS |
| MinIO lists no uploads by prefix | True of its release 2025-01-20, on which a generated graph, its layout and a job's output were complete. No published file depends on that listing: moves are aborted by their committed ids, and a late writer checks its claim again after its upload, and deletes the object. Uploads of crashed writers remain until the server expires them |
| A touched `_SUCCESS` makes a completed job `FAILED` | [Fixed](bugs/completed-job-becomes-failed.md) |
| An empty majority that starts without storage loses all jobs | [Fixed](bugs/declared-share-hides-output.md) for a declared share (`coordinators/empty_majority_loses_jobs`). With an undeclared one, those coordinators have the disks, storage and peers of a first start, which must succeed |
| A queued job of an earlier release gets the new partition count and input rules | [It now fails](bugs/upgrade-changes-queued-jobs.md) where they may differ |
| `ResponseValidator` fails every S3 read behind a proxy that omits `Content-Length` | True, and no regression: with chunked responses to `GetObject`, `950fe023` pauses the job too, with a `NullPointerException`. No wrong answer. Not fixed |
| Resolving the automounter's keys triggers every mount at the start | True by reading, and [fixed](bugs/hung-mount-blocks-start.md). No automounter ran |
| A `pagerank` on string ids that is upgraded during "build rows" fails | Not reproduced from 950fe023, in id order (`operator/upgrade_in_rows_of_string_ids`) or clustered with a source file. The job imports again, since its graph has no edge lists, and completes: its restart stage has the versions of its files. |
| A paused job blocks the queue if its input's share is unmounted | [Reproduced and open](bugs/remote-output-blocks-queue.md) (`sharing/unmounted_input_blocks_queue`) |
| Concurrent jobs share the master thread; a limited job evicts its worker repeatedly, or shields another job's hung worker | All were real, and [are fixed](bugs/concurrent-jobs-interfere.md) |

| Lead about inputs | Verdict |
|---|---|
| `**` matches one level | [Reproduced and fixed](bugs/recursive-glob-matches-one-level.md) |
| A repeated `--param` | [Reproduced and fixed](bugs/repeated-param.md) |
| Reversed host names in URLs, or as a minority | [Reproduced and fixed](bugs/reversed-host-names-merge.md), except for a minority of names that are valid in both orders |
| The label `NA` among dates | [Reproduced and fixed](bugs/null-labels-merge-into-one-vertex.md) |
| The label `NA` in a file like a job's output | [The same bytes are a valid output](bugs/null-labels-merge-into-one-vertex.md) |
| A zeroed last gzip member | [Reproduced and fixed](bugs/zeroed-snappy-file-skipped.md) |
| `skip_lines` on a divided file of words | [The same bytes are two files with different titles](bugs/divided-file-loses-declarations.md) |
| An old graph without a recorded direction has some undirected edges | Its manifest and edges equal those of a directed graph with reciprocal links: the rows `1,2,Undirected` and `2,3,Directed` were stored like `1 2`, `2 1` and `2 3`. Refusing both would refuse almost every old web graph. |
| A restarted update reads a formerly empty change list | [Reproduced and fixed](bugs/restart-reads-changed-input.md) |
| `S3Download` ignores `Content-Range` | [Reproduced and fixed](bugs/s3-content-range-ignored.md) |
| Seed 300303: a shard "was revoked from a worker with enough memory" | The checker was wrong. The adopter's disk was full when the job paused, but another job's superstep on that worker then erased the evidence. Each job now keeps it until its next epoch, for its recovering shards only. |
| The simulator accepts a needless save | It now requires a notice, or an earlier fault of one of the worker's links. |
| Seed 501346 does not terminate | The simulator was wrong. It still dropped frames for 46 earlier resets, one by one, but counted the timeout from the last reset. It now counts from the last dropped frame, and the job completes. |
| `DamagedFileTest` once saw restores of the checkpoints 10, 9 and the input, at a load of 60 on 8 cores | The test assumed that 10 was the only checkpoint, and the fallback to the previous one is right. A move from a slow worker probably took it; the cluster's log was not kept. The test now expects the job's committed checkpoints. Other fault tests still assume that no such move follows superstep 10. |
