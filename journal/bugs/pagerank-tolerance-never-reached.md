# pagerank never reached a small tolerance

- **Found by** a model tester. With a hub of 200,000 links and a tolerance of 1e-12 or 1e-14, the job stayed `RUNNING`.
- **Cause.** The rounding error of a sum grows with the in-degree, so the ranks alternate between two vectors. With only `tolerance`, nothing else ended the job.
- **Fix.** The default of `iterations` is then twice the count after which 2 × damping^(n − 1) is within the tolerance. The summary has `converged` `false` and the last change.
  Stopping once the change no longer falls was rejected: it needs a new global, and would end earlier some jobs that converge today, with other bytes.
- **Tests.** `AlgorithmsTest.pageRankStopsIfRoundingErrorExceedsTolerance`, `algorithms/pagerank_tolerance_never_reached`.
- **Cost.** A job that rounding would have taken below its tolerance after that limit now ends at the limit. So does a job of an earlier release, or at once if it is past it.
