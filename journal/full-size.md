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

Each of the three destroyed machines was evicted after 400 ms of probes, and recovered in 1.3 to 1.7 s. One further machine, with 60% stolen, was evicted twice in the same way, and recovered in 5.9 and 1.2 s.
The leader made ten moves, to balance the speeds or to refill that machine. They cost 56 s. After each of the first five, a superstep sent whole values: 23.8 GB instead of 6 to 15.

The rehearsal of the harder target was interrupted during its first stage, and gave no result.
