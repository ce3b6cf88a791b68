# Two jobs with jars ignore a freed disk (open)

- **Found by** a model tester.
- **Cause.** `AccessFailures.recordJarFailure` spares a full worker because the other job has shards there, although that job never loaded them.
- **Fix.** None was tried. It could count only loaded shards.
- **Tests.** `coordinators/two_jar_jobs_ignore_freed_disk`.
- **Cost and limits.** None yet.
