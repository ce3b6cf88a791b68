# The cost of the bug fixes since 594b93c

Whole jobs from text to output with `lorvik run`, on a temporary cluster on 32 cores of an AMD EPYC. The commits alternated, with three runs each. The graphs are `generate crawl` with 5 million vertices
and 100 million weighted edges, and with 2 million vertices and 40 million edges for URLs. Every output had the same bytes in both commits.

| Job, in seconds | 594b93c | 32cd67e |
|---|---|---|
| `pagerank`, 150 iterations, a checkpoint every 20 | 14.1, 10.0, 10.4 | 10.9, 10.2, 10.6 |
| `cdlp`, 30 iterations | 10.1, 8.7, 9.1 | 9.8, 9.0, 9.3 |
| `sssp` | 8.4, 7.0, 7.1 | 7.8, 7.2, 6.8 |
| `pagerank` on URLs, 20 iterations | 7.7, 6.6, 7.3 | 7.1, 7.2, 6.7 |

The ratio of the medians of all four together is 1.00 in wall time and 0.97 in CPU time, within the range of 594b93c.

The JVM flags and the check of output files alone (a21a01a) had a ratio of 0.99 in CPU time, for the first three jobs with automatic checkpoints. That host was busy, so the wall times say nothing: 31 to 39 s before, and 28 to 48 s after.

Not measured: the stall of a crash, a join without the warm-up, Parquet input, and outputs on S3 or HDFS, where the check downloads each file.
