# Memory at the harder target's size

## Problem

PageRank on 128B edges gives each of 128 workers 1B edges, and each survivor of a lost quarter 1.33B. A machine with 8 GiB has a default limit of 5 GiB, which is 4.0 bytes per edge.
Beside a DataNode the runs use 4600M, or 3.6.

## Counting

A crawl of 277.5M edges and 7.5M vertices in 384 partitions, on 128 workers. A temporary patch summed the open buffers by allocation site. Each thread's scratch space is omitted, since it does not grow with a shard.

| Buffers | Bytes per edge |
|---|---|
| Rows, and the rows of partials | 1.16 + 0.17 |
| Ghost values, and their offsets | 0.71 + 0.18 |
| Ranks and outboxes | 0.44 |
| Received frames, and unsent batches | 0.36 + 0.08 |
| Subscriptions, on both sides | 0.33 |
| Export history | 0.15 |
| Degrees and ids | 0.14 |
| **A superstep** | **3.73** |
| A checkpoint's copy | 0.19 |

That is within the target of 4.5. These partitions have 0.7M edges, and a default one at full size has 2.2M, with about 9% fewer ghosts. So the projection is 3.6 to 3.8 bytes per edge: within the default limit, and up to 5% above 4600M.
The roofline, with only rows, partials, 5-byte ghosts with their offsets, one rank and a degree per vertex, is 2.3.

At 20 edges per vertex, two workers hold 200M edges in 4.1 bytes per edge, of which ranks and outboxes are 0.82. With 16 workers the limit of 4.5 is exceeded ([packed-rows.md](packed-rows.md)).

## What would have used the disk

| Cause | At full size | Change |
|---|---|---|
| A redo keeps the replayed frames of 16 supersteps | 16 x 0.33B edges x 0.36 bytes = 1.9 GB per adopter | The window is what the free memory holds, and at least 2 |
| The headroom for network threads was a sixteenth of the limit | 320 MiB | At most 64 MiB, since flow control stops at half of it |
| A replay shard exists beside the suspended one | 1.2 GB, only after a second loss during an upload | None: the suspended shard is idle, so it is written once |
| The output | Smaller than the ghosts, which are freed first | None |

The placement's estimate is 4.3 bytes per edge, against 85% of the limit. So it plans the survivors with a factor of 1.2 or 1.44, for which they need 2 to 4 GB of free disk space. It does not pause.

## A scaled run

The same graph on 32 workers in four failure domains, with 42M each: 4600M per billion edges, plus 2M of scratch space. One domain was killed after superstep 14, and replaced after superstep 34. This was before the two changes above.

| Phase | On disk | Read per superstep |
|---|---|---|
| 32 workers | 0 | 0 |
| 24 survivors | 130 of 985 MB | 115 MB, or 0.4 bytes per edge |
| After the move to the replacements | 33 MB | Under 1 MB |

The job never paused, and lost no other worker. A move among the survivors, for their noisy speeds, raised the peak on disk to 305 MB, because a preload exists beside the shards that it replaces.
