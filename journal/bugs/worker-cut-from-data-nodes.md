# A worker without access to the DataNodes paused its job

- **Found by** a model tester. The job was still `PAUSED` after 240 s, beside two healthy workers.
- **Cause.** An HDFS writer excludes each DataNode that it cannot reach. The NameNode then refuses the block with a `RemoteException` that has no network error among its causes.
- **Fix.** `NetworkFailures` counts that refusal, and the client's other errors for a lost pipeline. The usual indirect probes then decide between the worker and HDFS.
- **Tests.** `NetworkFailuresTest.countsUnreachableDataNodesOfWriter`, `connectors/worker_cut_from_data_nodes`.
- **Cost and limits.** Hadoop gives these errors no type, so the rule matches their messages. Only the NameNode's refusal ran on real processes.
