# Workers that joined a spilling job stayed idle

- **Found by** a model tester. Of three workers with 32M, one never got any of the 8 partitions of 9.8 MB.
- **Cause.** An optional move tried the smallest limits whose sum holds the job, and 4% more. Each limit held only two whole partitions, so no plan placed all eight.
- **Fix.** If a worker exceeds its limit already, the headroom is at least the largest partition. Whole partitions fill each limit up to less than that, so they then fit.
- **Tests.** `OvercommitSearchTest.joinersTakeWholePartitionsThatExceedSmallestLimits`, `memory/joiners_never_get_partitions`.
- **Cost.** In such a job, the relief of a slow worker may put one more partition on another's disk.
