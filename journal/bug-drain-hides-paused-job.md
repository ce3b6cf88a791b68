# A drained worker was shown without the partitions of an overtaken job

- Found by: a model tester. Stopping the worker, as the manual advises, made the paused job recover its partitions.
- Cause: the status listed only the active job's shards.
- Fix: a draining worker lists the shards of the first job that still needs it. The same function decides when it may exit.
- Not changed: an overtaken job has no epoch, so its partitions move only when it resumes. A SIGTERM before that loses them after 25 s (`coordinators/drain_ignored_while_overtaken`, expected to fail). A fix would have to preempt the running job.
- Tests: `DrainTest.drainingWorkerShowsPartitionsOfOvertakenJob`, `coordinators/drain_hides_paused_job`.
- Cost: none.
