# String ids

## Problem

Inputs with URLs as ids were refused. They need numbers that keep locality, never collide, and depend neither on the line order nor on the cluster,
for more ids than one worker can hold. The numeric import must not get slower.

## Options

Only the last one was built; the others are reasoned.

| Option | Why not, or why |
|---|---|
| A 64-bit hash as the id | Destroys locality. Among 2 billion ids, some pair collides with a probability of 10%. |
| One table on one worker | Neither parallel nor bounded |
| Shuffle every edge with its strings, twice | Sorts about 94 bytes per edge instead of 16 |
| Deduplicate in chunks, merge the distinct ids, renumber the chunks | An edge costs two hash lookups and one extra numeric shuffle. Only each chunk's distinct ids are sorted as strings. |

The third stage feeds the unchanged numeric import, so a test can demand the same section bytes as for the same graph with sorted positions as ids.
The hash only selects a slot; the table compares whole strings. Ids hold no zero byte, so zero-padded words compare like the strings, and the
numeric radix sort orders them 8 bytes at a time.

Chunks and the dictionary share one front-coded file format. The output reads the dictionary in batches of 16,384 rows, sorted by id, so no worker holds it.
Labels that are scattered over a dictionary much larger than a batch cost one 32 KiB read each. That case is not measured, and would be slow on S3.

A program's constructor runs before the graph exists, so it cannot receive the number of `--source`. It gets a `VertexSet`, which the engine fills later.

## Measurements

Timings are only a guide: a shared 32-core machine with a load average of 45 to 60. `generate web` with 1.5M vertices and 20M edges, as numbers (277 MB)
and as URLs of 47 bytes (1.8 GB). `import` on 2 workers with 3 threads, alternating; the first round is cold.

| Ids | Wall seconds | Workers' CPU seconds | Stored graph |
|---|---|---|---|
| Numbers | 3.8, 2.4, 2.1, 2.4 | 18.3, 7.4, 5.5, 6.2 | 58 MB |
| URLs | 5.8, 5.5, 6.1, 5.2 | 29.1, 21.5, 20.6, 19.4 | 71 MB |

Warm, URLs take 2.2 to 2.9 times the wall time and 2.9 to 3.7 times the CPU, for 6.5 times the bytes. The stages were not profiled. On the earlier graphs,
DuckDB found every `pagerank`, `wcc` and `cdlp` row equal to the numeric job's. The import also completed with 128 MB for 4 threads.

Numeric text through 3 PageRank iterations to the output, before and after, on one worker with 4 threads, alternating, with equal output hashes:

| Build | Workers' CPU seconds |
|---|---|
| Before | 22.9, 10.9, 12.7, 10.0, 12.9 |
| After | 21.8, 13.7, 9.3, 11.1, 12.3 |

The difference is within the noise.

## Between many tasks

Each range read the index and some blocks of every chunk, one after the other, and each chunk's task read every range's positions. With 1,200 tasks that is 1.4 million
pairs of files in each direction. Both shuffles now get the merge level of `preparation-at-scale.md`, which makes about 83,000 pairs (computed), and files are opened concurrently.
It was tested with 300 tasks in one process, and not timed on separate machines.

A merged file holds an id once per chunk. The test's first run gave a different graph, because a seek skipped the copies of an id at the end of the block before.

## At 200 million edges

An idle 32-core AMD EPYC, 4 workers with 8 threads, files in memory. `generate web` with 10M vertices and 200M edges, as numbers (2.9 GiB) and as URLs (18.3 GiB)
whose order is that of the numbers. Three clusters, each importing both twice, alternately.

| Ids | First import, seconds | Second import |
|---|---|---|
| Numbers | 6.1, 5.8, 5.4 | 3.7, 4.2, 3.6 |
| URLs | 11.9, 10.8, 10.2 | 9.4, 9.5, 8.4 |

With the URLs converted back, the outputs of `pagerank` and `wcc` had the same hashes as the numeric jobs', and those jobs were no slower.
