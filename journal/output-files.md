# Output files

## Problem

A job wrote one file per partition, which kept names and bytes independent of the placement. On HDFS a file costs about 12 NameNode requests and a sync on three
DataNodes, so 32,768 partitions meant about 390,000 requests. On 30 and 100 machines, 200 MB per machine took 21 to 27 s, although the same machines wrote a
graph's large files at twice that rate. On one machine, output to memory took twice as long as the disk would have.

## Fewer files

Only the last option was built. The counts are computed, for 32,768 partitions on 300 workers.

| Option | Files | Verdict |
|---|---|---|
| A file per partition, without the temporary name | 32,768 | Saves one request in 12 and no sync |
| A file per worker | 300 | The split into files would depend on the placement |
| Fixed groups of partitions, whose pieces the coordinator concatenates | 2,350 | Only HDFS concatenates without copying, and Parquet pieces cannot be joined |
| Fixed groups, with the missing rows sent as frames | 2,048 | A new kind of round in the exchange, for about 7% of the rows |
| **Fixed groups, with the missing rows passed through storage** | 2,350 | One more barrier; the same code for every format and storage |

A group has √P partitions, but at most 16 and 2^20 rows. Larger groups would unbalance workers of about 100 partitions. The first version used 16 for any P,
which gave the simulator's small graphs a single file and hid the shared case from it.

The first version also wrote every output file in the second round. Two fault tests, which stop one worker and wait for another's staged file, then timed out.
Workers now write their unshared files in the first round, and the tests are unchanged.

## After the last file

Method traces of one worker with four threads, 2.5M rows, on a loaded machine; one job each:

| Step, ms | Before | After |
|---|---|---|
| Writing the files | 180 | 178 |
| Deleting the log, which frees its cached pages | 58 | 0: unlinked at once, and closed on another thread |
| `malloc_trim` | 66 | 0: it runs after the worker has answered |
| From the last superstep to `COMPLETED` | 358 | 221 |

The guess was that printing doubles dominated. At about 60 ns per row it is under 40 ms for 10M rows on 16 threads, so `Double.toString` stays.

## Before and after

An idle machine, four workers with four threads, three alternating runs, ms from the last superstep to `COMPLETED`. The outputs' concatenated bytes were equal.

| | Web, 5M rows | R-MAT | Hub |
|---|---|---|---|
| To disk, `44aaaf1` | 527, 525, 439 | 678, 739, 720 | 685, 481, 732 |
| To disk, `58f22be` | 227, 218, 256 | 216, 179, 200 | 212, 216, 212 |
| To memory, `44aaaf1` | 202, 214, 186 | 217, 188, 195 | 204, 202, 172 |
| To memory, `58f22be` | 155, 157, 145 | 147, 134, 144 | 150, 149, 144 |

`dd` wrote the same files in 83 to 117 ms. A faster printer of doubles is the untried next step.
