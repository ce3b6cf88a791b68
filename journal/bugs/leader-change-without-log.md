# A leader change restarted a job with checkpoint interval 0

- **Found by** a model that compared the manual's pages, with `recovery/leader_change_without_log`. The output was right, but every partition computed again. A reconnection or a lost frame had the same effect.
- **Cause.** A new epoch may find some shards one superstep ahead. The others need the outboxes that those have overwritten, and only the log had them. So every new epoch restored all shards.
- **Fix.** Such a job creates log segments too, but never writes them. A shard frees the older one when it starts a superstep, whose previous record proves that every shard has consumed it. Only a lost or abandoned shard restores all.
- **Tests.** That process test and `JobWithoutLogTest`. The simulator permits such a job a rollback only if a shard is lost.
- **Cost.** The job packs its messages as a logged one does, and keeps up to two supersteps of them in evictable memory. That was not timed.
  It is the baseline of the benchmarks' *overhead*, which from this commit on omits the packing and counts only the log's writes and the checkpoints. Figures of earlier commits include it.

| Option | Verdict |
|---|---|
| Keep the shards if all report the same superstep, and resend whole values | Not built: it costs nothing, but still restarts the job if the leader dies during an exchange or a broadcast |
| Write the log, and release it at each barrier | Not built: the option exists to avoid those writes |

Such a job still keeps its workers while it is paused (`EpochDriver.canEndEpoch`). A yield would now lose nothing, but that change of the scheduler was not tried.
