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

## A second attempt at R-MAT

Staging is half of an R-MAT superstep: 92M imports at 26 bytes are 2.4 GB of about 3.2 GB of memory traffic. Figures are CPU ms per superstep from
profiles of one JVM that runs four workers' shards in turn, on a loaded machine. None of these attempts closed the gap.

| Attempt | Result |
|---|---|
| A table of the shard's most-read values, merged with the staged rest through a 32-bit index per import | Staging 209 without it, 234 with 64K values (43% of the imports). Under heavier load 223 without it, 278 with 256K (68%), and 883 with 1M (89%). It saves traffic but needs an L3 cache that neighbours do not evict. Dropped; untested on a quiet machine. |
| 480 partitions instead of 1,898 | 60M imports instead of 89M, but 32-bit entries: 500 MB of rows instead of 311, and the same time |
| Touching the start of each run before the copy; an element loop instead of `copyBytes` | No change; twice as slow |
| The hottest 30,000 values as a prefix of every gather array, chosen in the layout | Not built. Projected to remove a third of the imports, and about 13% of the time. |

On the web graph, 580 partitions were within noise of the default 2,317. With 164 partitions of 1.2M edges, the target's size, the gather took about
250 ms instead of 160 for 200M edges, and the exchange less, so the whole superstep was about the same. The default count stays.

## The partial threshold

The fewest edges from one partition to a target that become a partial, with 30 workers, in MB per superstep over supersteps 1 to 21:

| Threshold | 2 | 3 | 4 | **6** | 8 |
|---|---|---|---|---|---|
| Web: network | 121.8 | 121.2 | 121.3 | 121.8 | 122.3 |
| Web: log | 77.4 | 61.4 | 54.1 | 48.2 | 46.2 |
| R-MAT: network | | 149.8 | 142.1 | 138.6 | 138.2 |
| R-MAT: log | | 47.6 | 34.2 | 25.3 | 22.4 |
| R-MAT: millions of imports | | 86.0 | 88.8 | 92.4 | 94.4 |

The guess that a lower threshold would send fewer values was wrong. Six takes most of the gain in log volume for 4% more imports on R-MAT.
