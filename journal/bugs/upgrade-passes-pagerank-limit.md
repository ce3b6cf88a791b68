# An upgraded pagerank job failed beyond the default iteration limit

- **Found by** a model tester of [that limit](pagerank-tolerance-never-reached.md). A job of 0.1.0 with an unreachable tolerance was upgraded at superstep 520, and failed with `the program is not deterministic: superstep 494`.
- **Cause.** Vertices sent no contributions from the default limit on. A redo repeats the recorded supersteps without the master, so its digests differed.
- **Fix.** Only `computeMaster` applies the default limit. An explicit `iterations` is the same in every release.
- **Test.** `operator/upgrade_passes_pagerank_limit`.
- **Cost.** A job that ends at the limit computes one more set of contributions, as one that converges does.
