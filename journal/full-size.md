# The brief's size and the harder target

## The questions

1. Does a hashed crawl of 2B pages and 40B links go from raw files to output on 300 two-core machines in 8 minutes, with three losses? Only release 0.1.0 has run there, from a stored graph.
   The import's all-to-all shuffles, the leader's load and the slowest of 300 machines do not exist on one host, where 40B edges do not fit either.
2. Does a two-core machine with 8 GiB and 24 GB of disk import and rank 1B edges, and 1.33B after a quarter is lost? That is the harder target's load. One host has a page cache that hides the disk,
   and no network cost. Eight workers in four failure domains are the smallest cluster that can lose a quarter and still spread it.
