# An output's unreachable server blocked the queue

- **Found by** a model tester. A job on local files stayed `QUEUED` behind one that was `PAUSED` for its S3 output.
- **Cause.** The leader's check of the claim counted only an absent share and a refusal. A request to a hung S3 server is no overdue call either, and fails only after all its retries.
- **Fix.** The check also counts a stale mount, and for a server other than that of the cluster's storage any error, and 10 s without an answer. The leader's own check decides, so a fault of one worker still ends in its eviction.
- **Tests.** `HungOutputTest.unreachableServerOfOutputLetsNextJobRun` and `staleMountOfOutputLetsNextJobRun` (simulator); `sharing/remote_output_outage_blocks_queue`.
- **Cost and limits.** The check starts with a worker's first failed request, which takes over a minute on a hung server. All S3 buckets count as one server.
- **Still open.** No job passes one that has yet to read an input on an unmounted share (`sharing/unmounted_input_blocks_queue`). A link there may lead to the later job's output, and the earlier job would then read files that it must not see.
  The leader would have to record each input's links at the submission.
