# The brief's size and the harder target

## The questions

1. Does a hashed crawl of 2B pages and 40B links go from raw files to output on 300 two-core machines in 8 minutes, with three losses? Only release 0.1.0 has run there, from a stored graph.
   The import's all-to-all shuffles, the leader's load and the slowest of 300 machines do not exist on one host, where 40B edges do not fit either.
2. Does a two-core machine with 8 GiB and 24 GB of disk import and rank 1B edges, and 1.33B after a quarter is lost? That is the harder target's load. One host has a page cache that hides the disk,
   and no network cost. Eight workers in four failure domains are the smallest cluster that can lose a quarter and still spread it.

## The brief, first run

Commit `7ab432fd`, with an AOT cache, TLS and `--worker-memory 4600M` on 300 two-core machines, each with a DataNode. An eight-core machine ran the coordinator and the NameNode.
The input was `generate crawl --vertices 2000000000 --edges 40000000000 --seed 3703 --ids hashed --compressed --files 1200`. Five machines with the same load each had rehearsed it. One run each.

| Seconds, 200 iterations | To superstep 0 | Supersteps | 1 to 40 | Median | Output | Job |
|---|---|---|---|---|---|---|
| 5 machines, no loss | 80 | 46 | 15 | 0.19 | 8 | 134 |
| 300 machines, three losses | 315 | 347 | 96 | 1.48 | 15 | **677**, against a target of 480 |

So the same load per machine takes four times as long in the import, and eight times in a superstep. The cores are not the limit: a sampled worker reported 0.3 s of compute in a superstep of 1.4 s.
Some machines, the coordinator's too, had 50 to 60% of their time stolen for a minute or more.

| Stage | Seconds | Mean task times tasks per thread | Longest task |
|---|---|---|---|
| Listing and planning the input | 8 | | |
| read input | 26 | 15 | 19 |
| sample neighbors | 16 | 3 | 14 |
| collect sources | 18 | 9 | 18 |
| Seven stages of labels, merges and order | 47 | 22 | |
| route rows | 23 | 11 | 17 |
| build chunks | 65 | 43 | 47 |
| Four stages that number the vertices | 31 | 19 | |
| write adjacency | 30 | 13 | 24 |
| merge runs, build rows | 24 | 14 | |
| Load | 19 | | |

Each of the three destroyed machines was evicted after 400 ms of probes, and recovered in 1.3 to 1.8 s. One further machine, with 60% stolen, was evicted twice in the same way, and recovered in 5.9 and 1.2 s.
The leader made ten moves, to balance the speeds or to refill that machine. They cost 56 s. After each of the first five, a superstep sent whole values: 23.8 GB instead of 6 to 15.

A second job ranked a new import of the same files on the remaining 297 machines, with no planned loss. Its output had the same HDFS checksums. Its supersteps also took 348 s, with eight moves for 41 s and two evictions of live machines,
so the planned losses cost little, and no job at this size was free of failures. The first output's ranks sum to 1 within 5e-14, and 10,007 sampled equations hold within 1.6e-12.

We guessed that relays made the supersteps slow. But 40 iterations with `--routing direct` sent the same bytes, and took 88 s against 90. The cause is still unknown.

## The harder target's load on eight workers

The same commit ran on eight two-core workers with default budgets in four failure domains, and ten one-core DataNodes. The input was a prefixed crawl of 219M pages and 8B links, with seed 3701. One run; the losses were killed processes.

| Phase | Seconds |
|---|---|
| read input; build chunks; collect vertices; write adjacency | 81; 51; 8; 25 |
| build rows, in which one worker was lost | 83, of which 36 followed the loss |
| Load | 17 |
| A superstep among the first 30, without checkpoints | About 2.4 |
| The recovery of a quarter, from eight supersteps back | 15.9: 5.8 to reload, and 10 to redo |

The six survivors kept 2.4 GB on disk in all.
