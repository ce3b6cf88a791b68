# Ids in a clustered graph

## Problem

Up to 0.1.0 a partition was a range of ids. Three things relied on that: `sendMessage` routed by the partitions' bounds, `--source` was found by them, and
the partitions' rows in order were the sorted output. A clustered graph has none of this, and at 2 billion vertices no worker can hold a table of all ids.

Only the bold options were built. The others were rejected by the counts given here.

## The stored form

| Option | Verdict |
|---|---|
| Any permutation | Ids lose their delta coding, and each partition needs a sort before its output |
| **Any assignment to partitions, with ascending ids in each** | A partition has about 60,000 vertices at the target size, so its values fit in the cache in any order. Its rows for one output file are a slice. |

`VERTEX_IDS` keeps the meaning that it has in id order, and two new columns describe the assignment. An import can therefore write the ids before it chooses the order,
and both orders have the same output files. A wrong guess: only clustered graphs need a new version. The manifests of graphs with unsigned ids also had version 1, and 0.1.0 ignores their flag.

## Messages to ids

| Option | Verdict |
|---|---|
| A compact function from id to partition on every worker | At least 15 bits per vertex, or 3.7 GB per worker |
| The sender reads the map from storage | Random targets make every worker read all of it in every superstep |
| Messages travel through the owner of their id range | A second round in every superstep. In a redo, survivors would replay all messages, since only the first hop knows which are for the lost partitions. |
| A blocking call to that owner | The simulator cannot run it, and a dead owner would block the recovery |
| Request and response frames before the delivery | Early delivery has sent half a superstep's frames by then, and checkpoints would hold two forms of an outbox |
| **Request and response frames before the superstep completes** | Nothing after the superstep ever sees an id. An interrupted lookup is a suspended superstep, which the protocol already had. |

A lookup sends 16 bytes per distinct target of a partition, and its owner keeps 16 bytes per vertex of the ranges that were asked for. A program that sends to no id pays nothing.
The lookup was not timed. Its frames bypass the routing grid, so a program that sends to random ids opens a connection per pair of workers.

The first version queued requests until the worker had opened the graph. No seed of 300 failed without that rule, so the server now opens the graph itself.

## Checks

Half of the simulator's jobs are clustered, and their references must match the naive model. On three workers, crawls of 3 million edges with URLs and with hashes gave the
same files in both orders for `cdlp`, `wcc`, `bfs` and `sssp`, and for one job each as CSV and Parquet. [Output files](output-files.md) has the cost of the output's shuffle.
