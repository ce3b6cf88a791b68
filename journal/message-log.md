# The message log's encoding

## Problem

A survivor must replay, for each of about 12 supersteps, the few percent of its export vector that the lost partitions read. Whatever it spends on
the rest is multiplied by 12 and added to the stall.

## Options

| Option | Replay reads | Why not, or result |
|---|---|---|
| Log the frames as sent | Only the lost shard's frames | Twice the volume at 32 workers, by the counts in the starting design, and a second failure needs the log cut by shards that did not exist when it was written |
| Export vector, compressed by zstd or LZ4 | Everything, decompressed | Not built: full decoding is the cost to avoid |
| Differences from the previous superstep | Needed slots, but in superstep order and with state per subscriber | Not built: smaller by a few bits, but replay must survive epoch changes |
| **Differences from the segment at the checkpoint, in blocks of 64 with one width** | Needed slots, in any order | Chosen |

One codec (`ColumnCodec`) serves the log, checkpoints, and frames in which many slots are absent. A block has a mask of the values that differ from
their base, so unchanged and absent values cost 2.5 bits each. Widths are whole bytes, which keeps a decode to one unaligned load.

## Numbers

PageRank on a generated web graph with 10M vertices and 200M edges; a 12-byte record per edge would be 2,289 MiB per superstep:

| Superstep | Logged | Ratio |
|---|---|---|
| 30, nine after its base | 42 MiB | 54 |
| 60, nine after its base | 26 MiB | 88 |

With 1B edges, 150 supersteps logged 17.8 GB in all, 101 times less than 12 bytes per edge. Convergence flatters that figure.

## Replay

Profiles of one survivor during a redo, on a loaded machine, so only the shares mean something:

1. The first version read the base segment from disk for every redone superstep. The base is still in memory, unless an uncommitted checkpoint has
   started a later one, so replay now reads half as much.
2. It decoded into the export vector and then selected from it, two cache misses per value. It now decodes into the frames.
3. Wrong guess: that decoding was most of a redo. On the first crash of a process, the JIT compiler used as much CPU as the compute thread
   (`jit-compilation.md`).

Neither change was timed alone on a quiet machine. `first-complete-version.md` has the totals.
