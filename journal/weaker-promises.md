# Where the manual promised less than the requirements

A model listed the first 15 cases at `594b93c`, and another the later ones at `4062311c`. The verdicts come from reading the code, except where a linked entry names a test.

| Id | Weaker promise | Verdict |
|---|---|---|
| W-1 | `--checkpoint-interval 0` and `global-rollback` roll all partitions back | **The user's choice.** Neither is a default. The first turns off the log that a confined recovery needs, and the second asks for the rollback. A [drain](bugs/drain-without-log.md) or a [leader change](bugs/leader-change-without-log.md) no longer causes one. |
| W-2 | A damaged checkpoint rolls all partitions back | **Fixed** by [a replica](bugs/damaged-file-rolls-back-healthy.md). If both copies are damaged, the state no longer exists. |
| W-3 | A damaged log or edge file, or a broken link, evicts a running worker | **Fixed** for [logs](bugs/damaged-file-rolls-back-healthy.md), [edge files](bugs/damaged-edges-evict-forever.md) and [short link faults](bugs/short-reset-evicts-worker.md). For a lasting cut, one side [saves its shards](saved-shards.md). |
| W-4 | Losses after a move or a recovery from peers roll restored partitions back | **[Fixed](bugs/rollback-after-move.md).** Four or more losses can still restart a running recovery from storage, since its peer checkpoint is gone and the restored shards have no earlier log. Only lost partitions take part. |
| W-5 | An adopter's lack of memory resets a recovering partition | **Open**, and rarer since any buffer can be evicted: it needs a spill file above its budget. Only lost partitions repeat their redo, unless the worker also exhausts the file's reserve, and so drops its own partitions. Avoiding that needs a second copy of the state in each superstep, or a bound on a program's messages. Neither was tried. |
| W-6 | An import restarts whole after a leader change and a loss, at its fifth loss, or for an unreadable run | **Open**, and costs only time: no vertex has computed yet, and the graph is the same. The last two restarts bound the retries, and two restarts move the runs to storage. The first needs [the lineage](import-recovery.md) in the Raft log, which was not tried. |
| W-7 | A `computeVertex` that loops or blocks leaves the job `RUNNING` | **Fixed** as far as is decidable: [the reason names the call](bugs/invisible-stall.md), and [a cancellation frees the workers](bugs/blocked-vertex.md). A timeout would fail slow programs. |
| W-8 | Without a majority, or with storage and one coordinator down, jobs wait | **Cannot be fixed** for a minority, which cannot know that it is current. In the second case [reads now work](bugs/storage-outage-blocks-reads.md). A commit with neither its mark nor all members could be [lost with one old disk](bugs/old-disk-loses-accepted-job.md). |
| W-9 | Durability is the storage's | **Cannot be fixed** in a client. Lorvik syncs on `file:` and `hdfs:`, and `config/hdfs-site.xml` covers re-replication and [the NameNode's image](bugs/hdfs-restart-saves-unsynced-image.md). S3 has no request for a sync. AWS is still untested. |
| W-10 | A paused worker can add an object to a completed S3 output | **Fixed:** an output now needs the permission `s3:ListBucketMultipartUploads`, and [an interrupted cleanup](bugs/s3-interrupted-cleanup-keeps-uploads.md) is completed. |
| W-11 | An incomplete input goes unnoticed | **[Fixed](bugs/incomplete-input.md)**, except for a writer that leaves no mark and pauses for the whole import. That **cannot be fixed**: a finished file has the same bytes. |
| W-12 | `Math.exp`, the order of `Set.of` and a NaN's bits are not deterministic | **The user's choice.** Exact results are required only of deterministic programs, and Java does not specify these three. The engine [normalizes the NaNs that it sees](nan-bits.md). Detecting every other program is not required, and a difference in numeric state alone stays undetected. |
| W-13 | The default has no fixed checkpoint interval | **A deliberate default**, which weakens no promise. `--checkpoint-interval N` gives the required schedule. Without it, [the predicted redo and five minutes](checkpoint-trigger.md) bound the interval. A peer checkpoint is not safe, so only one in storage releases the log. |
| W-14 | The default placement is by designated adopters, and not by a cost search | **Refuted.** `RecoveryPlanner.preferAdopters` predicts the stall of that plan, and searches whenever it exceeds 1 s. The search weighs the redo against the traffic. |
| W-15 | Faults on 1,000 workers were measured only with 50 million vertices | **Open**, as a gap in the tests. 200 million have run on 1,000 workers only without faults, near the limit of one machine's memory. |
| W-16 | A worker whose superstep has waited 3 s for disk space counts as failed, if the others have twice its space | **Fixed** for a shortage of under 45 s. A worker that is blocked within a superstep for longer still loses its partitions, since only a barrier can save them. |
| W-17 | A replay shard computes supersteps of partitions that are healthy again | **Weaker than `83b555b`**, which waited for a storage checkpoint after each recovery from peers. It needs losses beyond the parity, so the promise for a single failure holds. No state or reported progress goes back. |
| W-18 | A worker that joins during a recovery restarts the partitions that it takes | **New, and deliberate.** Only lost partitions that have not caught up take part, and only if that is predicted to end the recovery sooner. |
| W-19 | Twelve prompt SIGKILLs in a row fail a job with its own jar | **Weaker for kills of a known external cause**, which only delayed the job, and stronger for unknown ones, of which seven failed it. A program can cause a SIGKILL, so without a limit such a job would never end. The failure is visible. |
| W-20 | A move discards the peer checkpoint | **Costs only time**, and was not in the manual. The move's own storage checkpoint is older by the supersteps of its pre-copy. |
| W-21 | A writer without a mark, and a share that nothing marks, are preconditions and no longer known issues | **The same behaviour** as in `83b555b`; see W-11. Both can still give a partial or hidden output. |
