# A stored graph's unreachable server blocked the queue

- **Found by** a model tester. A resumed job was `PAUSED` for its stored graph on S3, and a job on local files stayed `QUEUED` for the whole outage.
- **Cause.** Only the failures of tasks counted as an outage of the input, and only until the job had its graph. But each load and each recovery reads a stored graph.
- **Fix.** The failed requests of owners and of the leader count too, also those for the jar.
- **Tests.** `InputOutageTest` (simulator); `sharing/stored_graph_outage_blocks_queue`.
- **Cost and limits.** The job ranks last for 10 s to 10 minutes after a yield. A load that hangs in a mount still keeps the workers, because the next job cannot account for its memory.
