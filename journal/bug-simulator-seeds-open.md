# Two simulator seeds fail (open)

- **Found by** a model, in 2 of 40,000 new seeds. Seed 7013478 fails a job with `the job has ended` before its first superstep. In 7009639 a job stays paused, 0.5% short of memory.
- **Cause.** Not established. `Failures` takes any `CancellationException` for the end of the job, and `ProgramClass` has a new one, so the first may be a regression.
- **Fix.** None tried.
- **Tests.** `SimulatorTest.stillFailsOrPausesStartingJob` is an expected failure.
- **Cost and limits.** Not reproduced on processes.
