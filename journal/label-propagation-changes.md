# Label propagation in proportion to its changes

## Problem

On a crawl, 140 of 150 rounds are nearly converged, but each cost about 100 ns per vertex. Every slot was encoded, every import staged and every vertex computed, and one change made a partition scan all its entries.
`label-propagation-mode.md` has that design.

## Decisions

| Decision | Alternative | Why |
|---|---|---|
| Frames and the log list only the values that differ from the previous superstep | From two supersteps ago | That would also drop alternating labels, 3% here, but needs a second inbox and keyframes for two supersteps |
| The inbox holds each value once | Staged copies per partition | 2 instead of 10 bytes per import. Full rounds gather more slowly. |
| An index from imports to rows; own vertices use their symmetric rows | Scan the entries | About 4 bytes per import, built in the first sparse round |
| Each row has a margin: the number of changes that cannot alter its mode | Recompute at any change | A host's menu pages see a change in every round |
| Counts only for partitions above 1/64 of the layout or a third of a task's memory | Above twice the mean | A count is sorted, sent and merged in every round, while a direct edge now costs nothing when unchanged |
| `Schema.addLabelChannel` | A faster vertex loop | The loop was 40% of a converged round. The rule "mode differs from the own label" has no state, so a redo computes the same vertices. |

The digest still hashes every label of a partition that computed a vertex, so that a job started by 0.1.0 reproduces its records.

## Measurements

Four two-core virtual machines, a crawl of 500M edges with prefixed ids, 150 rounds. One run each, not alternated, with equal hashes of a sample of the output files.

| Variant | Rounds 1 to 5, mean ms | Rounds 81 to 140 | All rounds, s |
|---|---|---|---|
| Before, with one move | 3,213 | 410 | 85.4 |
| Changes, one inbox, margins | 3,946 | 258 | 68.0 |
| Also the label channel and fewer counts, with one move | 2,580 | 147 | 48.8 |
| Also bitmaps of the computed vertices instead of passes over all, with one move | 3,098 | 101 | 44.6 |

One virtual machine with four cores, two workers, 30M edges, a new cluster's first job. Three alternating runs with equal outputs; the machine also ran another cluster's coordinator.

| Seconds of supersteps | 0.1.0 | Now |
|---|---|---|
| Crawl, 150 rounds | 12.1, 11.5, 11.0 | 8.0, 7.4, 7.0 |
| R-MAT, 10 rounds | 4.1, 3.3, 2.6 | **5.0, 3.0, 3.2** |

So the crawl gains 1.55 times, not the intended 2. R-MAT's first five rounds are slower, probably because this inbox has no shared array (`shared-imports.md`). libgrape-lite was not run again.

With hashed ids and the default order, the four machines used at most 3.2 GB each before one was cut off, and the job completed. Its output was not checked, and that build had the fault below.
Its late rounds took 500 ms. 6% of the labels still changed, and after the loss it took a peer checkpoint in two of three supersteps, each of which logs all labels: 170 MB in round 99.

After the fix, the job with prefixed ids lost a machine in round 24 and had the failure-free hash. The recovery took 6.4 s on the three remaining machines.

## What failed

- The label outbox is the property's own column. Incremental peer checkpoints omit an outbox that equals a property, recognized it by its address, and so omitted the labels. The simulator found it in 2 of 3,000 seeds.
- A partition that computed no vertex was assumed to send nothing, which dropped its counts. The test against a plain channel found that.
- The memory estimate per import fell only from 32 to 24 bytes. Hashed ids in id order still need about 45 bytes per edge (computed), and do not fit in 4600M at 133M edges.

## Next

Rounds 1 to 6 are now 40% of the supersteps. Round 2 counts in a hash table at over 10 ns per entry; dense label numbers per partition might halve that. Rows of 17 bits instead of 32 would save 3.6 bytes per edge.
