# Imports that many partitions read

## Problem

A worker with a quarter of R-MAT's 134M edges peaked at about 620 MiB for PageRank, against a target of 470. Its 475 partitions have 23M imports of only 2.7M inbox
entries, and the stage kept 10 bytes per import: 220 MiB. Updating and copying them was half of the compute. For `cdlp` there are 44M imports.

Another 88 MiB were the temporary import lists. Each was allocated beside its partition's topology, so freeing them left holes that were never returned or reused.
They now share one allocation.

## Options

| Option | Estimate or result |
|---|---|
| Read every import from the inbox | 64 bytes of memory traffic per import instead of 26. Not built. |
| Stage an eighth of the partitions at a time | Saves 120 MiB, but sweeps the inbox eight times and adds 16 thread barriers. Not built. |
| **Keep the most widely read entries once, and stage only the others** | Chosen |

The shared entries are staged as if for one more partition, so differences, and the search for changed labels, needed no second path. A shard shares only if that
covers two thirds of its imports. On the hub graph the first 262,144 entries cover a third, so it shares nothing.

## Numbers

One shard on one thread of a loaded machine, CPU ms per superstep. Equal runs differ by a third.

| Shared entries, at most | Shared imports | Merge | Update the stage | Copy to the partitions |
|---|---|---|---|---|
| None | | | 27 to 31 | 13 to 21 |
| 262,144 | 68% | One 16-bit code per import, and a branch-free choice of the source | 9 to 15 | 37 to 57 |
| 262,144 | 68% | Load both sources, and select by mask or by condition | 13 to 14 | 57 to 60 |
| 262,144 | 68% | **Gather all from the shared array, then scatter the private ones** | 9 to 12 | 33 to 37 |
| 700,000 | Not counted | The same | 5 to 6 | 38 to 48 |

So **it saves no CPU time on one thread**. The guess was 0.5 ns per import. The first merge took 1.6 ns in C too, with all data in the cache, so instructions limited it. The
second has less than half as many, and probably waits for the L3 cache. Since the time hardly depends on the shared array's size, memory chose its limit of 786,432 entries.

| Peak MiB of a worker with 2 threads | PageRank | `cdlp` |
|---|---|---|
| Before | 609 to 621 | 1,110 to 1,164 |
| One allocation for the lists, and 262,144 shared entries | 490 to 494 | 871 to 877 |
| 786,432 entries, and log chunks in buffers of their packed size | 468 to 474 | 789 |

The hub graph fell from 424-458 to 382-422 MiB without sharing.

On an idle machine with 4 workers of 4 threads, `44aaaf1` against `6f050a3`, PageRank on R-MAT peaked at 595 to 648 and at 443 to 459 MiB. A process's third job had a median superstep
of 78 to 85 and of 69 to 71 ms. Early delivery and the vertex loop changed between those commits too. Those jobs of 10 iterations took no checkpoint. With 100 iterations, `c82d1ee` peaked
at 488 to 514 MiB, and at 450 to 462 without logs and checkpoints. A snapshot kept buffers of its largest possible size. Copying it to smaller ones gave 464 and 468 MiB
instead of 483 and 496 on a loaded machine.

**The price is the load.** Counting readers and splitting the lists adds about 300 ms of CPU per shard. The first superstep ended after 0.43 to 0.46 s instead of 0.34 to 0.38.
A shard with at most three imports per inbox entry skips the count.
