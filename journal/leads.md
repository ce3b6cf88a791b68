# Suspected bugs without a test

Models found these by reading the code, or saw them once. The README's known issues are the reproduced ones, [lead-verdicts.md](lead-verdicts.md) has the settled ones, and each `bug-*.md` states the limits of its fix.

## Possibly a wrong answer or a loss

- On ext4 without a journal, a write error and then a power loss [can lose published files](lead-directory-sync-retry.md). Network file systems are untested.
- The decoders of packed graph sections and of a worker's own log trust bytes whose checksum matches.
- The extracted native libraries are mapped without a checksum.
- A layout that is replaced before an earlier release's job [has pinned it](bug-upgraded-job-reads-shared-layout.md) is not detected.
- `DelimiterCheck` compares an edge list's other delimiters on at most 16,384 lines of a split.
- If one file of an input is in a Delta Lake table, the second listing is skipped for all of it. A directory key above the input with the name of a stored filter column can disable the checks for unfinished writers.
- The header `id,source,cost` makes `id` the target.
- Parquet columns `url,target` below `source=wiki/` take the key as the source, and the CSV header `,key,value` takes pandas' row number.
- One fault run left a claim on a bare mount point, for an unknown reason.

## Failed jobs and dead processes

- The count of a partition's exits resets at a leader change. An exit that takes the whole machine never counts.
- Seven prompt external kills still fail a job with a jar if no data directory reports their cause. A loss before superstep 0 completes can exceed the limit of a report.
- One job near its spill limit failed after a coordinator restart. Greedy placement may reject unequal partitions that fit.
- Two jobs that both have partitions are not checked against the heap of a worker that joins later.
- The leader holds a jar on its heap. The heap for Parquet's lookahead is an estimate. The coordinator's memory grew from 354 to 427 MB over 350 jobs.
- A worker's heap holds its partitions' aggregates, and placement does not count them.
- `weight_column` fails on a column that a Delta table gained later.
- `LocalJob` cannot find a program in a child class loader.
- A coordinator once exited with `lorvik: interrupted`.

## Hangs and leaks

- A paused job [blocks the queue](bug-unmounted-output-blocks-queue.md) if its input's share is unmounted, or if it has no checkpoints.
- A job that repeats epochs without end [counts as progressing](bug-invisible-stall.md).
- Nothing evicts a worker whose spill file hangs in only some blocks.
- `Manifests` can leave prepared S3 uploads in `layouts` until `graph delete`.
- A hung checkpoint read through a connector does not try the replica. A link into a hung mount blocks its directory's listing.
- With one of three coordinators down, a leader whose storage hangs keeps leading, and its job is paused.
- A leader change while a firewall rejects a worker for over 0.7 s evicts that worker. Workers can be evicted if only the leader has a mount or a permission. A network partition can [exclude workers on both sides](bug-first-leader-leaves-nonce.md).
- A running job can be shown as `PAUSED` for another job's hung call.
- Seen once each: an S3 import stayed paused for 140 s on read timeouts; an HDFS output with over 1,000 path components paused its job; a spilling worker was evicted for missing heartbeats.
