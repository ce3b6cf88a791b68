# Suspected bugs without a test

Models found these by reading the code, or saw them once. The README's known issues are the reproduced ones, [lead-verdicts.md](lead-verdicts.md) has the settled ones, and each file in `bugs/` states the limits of its fix.

## Possibly a wrong answer or a loss

- Seen once, on 192e909d: the job of `connectors/s3_hung_upload` was `COMPLETED` 76 s after the test had sent SIGSTOP to its S3 server. The output was not checked, nor whether the server was
  still stopped. The job needs about that time under load, so the server may have been resumed, but no sender of SIGCONT is known. In 16 further runs, with the stop during the upload or
  the publication, the job paused. The test now reports such a completion as a violation if the server is still stopped.

## Failed jobs and dead processes

- A job that release 950fe023 accepted has no storage location in its claim or the claim's name, so a copy of its cluster takes the original's claim for its own. When the job ends in the copy, that
  deletes the claim or its staged files, and the original's job fails. Both may also stage and publish in one claim. The claim of a partial output stays. Read in `ClaimOwnership` and `LeaderContext.getOutputClaim`, not run.
- A checkpoint that commits between a save and its resumption may discard the save. A replay of summed values loads the indexes of all its segments at once.
- Seen once each: a glob such as `lake/*/*.csv` fails on a Spark sink whose files have all expired, or a Delta Lake log that returns 403, although it selects none of their files;
  and while HDFS is in safe mode, `JobAdmission` refuses a job for the claim of a cancelled one.
- An adopter that dies before it has loaded a save discards it, although it is intact.
- Ambiguous but valid input is refused: one host such as `net.acme.home` with `--by domain`, and the code `2026-MAR-12` under the filter `c>='2026-GER-10'`.
- Every S3 read fails behind a proxy that omits `Content-Length`.
- The count of a partition's exits resets at a leader change. An exit that takes the whole machine never counts.
- The spill file's peak varies by up to a quarter between runs, so a job near its budget fails only sometimes. A cancelled job's spill file may use up the next job's budget.
- A spilling job fails if every worker started on a nearly full disk with the default budget. A worker repeats its disk error in a job's later, unrelated shortages, which then pause the job instead of failing it.
- A call that is blocked in an ended job's program keeps its instances, and the next job may overflow the heap.
- Two jobs that both have partitions are not checked against the heap of a worker that joins later.
- The leader holds a jar on its heap. The heap for Parquet's lookahead is an estimate. The coordinator's memory grew from 354 to 427 MB over 350 jobs.
- A worker's heap holds its partitions' aggregates, and placement does not count them.
- `LocalJob` cannot find a program in a child class loader.
- A coordinator once exited with `lorvik: interrupted`.
- A worker that gains over twice its share keeps its earlier shards' residual histories, which cannot be withdrawn, and may spill them.
- The JVM's default heap ignores `memory.high`, so it can grow beyond the quarter that the worker's budget assumes.
- A second upload of the same jar overwrites it on HDFS while workers copy it.

## Hangs and leaks

- A glob's directory with over 20,000 S3 objects below it costs one serial LIST request per subdirectory.
- OOM kills of workers without a lasting data directory fail a jar's job only after 12 exits, and never a built-in one. Workers could report their kernel's count of OOM kills.
- A paused job [blocks the queue](bugs/unmounted-output-blocks-queue.md) if it must reload a stored graph from an unmounted share, if its output's disk is full, or if it has no checkpoints.
- A job that repeats epochs without end [counts as progressing](bugs/invisible-stall.md).
- Nothing evicts a worker whose spill file hangs in only some blocks.
- `Manifests` can leave prepared S3 uploads in `layouts` until `graph delete`.
- A hung checkpoint read through a connector does not try the replica.
- With one of three coordinators down, a leader whose storage hangs keeps leading, and its job is paused.
- A running job can be shown as `PAUSED` for another job's hung call.
- Seen once each: an S3 import stayed paused for 140 s on read timeouts; an HDFS output with over 1,000 path components paused its job; a spilling worker was evicted for missing heartbeats.
- The backoff after external kills has no limit: 198 s after 13 kills in one superstep. Nor has the timeout of a subscription round.
- A witness confirms a stale mount only once, so all owners are evicted if its own mount fails seconds later. Pauses of the leader every 2 s postpone a link's eviction until they end.
- A revocation during a paused job's drain keeps the pause's reason.
- A `drain` request that arrives late may drain a replacement worker with the same id.
- The eviction of a worker that is cut off from storage took 74 to 205 s.
- A backslash in an output's name pauses its publication on SeaweedFS.
- A duplicate worker id during a brief firewall refusal may evict the healthy worker at once.
- An [isolated owner](bugs/isolated-owner-blocks-queue.md) still gets two healthy workers blocked for each free slot of its job.
