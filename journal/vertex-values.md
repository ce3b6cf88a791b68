# Joining tables to the vertices

## Problem

TrustRank from 10,000 URLs could not be submitted: the ids were a parameter, which passes through the command line, the HTTP body and the Raft log.
No program could read a value per vertex, so a nightly PageRank started from uniform ranks, and only one property could be written.

## Options

Only the chosen options were built. The others were rejected on the arguments here, without measurements.

| Decision | Option | Assessment |
|---|---|---|
| When to join | During the import, like a vertex file | It shares the import's sort, but cannot serve a stored graph, on which a night runs several jobs |
| | On each worker while it loads | Every worker, and every recovery, would parse the whole table |
| | **In stages after the import** | They inherit retries, lineage and pinned file versions. The result is one more manifest of per-partition sections. |
| Seeds | A sorted array on each worker | It keeps `VertexSet.containsId`, but grows with the seeds and costs a binary search per vertex and superstep |
| | **A hidden property** | One load per call and no limit, for 8 bytes per vertex. It needs `SourceSet`, which takes the vertex instead of an id. |
| Values | A read-only column | Every recovery and move would reload it |
| | **The initial state of a property** | Checkpoints, moves and recovery did not change. Only a load without a checkpoint reads the sections. |
| String ids | `findId` per row | It reads a 32 KiB block per row |
| | **Sort the rows, and merge them with the dictionary** | Tasks take equal ranges of the dictionary. A run records its ranges, so an earlier output, which is sorted, is read by few tasks per run. |

A first design appended the values to the id after a zero byte. `StringTable` cannot hold zero bytes, and it merges equal strings, which would have hidden
a duplicate row only when both copies were in one run. Rows therefore use 7 bits per byte and end in a row number.

PageRank scales the initial ranks, because an error in their sum decays by only the damping factor per iteration. The update is linear, so superstep 1
scales the received sums, and no superstep is added.

## Measurements

Each figure is one run on a shared 32-core machine with a load average of 60, on three workers with two threads. They show only the scaling.
The table is an unsorted CSV file with one URL per vertex.

| Step | 2 million rows | 8 million rows |
|---|---|---|
| Stages of `--source-file` | 0.52 s | 1.78 s |
| Stages of `--vertex-values` | 0.64 s | 1.62 s |
| Output of HITS's two columns as Parquet | 0.18 s | 0.71 s |

Six jobs on a clustered graph each lost a worker while it read or matched a table. All wrote the bytes of the failure-free job.
In `examples/nightly`, where 2% of the pages change, the first night needs 46 iterations for PageRank and 55 for TrustRank, and the second 36 and 40.

Of 101 re-saved variants of three sample tables, three were read differently without an error: a total row, a title and a Markdown fence became string ids.
The join reports those as ids that are not in the graph. A property test found that a CSV output with an id that starts with `%` could not be read back,
so `part-*` files of values are now read without comments.

## Limits

Each matching task opens every run of an unsorted table with string ids. With thousands of tasks this would need a merge level like the import's.
A vertex id property cannot be an input, since string labels would need a second pass through the dictionary.
