# An incomplete Hadoop configuration paused a job for ever

- **Found by** a model tester. So did an HA name service without addresses, `viewfs:` without a mount table, and any `webhdfs:` input.
- **Cause.** Hadoop reports them as plain `IOException`s.
- **Fix.** A failed initialization without a network or login error among its causes is permanent, and so is a `ClassNotFoundException` in any call.
- **Tests.** `ConnectorStorageTest.missingMountTableIsPermanent`, `FailureClassifierTest.missingClassIsPermanent`; `connectors/hadoop_configuration_pauses_forever.py`.
- **Cost and limits.** A connector whose initialization reports an outage without such a cause fails a job that has not read its input.

**`webhdfs:` is read** (`connectors/webhdfs_pauses_forever --require-read`). Its client needs a JAX-RS runtime only to parse a content type, which `MediaTypeRuntime` does. That class depends on Hadoop's shaded package names, so an upgrade that changes them fails the build.
Shipping `hadoop-client-minicluster-3.5.0.jar` was rejected: it has 56 MB of servers and test classes, and registers JAXB, JDBC and Hadoop security providers for every backend. `swebhdfs:` and Kerberos were not tested.
