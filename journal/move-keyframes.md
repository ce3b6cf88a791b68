# Whole values only for new shards

## Problem

On 64 machines, the superstep of a move sent 5.8 GB, where the next one sent 0.06 to 3.9. One flag per delivery chose between differences and whole values, so one new target made every shard send whole values to all.
A new shard also forgot its exported values after each round of the [pre-copy](precopy.md), and so logged whole values in every round and sent them to every target.

## Changes

| Change | Why it is safe |
|---|---|
| **The choice is per target.** A partition is encoded as differences, and its whole values are then taken from the history, as for the log of a checkpoint. | An inbox already accepted both kinds in one superstep. A target of the previous outboxes has consumed them, since a restored shard has a new id. |
| **A future shard keeps its exported values between rounds.** Only the first round logs a keyframe, and the first delivery has differences for the shards that are older than the move. | An inbox holds values by slot, whoever sent them, and the copied states give the same bits. A move drops the peer checkpoint, so nothing is restored between its checkpoint and its handover. A shard without the round before the handover clears the history, which may be that of an abandoned pre-copy. |

Six workers in network namespaces on four cores, with HDFS and TLS, ran PageRank on a hashed crawl of 160M edges. One worker was stopped for 90% of the time until it gave up half of its partitions.
One run each, with equal outputs. The plans and supersteps differ a little, and the wall times of a stopped worker say nothing.

| Payload, MB | `70285fe0` | Per target | Both |
|---|---|---|---|
| The move's superstep | 43.9 | 22.1 | 17.0 |
| The next superstep | 10.0 | 8.1 | 8.3 |

The gain is smaller if the new shards hold more of the graph. The remainder of a split shard is new too, so a slow worker still receives whole values once.

## What the other suspects cost

| Guess | Evidence | Verdict |
|---|---|---|
| Checkpoints send keyframes | The payload of their supersteps is normal. They only log whole values. | Wrong |
| Recoveries send whole values to all | A replay goes only to the restored shards. Only a loss at a checkpoint's own barrier did, which the first change covers. | Mostly wrong |
| The keyframe is most of a move | In the runs above, the checkpoint of 51 MB put about 200 MB on the network: two files, each with two remote HDFS replicas. On 64 machines, a move of 3.8 s had about 1 s beside its preloads, 2 s in its checkpoint's superstep and 0.8 s in its own. | Wrong: **the checkpoint is** |

## Not built

| Option | Reason |
|---|---|
| A move from a peer checkpoint, or with a checkpoint of only the moved partitions | A later loss that is restored from the older storage checkpoint needs the moved partitions' messages since then. Only their old owner has those, and after its loss or its drain healthy partitions would [compute again](bugs/rollback-after-move.md). |
| Two HDFS replicas for a checkpoint's second file | It would save a quarter of those bytes, but a damaged file would then survive the loss of one machine instead of two |
| The remainder of a split shard keeps its id and its inbox | It would spare a slow worker the preload and the whole values, but that worker would go on receiving the ghosts of the partitions that it gave up |
| No peer checkpoint in a job's last supersteps | One at superstep 199 of 200 cost 1.7 s, but that is rare, and it shortens a loss during the output. The others stay within their share of the time, so cheaper ones would only be more frequent. |
