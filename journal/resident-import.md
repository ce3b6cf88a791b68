# Keeping a partition on its worker during the import

## Problem

[Importing by rows](import-by-rows.md) gave 1.5 times the speed on one host, and 1.0 to 1.1 times on [sixteen machines](sixteen-machines.md). There a byte over the network or to HDFS costs about 6 ns of the workers' own cores.
Each edge of a PageRank job was stored twice, as an edge list and in the layout, with three replicas, and both were read back.

## Method

Two workers with two threads and 135M edges each, which is the load of those machines, with TLS, three DataNodes and no AOT cache, in one network namespace of a busy 32-core virtual machine.
The input is `generate crawl --vertices 13500000 --edges 270000000 --ids prefixed --compressed --files 8`. CPU time includes the JIT compiler and the DataNodes, up to the end of the load. The machine's load changes it by a tenth.
With two workers, half of a shuffle is local.

## Each change

One run each, with equal outputs.

| Step | CPU ns per edge | Network bytes per edge | Stored bytes per edge |
|---|---|---|---|
| `83b555b` | 647 | 15.0 | 2.8 |
| Importing by rows, with a profiler | 592 | 14.2 | 3.0 |
| No edge lists, retained local edges, local copies, packed degrees, and rows encoded on arrival | 449 | 6.3 | 1.5 |
| Rows instead of records up to the layout, no sort of local edges, and a faster parser | 414 | 6.2 | 1.5 |

| Part, from the profiles | Before | After |
|---|---|---|
| DataNodes | 90 | 21 |
| "write adjacency": no sort, no edge lists, and rows | 77 | 43 |
| "build chunks": rows, and no difference coding for a local reader | 56 | 39 |
| "build rows", with the threads that fetched its edges | 44 | 22 |
| Parsing, in a loop of its own: a near target takes its source's leading digits and length | 42 | 23 to 31 |

The parser's earlier attempt at this gained 2 ns. It still searched for each target's end, so the next line waited for that search.

For `cdlp`, the stages "find hubs" and "build exports" are gone too: 100M edges on one worker took 55 core-seconds instead of 69, and stored 2.4 bytes per edge instead of 3.6. The first figure already has the local copies.

## Options

| Option | Outcome |
|---|---|
| Push rows to their future owner while reading continues | Not built. The bounds must not depend on the line order, so they are known only after the last line. The network's cost is CPU time, which overlapping does not hide. A receiver's loss would repeat every input task. |
| Send references with raw ids, and build the rows in "collect vertices" | Not built. It would save an estimated 20 ns and two barriers, but only for integer ids in id order, as a second pipeline. |
| Keep the layout in the buffer manager for superstep 0 | Not built. Copies in the page cache cost about 2 ns per edge, need no memory that outlives a task, and also serve the later stages. |
| Start superstep 0 before the layout is durable | Not built: a loss would then need the input again, which may have changed. |
| Infer that a program reads no edge list | Impossible, since edge lists load at their first use. Hence `Schema.omitEdgeLists`. |
| Exclude library code from C2, or raise its thresholds | The compiler's time fell from 22 core-seconds to 14 and 17, but the totals stayed within the noise. Not kept. |
