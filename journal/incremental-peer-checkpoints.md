# Incremental peer checkpoints

## Problem

On 10 two-core virtual machines with 125M edges each, a peer checkpoint sent 52 MB per worker with its parity, and took 870 ms of CPU time. That is 14 ns per byte, counting both ends,
the tunnels and the steal time. An exchange sends 28 MB. So the bytes are the cost, and through the trigger they also set the length of a redo.

## Options

The first three rows are counted on a plain PageRank of a generated crawl with 1M vertices, and of cnr-2000. A value took 7.8 bytes.

| Option | Estimate | Verdict |
|---|---|---|
| Refer to an equal value among the last 63 | 48% of cnr-2000's values, and none of the generated crawl's | Not built, since no large test graph could show its gain. It is the next candidate for real crawls. |
| Differences from a fixed base | The base's own error sets their size, so they do not shrink | Not built |
| **Differences from the previous checkpoint** | 15 supersteps apart: 6.5, 5.0, 3.2 and 2.0 bytes at supersteps 20, 60, 100 and 150. cnr-2000: 6.8, 5.0, 4.0 and 2.1. | Chosen |
| The same, but each holder adds them to its previous block | No chain. It needs blocks with a fixed layout, about 100 ms more CPU time, and larger whole checkpoints. | Not built |
| Omit the values that receivers hold | At most 35%, and every receiver would need a snapshot and parity of its own | Not built |

A chain ends with its epoch, because the adopters may change. It also ends at a failed checkpoint, at 12 checkpoints, and at four times the size of its first.

## Results

Sizes are without parity. The time is the excess of the checkpoint's superstep. Jobs of equal length had one output hash.

| Job | Whole | Incremental |
|---|---|---|
| PageRank, 1.25B edges, two jobs | 357 MB; 626 and 566 ms | Near superstep 70: 262 MB; 353 and 538 ms. Near 110: 213 MB; 394 and 474 ms. |
| PageRank, 420M edges, two jobs | 121 MB; 155 to 270 ms | After superstep 160: 40 MB; 74 and 63 ms |
| The same with a damping of 0.999, which hardly converges | 121 MB | 105 to 119 MB |
| `cdlp`, 420M edges, one job | 43 MB; 51 and 81 ms | 1 to 6 MB; 0 to 57 ms |

**So the gain is large for `cdlp`, and small for PageRank's first 100 supersteps.** Every loss and move starts a new chain.

| Cost per worker | Amount |
|---|---|
| Memory | 8 to 16 bytes per vertex and non-zero column, only while less than 60% of the memory is used. Computed, not measured. |
| Disk | Up to five whole checkpoints instead of two, within a quarter of the log budget |
| CPU time | New pages for the longer chain took 175 ms of one profiled checkpoint. Direct I/O for the holders' files is untried. |

A process's first peer checkpoint still costs 1.6 to 1.9 s at this size. In a profile, compilation took 700 ms of CPU time, and new pages 650 ms.

## Rebuilding from parity

A rebuild reads a stripe of every checkpoint in the chain. At first each worker that adopted part of a lost slice rebuilt all of it. The manifest now has each partition's size and checksum, so a
worker reads only its own stripes. Three of the 10 workers were killed within 0.75 s, in one job each, with chains of three:

| | Reload, s | Redo, s | The interrupted superstep's excess, s |
|---|---|---|---|
| Whole slices | 6.3 | 6.6 for 15 supersteps | 14.0 |
| Only the needed stripes | 4.8 | 4.2 for 10 | 9.1 |

Neither job fell back to storage, and their hashes were equal. They lost 30% of their cluster; 3 of 30 machines were not measured.

## What failed

A `cdlp` job took 97 checkpoints in 150 supersteps. The trigger limited a checkpoint's cost to its upload time, which had become far shorter than the logging of its keyframe, and consecutive checkpoints
left no normal superstep to compare with. The limit is gone, and a normal superstep now separates two checkpoints. On 30 machines, before that fix, another took 61 in 106 supersteps.
Each keyframe there logged 1.6 GB against 0.3 GB sent, and so also raised the predicted redo. A keyframe's superstep now counts for no more redo than a normal one, and its additional bytes at 200 MB/s
are a lower bound of a checkpoint's cost. Unit tests cover these rules; neither job was timed again for this entry.
