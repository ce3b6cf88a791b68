# Resolving each distinct id once per chunk

## Problem

On 30 two-core machines with HDFS, 4B edges with prefixed 64-bit ids took 252 s to reach superstep 1. Every edge was sorted and shuffled twice, by target and then by source.
The tasks' own work was a small part of that. These machines spend about 7 ns of a core on each byte that they send, so the bytes had to shrink first.

## Options

Only the last one was built; the others are estimates.

| Option | Why not, or why |
|---|---|
| Shuffle by source with raw target ids, then resolve the targets of each range | About 3 bytes per edge for prefixed ids, but 11 for hashes, and URLs would need their own path |
| Sort a chunk's edges by target to find its distinct ids | The same bytes as the next option, but the edges are sorted twice and must fit in memory |
| Number a chunk's ids in a hash table, merge only the distinct ids, and return their positions | One path for integers and strings. Edges stream to a file in input order, and are shuffled once as indexes. |

Other changes came with it, and were not timed apart:

- Runs store residuals from the previous value or from the key, with patched exceptions. Positions are returned by rank, so they ascend: 0.3 instead of 1.7 bytes per edge for URLs.
- Consecutive records with one key, such as a page's links, are sorted as one entry.
- Both id tables load a batch's slots before they probe them, and a repeated source is looked up once.
- Strings are merged in a loser tree that keeps shared prefix lengths.
- The one-pass line parser accepts signs and 20 digits. Before, no 64-bit hash took that path.

States and runs changed, so a preparation that 0.1.0 began starts again from its input. That replaces a second implementation of three stages.

## Measurements

Temporary bytes written per edge before the layout, for a generated crawl with 100M edges in 16 files. Every section of the graph and its layout had the same checksum before and after.

| Ids | Before | After | Of which the edge shuffle |
|---|---|---|---|
| Dense | 4.7 | 2.4 | 2.4 |
| Prefixed | 16.6 | 7.4 | 2.1 |
| Hashed | 24.3 | 11.2 | 3.1 |
| URLs | 23.9 | 19.6 | 2.4 |

Seconds of `lorvik import` for those files on one four-core virtual machine, alternating. It also ran a NameNode and a coordinator, and the new build has other changes too.

| Ids | Before | After |
|---|---|---|
| Dense | 10.5, 10.8, 12.5 | 11.2, 11.4, 13.2 |
| Prefixed | 23.6, 26.6, 18.7 | 21.3, 16.9, 18.4 |
| Hashed | 36.2, 30.9, 28.6 | 19.3, 19.5, 20.5 |
| URLs | 56.8, 48.3, 59.6 | 41.0, 35.8, 39.7 |

`local-shuffle.md` has this change's own gain on 8 machines.

## Wrong guesses

- That deduplication would save much CPU time. A crawl's sources come in random order, so a chunk repeats few ids, and the table and two sorts of ids cost about what the edge sort did.
- That predicting values from keys caused the loss on dense ids. It is now used only with remote storage, and the command stayed slower: 11.2, 12.7 and 12.3 s against 10.1, 10.8 and 10.6.
  The stages alone, in one process and with a layout, took 9.5, 11.2 and 10.0 s against 12.3, 10.9 and 10.3. So the loss is probably outside the stages. Its cause was not found.
