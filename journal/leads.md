# Suspected bugs without a test

Models found these by reading the code, or saw them once. [open-bugs.md](open-bugs.md) has the reproduced ones, and each `bug-*.md` states the limits of its fix.

## Possibly a wrong answer or a loss

- A job of an earlier release has no recorded mount points. Without a claim, it can complete on a bare mount point that holds a subdirectory or a non-empty file. It also resumes without a pinned layout.
- An output's share that no leader has seen mounted cannot be told from a local directory. One fault run left a claim on a bare mount point, for an unknown reason.
- A copy of a coordinator takes over if the original is paused or cut off from storage for 5 s. Containers with one path, address and boot id share the lock.
- A `FAILED` job keeps `_SUCCESS` if its claim is deleted and its files change just before a failover.
- A power loss can undo a recent `graph delete`.
- The mark of an accepted job is not awaited during a storage outage, so a majority's rollback then loses that job.
- The check of an adjacency list's delimiter counts only the first 16,384 lines of a split. A malformed line such as `foo bar`, alone in its file, is a valid edge.
- A program's summary entry `id_type` is overwritten.
- A move's handover states have no length checks.

## Failed jobs and dead processes

- Five external kills in a row, each soon after its work has started, still fail a job. The count resets at a leader change. An exit that takes the whole machine never counts.
- An unknown exception or a damaged archived superstep record fails a job. So does a full data directory on the leader, for a jar's job.
- The leader holds a jar on its heap. The heap for Parquet's lookahead is an estimate. The coordinator's memory grew from 354 to 427 MB over 350 jobs.
- `weight_column` fails on a column that a Delta table gained later. Another user's unreadable layout may fail a job.
- `cluster start` forgets added workers. A coordinator once exited with `lorvik: interrupted`.
- `LocalJob` cannot find a program in a child class loader. `${A:-${B}}` in a configuration may be refused although `A` is set.

## Hangs and evictions

- A paused job blocks the queue if its share is unmounted, its bucket is missing, or it has no checkpoints.
- A publication cannot be cancelled. Hung storage calls keep up to three of the leader's 16 background threads per job.
- Nothing notices a hang in a page fault of the spill file, or in a local copy of a jar or a BVGraph. The leader has no general check of a job's progress.
- Uncommitted records are unbounded while commits stall, so the next synchronization could exceed the message limit.
- A failed preload counts as confirmed, so a joining worker without a mount costs a move and a recovery every five minutes.
- `PeerFaults` could evict the healthy worker when two paused ones have long timeouts. Two host names of one worker are not detected.
- A worker with another `plain_frames` setting is admitted, and then evicted.
