# Clients of queued jobs slowed the running job

- **Found by** a model tester. With 1,000 queued jobs and 300 waiting clients, supersteps of 200 ms took seconds.
- **Cause.** Every command woke every long poll. Each poll found its job by describing all jobs on the event thread, and each description scanned the queue.
- **Fix.** A poll waits for its own job's events. The API looks up one job by its id or submission key, and only a job with prerequisites scans the queue.
- **Tests.** `SubmissionKeyTest.signalsOnlyClientsOfJobThatHasNewEvent` (simulator), `sharing/queued_jobs_starve_leader`.
- **Cost and limits.** Each command compares one event count per awaited job. While a job may pass another, the check of dependencies still compares all pairs, in the background.
