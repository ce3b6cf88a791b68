# Getting received values to the partitions

## Problem

A partition gathers from one array that fits in the L2 cache: its own values, then its imports. The first version filled that array by reading each
import from the shard's inbox. A partition reads about one inbox entry in 250, so nearly every read missed the cache. In a profile of 4 workers with
4 threads, that loop was 33% of a PageRank superstep on a web graph with 200M edges, and 66% on R-MAT with 134M.

## Roofline

A C loop on 16 threads of the same machine read 40 to 67 GB/s, and did the same 26M scattered reads in 15 to 29 ms: a 64-byte line per 8-byte value.
Huge pages did not help it. So the loop was near the limit for its access pattern, and the pattern had to change.

## Options

| Option | Bytes per import | Result |
|---|---|---|
| Read the inbox directly | 68 | Median superstep 106 ms (web) and 203 ms (R-MAT) |
| Share reads among a group of partitions | About 60 | Not built: 32 partitions are needed before a line is used twice, and their arrays exceed L2 |
| **Expand each 240 KB block of the inbox to one run per partition, then concatenate the runs** | 26, all sequential | 83 ms and 98 ms |

The machine was loaded, so these are a guide. The output's bytes did not change. The inbox itself disappears: a block is read from the frame that
carried it. The price is memory, 10 bytes per import instead of 4 plus a share of the inbox, which matters on graphs without locality.

The weighted kernel had a similar surprise. Skipping absent values with a branch cost 57% of a shortest-paths profile, because half of the values
are absent at random. A mask instead took dense supersteps from about 220 to about 150 ms, measured together with the staging.
