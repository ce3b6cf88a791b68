# The checkpoint after a recovery

## Problem

A shard that was restored from peers has no older log, so a storage checkpoint must follow within seconds. It ran at the first barrier, together with a new peer checkpoint. On 10 two-core virtual machines
with 125M edges each, they lengthened that superstep by 2.5 s, after a recovery of 1.5 s. Two machines were busy throughout, probably with more replicas than their share, while others were idle for half of the time.

## Options

| Option | Verdict |
|---|---|
| No storage checkpoint until the regular one | Rejected. It is free, but losses beyond the parity could roll restored partitions back for five minutes. |
| Delay it by 30 s, so that a replacement's move shares it | Rejected for the same reason, and it fits only one replacement delay |
| **No peer checkpoint beside it** | Chosen. After one loss the copies survive two more. They are renewed at once after two losses, or when the upload fails or takes 10 s. |
| **Spread the upload over eight times its cost, at most 8 s** | Chosen. An earlier attempt over 2.2 s gained nothing (`message-log.md`). |

A paced upload is not measured for the trigger, whose lower bound of an eighth of the upload time would otherwise grow with each one. An upload now also stops with its epoch.

## Results

PageRank. The two changes were not timed apart, and the jobs did not alternate.

| Excess of the supersteps after the recovery, ms | Before | After |
|---|---|---|
| 42M edges per machine, first loss | 810, 25 | 220, 109, 79, 44, 28, 34, 33 |
| The same, second loss | 1,285, 84, 25 | 332, 119, 90, 30, 59 |
| 125M edges per machine | 2,489, 41, 31 | 300, 84, -11, 70, 106; in another job 757, -26, 44, 55, 10 |

The sum falls by a third to a half on the small graph, and by more on the large one. The price is a window of up to 8 s instead of 2 to 4, and a loss within it discards the upload.

## One checkpoint for a loss and its move

On 16 machines, a paced upload lengthened nine supersteps by 0.3 s each, and delayed the replacement's move, which then took a second checkpoint at once. That happened after both losses of one job.
[Replay shards](replay-shards.md) have removed the rollback for which the first two options above were rejected, so a later upload costs only time, and only if losses exceed the parity.

| Rule, with an automatic interval | Reason |
|---|---|
| The checkpoint after a recovery waits until its cost is within the checkpoints' share of the time since the last one | It is immediate after a rare loss, and left to the move under frequent ones. It assumes no replacement delay |
| A long log waits for a planned move, for at most 20 s and up to 35% of its budget | The move's checkpoint releases it too |
| A prepared move ends the pacing of an upload | It can start only after that upload |

In [three jobs with a loss and a move](precopy.md#cold-joiners), the storage checkpoints fell from 3, 2 and 2 to one each.
