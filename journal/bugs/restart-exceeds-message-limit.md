# A redo of superstep 0 exceeded the message limit

- **Found by** a model tester. Two workers with reports of 42 MB were killed before the first checkpoint, one restarted first, and the job failed for a message of 84 MB.
- **Cause.** The limit on a shard's report of superstep 0 also applied to a redo.
- **Fix.** A worker that redoes a superstep 0 whose record the leader has sends that report in parts.
- **Test.** `resources/restart_exceeds_message_limit`.
- **Cost and limits.** No protocol change. [A later fix](loss-in-first-superstep-fails-job.md) replaces this rule.
