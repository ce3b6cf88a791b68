# Clustering before the ids are numbered

[Votes over small samples](clustering-by-samples.md) have since replaced these stages.

## Problem

[The first clustering](vertex-order.md) took 89 s of a 177 s import on 16 machines. It ran on chunks without locality, so three passes over the edges each missed the cache twice per edge, and every chunk exchanged most of the graph's ids four times.
Once the import wrote rows sorted by source, those chunks also cost a second shuffle. The target was a hashed import 2.5 times as fast, with no more traffic per superstep. **It is missed by far.**

## Design

The sources are clustered on 40-bit hashes of their ids, the rows are routed once, and the chunks are built afterwards, when they have locality.

| Question | Chosen | Rejected |
|---|---|---|
| Who samples a row | The worker that wrote it, which sends 3.3 bytes per edge | The owner of an id range, which would fetch 9 bytes per edge, and again to route them |
| Who owns a source | A bucket of its hash, whose table fits the cache | Id ranges, which are skewed if the order is forced, and need a sort of the requests |
| Vertices without out-edges | They follow the in-neighbour with the smallest hash of the edge | A majority, which must count distinct edges. It would save 0 to 1.4% of the crossing values. |
| A hub's targets | They fill the empty partitions that the hub leaves before its own | Its own partition, which could then hold most of the graph |
| Labels | 40 bits | 32 bits, of which 7% would collide at 150M clusters (computed) |

The source count, which sizes the tasks, is estimated from the smallest keys. With `drop_duplicate_edges`, all targets go to the owner, since only it can count the distinct ones.

## Quality

The expectation was that vertices without out-edges do not matter to the clusters. They do: they took places in the samples, and no longer passed labels on. A model of the algorithm counted the partial sums that cross 30 workers
per edge, as a mean of two hash seeds. k is the sample size, and r the number of votes.

| Variant | `crawl` | `web` | `frontier` | cnr-2000 | web-Google | roadNet-CA |
|---|---|---|---|---|---|---|
| Before: all vertices, k = 8, r = 3 | 0.093 | 0.275 | 0.123 | 0.039 | 0.020 | 0.027 |
| Only sources | 0.097 | 0.309 | 0.162 | 0.044 | 0.027 | 0.027 |
| That, with the first 8 sources among 32 targets | 0.091 | 0.289 | 0.118 | 0.042 | 0.027 | 0.027 |
| That, with k = 8 and links in both directions | 0.099 | 0.304 | 0.157 | 0.040 | 0.020 | 0.027 |
| That, with links weighted by degree instead | 0.101 | 0.314 | 0.169 | 0.047 | 0.026 | 0.027 |
| That, with links divided by the root of the parent's size instead | 0.103 | 0.350 | 0.174 | 0.050 | 0.044 | 0.042 |
| k = 16, r = 3 | 0.087 | 0.239 | 0.122 | 0.034 | 0.024 | 0.027 |
| k = 16, r = 1, both directions, fewer merges | 0.110 | 0.301 | 0.142 | 0.043 | 0.019 | 0.072 |
| **k = 16, r = 2, four hops** | **0.089** | **0.249** | **0.128** | **0.036** | **0.023** | **0.027** |
| That, with links in both directions | 0.091 | 0.247 | 0.125 | 0.032 | 0.016 | 0.027 |
| The engine at `83b555b`, one seed | 0.112 | 0.280 | 0.118 | 0.028 | 0.020 | 0.025 |
| The engine now, one seed | 0.095 | 0.270 | 0.126 | 0.029 | 0.024 | 0.028 |

So traffic is lower on two graphs and 4 to 21% higher on four, of which the three real ones are too small for `auto`. Links in both directions would repair web-Google, and double the links to sort.
In the engine, a first label from the two smallest samples changed nothing consistently, and neither did a constant label for a target without out-edges.

## Time

CPU ns per edge of one warm thread on a busy machine, for 50M hashed edges, with the codecs of remote storage. The two columns of each pair of runs ran at the same time.

| Stages | `83b555b` | Rows, with the first clustering | Now |
|---|---|---|---|
| read input | 208 | 108 | 109 |
| build chunks, collect vertices | 32 | 124 | 63 |
| Degrees and samples | 118 | 121 | 90 |
| Labels and merges | 67 | 76 | 77 |
| Partitions and indexes | 16 | 22 | 34 |
| number edges, or route rows | 66 | 56 | 39 |
| write adjacency, planning | 44 | 47 | 50 |
| **All** | **551** | **554** | **462** |
| Bytes written per edge | 22 | 30 | 37 |

That gain shrinks in a first job. With four two-thread workers on 8 idle cores, 100M hashed edges took 14.9, 15.3 and 14.3 s to a PageRank layout at `3486f90b`, against 13.9, 13.8 and 15.1 s at `83b555b`: **7% slower**.
Each worker compiles for about 7 s, and the training of the AOT cache had no clustered import.
With one, and with the other changes up to `a7a84071`, which include a fix of the cache's profiles, the same job took 11.1, 11.1 and 12.1 s against 14.8, 12.8 and 13.1 s: **1.17 times as fast**. Those changes were not timed apart.

On 16 two-core machines with HDFS and TLS, 2.2B hashed edges reached superstep 0 in 188 s instead of 201, and PageRank sent 17.4 GB instead of 18.3. One run each, in seconds:

| | Read | Chunks, vertices | Degrees, samples | Labels, merges | Partitions, indexes | Number or route | Adjacency, layout |
|---|---|---|---|---|---|---|---|
| `83b555b` | 36.9 | 16.6 | 41.2 | 22.5 | 12.5 | 16.5 | 37.2 |
| Now | 24.1 | 28.1 | 33.4 | 26.7 | 20.1 | 10.2 | 30.4 |

There a stage takes about 2.6 times its CPU time above, plus an estimated 25 to 50 core-ns for each byte that crosses the network. The routed rows' 9 bytes per edge so cost most of what the saved cache misses gain.

The label steps cost about 2,500 ns per source, nearly all in cache misses: 11 sampled targets are deduplicated once and gathered three times. The prototype's clustering cost no less.

## What remains

- The rows exist twice, with 9 bytes per edge each, so temporary files peak far above the target of 12 bytes per edge.
- The read stage could sample its rows while it has them, which would save a stage and about 12 ns.
- The chunk builder could cast the votes, which would save a stage and about 15 ns.
- `auto` samples only sources, and leaves a host graph with 90% dangling vertices in id order.
- Labels of log2(sources) + 3 bits would save a quarter of the responses.
- The routed rows have no second level of merging, and have run on at most 16 machines.
