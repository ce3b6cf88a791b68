# Differential checkpoints

## Problem

A search rewrote its whole state when few vertices had changed, and `cdlp` stored its labels twice: as a property and as an outbox.

## Finding the changes

| Option | Verdict |
|---|---|
| Compare with a copy, or hash each block | Reads the whole state for each checkpoint. Not built. |
| A dirty bit in `setValue` | Slows every program's inner loop. The bits must also survive aborted checkpoints, once per base. Not built. |
| **Per block of 16 vertices, the last superstep that computed one** | Chosen. It comes from the active bits, serves any base, and is never reset. It takes 0.25 bytes per vertex. |

A superstep that computes over half of a partition marks it in constant time. Such a partition, or one that was restored after the base, writes its whole state. So PageRank and `cdlp` gain nothing from this part.
Bytes properties, active bits and outboxes are always whole.

## The chain

| Option | A restore reads | One damaged file rolls back to |
|---|---|---|
| Changes since the last checkpoint | The whole chain | As far as the input |
| Changes since one full checkpoint | Two files | The input, if it is the base's |
| **The same with two alternating bases** | Two files | The previous checkpoint, as before |

The price is that the first two checkpoints are full, and that storage holds up to four. A base is replaced once a differential exceeds half its size. A base is not read until a recovery, so damage to it can remain unnoticed for longer.

## Sizes

A crawl with 20M vertices and 400M edges on six two-core virtual machines, with `--checkpoint-interval 10`. One job each, with equal output hashes.

| Change | Job | Before, MB | After, MB |
|---|---|---|---|
| A base value per column: the minimum, median or maximum of a sample | `bfs`, superstep 10 | 35.7 | 21.9 |
| Differential checkpoints | `bfs`, superstep 2,000 | 26.9 | 1.3 |
| Both | `bfs`, 200 checkpoints | 5,398 | 315 |
| An outbox that equals a property is a bitmap | `cdlp`, superstep 10 | 88.1 | 43.4 |
| All | PageRank | 127.7 | 127.8 |

That `bfs` took 36.3 s instead of 53.9 s, and 18.6 to 20.1 s without a log. So a nearly empty checkpoint still costs about 85 ms on HDFS.

The base value was expected to make `bfs` six times smaller, because the marker for "unreached" widens a block to 8 bytes per value. This graph had too few such blocks for that.

4,000 simulator seeds passed, with 1,348 differential checkpoints and 90 discarded storage checkpoints.
