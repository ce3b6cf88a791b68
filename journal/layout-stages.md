# Layouts without sorts, and packed

## Problem

From the stored adjacency to superstep 0, PageRank took 34 s on 30 two-core machines, and `cdlp` about 90 s more. Each remote edge was sorted three times.
The layout then crossed HDFS at 2 or 4 bytes per entry, where a written byte costs about 21 ns of CPU and a read byte 7 ns.
The estimated roofline of the kernels is 20 ns per edge, or 1.3 s for 133M edges on two cores.

## Options

| Option | Outcome |
|---|---|
| Start the job on local layouts, and store them in the background | Not built. The upload would take the same cores from the first supersteps, and a loss before its end needs a second recovery path. |
| Place shards where their tasks ran | Not built. Placement balances other costs than the tasks do, so the ranges drift apart. The gain is an estimated 1 s. |
| **Keep the slot order through the shuffle** | A stable scatter by target partition replaces the sender's sort. Concatenated runs then ascend, so the receiver sorts only after a merge stage. |
| **Find partials by counting** | A byte per hash value excludes most targets, and a small table counts the rest. |
| **Delta-code the sections** | Blocks of 32 differences with four width classes. Loaded bytes, and so results, are unchanged. |
| **Build `cdlp`'s layout from the out-edges** | Every vertex gets a slot, so a partition knows its out-neighbours' slots. The in-edges and half of the references disappear. It needs the label channel of `label-propagation-changes.md`, because a second `sendToNeighbors` reads edge lists. |

Sizes for a crawl with 100M edges, in MiB:

| Layout | Before | Packed |
|---|---|---|
| PageRank | 243 | 111 |
| `cdlp` | 454, and 294 of in-edges | 215 |

## Measurements

Four two-core virtual machines with HDFS, a crawl of 500M edges with prefixed ids, 1,300 partitions. Seconds; each number is one run, and runs were not alternated. Hashes of a sample of the output files were equal.

| PageRank | Exports | Rows | Load and superstep 0 |
|---|---|---|---|
| Before, from a stored graph | 7.0 | 13.6 | 5.0 |
| No sorts, packed | 6.9 | 8.6 | 5.0 |
| The same, straight after an import | 4.8, 5.1 | 7.8, 8.0 | 5.5, 5.1 |
| Also fields in locals, merged reads, limited decoding, and packed targets | 5.2 | 7.3 | 4.5 |
| That code on the first row's graph, whose targets are not packed | 7.4 | 9.8 | 4.5 |

| `cdlp`, from a stored graph | In-edges or hubs | Exports | Rows | Until superstep 0 ends |
|---|---|---|---|---|
| Before | 23.0 | 11.1 | 40.9 | 81.5 |
| No sorts, packed | 19.1 | 6.4 | 15.6 | 49.3 |
| Also no in-edges, in new JVMs | 1.5, 1.8 | 6.2, 5.7 | 14.7, 16.0 | 30.6, 32.0 |

A later job's load took 3.2 instead of 5.1 s for PageRank, and 10.2 s for `cdlp` in new JVMs. The in-edges for `wcc` took 14.1 instead of 23.0 s, partly through a faster "write adjacency", and its load about 7 s as before.

PageRank's 17 to 22 s miss the goal of 15 s. Of 36 CPU seconds in one profile, the kernels took about 8, compilation and the interpreter 7, the two reads of the adjacency 5, the write 5 and the load's reads 3.5; 4 were idle.

The cost is memory: a task holds one partition's edges at 12 bytes each, where the sorter spilled them.

## Wrong guesses

- Removing the sorts was expected to halve "build exports". It gained nothing in a new JVM, which spends that stage compiling and reading.
- Final fields were expected to stay in registers. C2 appears to reload them after each off-heap access, so the kernels now copy addresses to locals. That gain is within the noise, and so is that of merged reads on four machines, where most replicas are local.
- The load of `cdlp` is not bound by reads. In a new process, page faults took 5 of its 8 CPU seconds.

## Failing early

A lower bound from the vertex and edge counts is checked before a layout's first stage, and for `cdlp` again with the sampled imports. The imports of out-neighbours are known only after "build rows", so a job that exceeds the memory by less than about a factor of two still fails there.

## Next

A local copy of the adjacency that a worker has just written would save most of the 5 s of reads. `cdlp`'s rows spend 2.5 CPU seconds sorting their two halves.
