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

## Rows as frames

In a [clustered graph](vertex-ids.md) almost every row belongs to another worker's file. Through HDFS, that shuffle would write 48 bytes per row and a file per pair of worker
and output file. So rows now travel as frames in both orders, and the rows files and the second barrier are gone. They use an ordinary round, which has the routing grid;
requests from each file's writer would have needed a connection per pair of workers. A row takes 16 bytes. Packing them would save about 0.2 s (computed), and was not built.

The writer copies its own rows too, so that a recovery can change the shards during a write. That costs 16 to 32 bytes of pooled memory per row, which can spill.

## The limit on HDFS

Four two-core virtual machines, each with a DataNode; three replicas; 27M rows, or 6.7M per machine. Seconds from the last superstep to `COMPLETED`, with every run listed.
The builds ran one after the other, not alternately, and the spread of equal runs hides any gain below about a third.

| Output | Size, GB | `6ef1007` | After |
|---|---|---|---|
| Prefixed ids and ranks | 1.13 | 12.3, 8.6, 13.9; first runs 14.8, 16.4 | 8.0, 8.3, 10.2 |
| URLs and ranks | 2.52 | 29.6 | 18.4 |
| The same, clustered | | | 19.8 |
| URLs and URL labels | 3.88 | 44.4 | 33.8; with the cache below 32.7 |
| The same as Parquet | 0.56 | | 22.4, 20.1; with the cache 20.4, 13.9 |

The first estimate of the roofline was 2.4 s, from 21 ns of CPU per stored byte. It was wrong by a factor of three: a program that only writes 1.13 GB from memory,
in as many files and through the same client, needs 7 s. The network tunnels and the DataNodes use most of both cores.

| Concurrent files per machine | That program's slowest machine | The engine |
|---|---|---|
| 2 | 9.4 | 10.4, 10.5 |
| 4 | 7.1, 8.2; first run 10.4 | 9.4, 9.9; first run 10.2 |
| 16, as before | 6.1, but some of its files failed | 8.0, 8.3, 10.2 |

The engine is within about 1.3 times that limit, so only fewer bytes can gain much more. Fewer threads were expected to help the JIT compiler, and were slower.
With 16, the NameNode sometimes found no DataNode for a block, which pauses the job until a retry. It reserves 128 MB for each open replica, and the disks had about 10 GB
free, so that is the probable cause.

Labels were expected to be slow because they are scattered over the dictionary, but the time per byte was the same as for ranks. Three changes still reduce the reads. A batch decodes
ids and labels in one call, it reads exactly the blocks that it needs, and up to 32 MiB of labels from other blocks are cached. In 6.7M rows of `cdlp`, the cache
cuts those blocks from 7,536 to 3,824 (counted at 2,000 strings per block).

## A machine lost during the output

The write ran on the compute executor, so the next epoch waited until Hadoop gave up on the dead DataNode. It then wrote every file again. Now writes run beside the shards, the end of an
epoch interrupts them, and the leader remembers each reported file. A new leader knows none, and starts the output again.

One of the four machines was cut off 3 s into the first output above. The outputs after the change had the bytes of the old build's failure-free run.

| | Reload, s | First `WRITING_OUTPUT` to `COMPLETED`, s |
|---|---|---|
| `6ef1007`, one run | 13.8 | 46.5 |
| After, 16 concurrent files | 2.1 | 17.8 |
| After, 4 concurrent files | 1.8 | 14.3 |
