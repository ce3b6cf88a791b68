# An incomplete Hadoop configuration paused a job for ever

- **Found by** a model tester. So did an HA name service without addresses, `viewfs:` without a mount table, and any `webhdfs:` input.
- **Cause.** Hadoop reports them as plain `IOException`s.
- **Fix.** A failed initialization without a network or login error among its causes is permanent, and so is a `ClassNotFoundException` in any call.
- **Tests.** `ConnectorStorageTest.missingMountTableIsPermanent`, `FailureClassifierTest.missingClassIsPermanent`; `connectors/hadoop_configuration_pauses_forever.py`.
- **Cost and limits.** `webhdfs:` fails with the missing class's name. Of the shaded Hadoop 3.5.0 jars that the build uses, only the test cluster's has it. A connector whose initialization reports an outage without such a cause fails a job that has not read its input.

**`webhdfs:` stays open** (`connectors/webhdfs_pauses_forever --require-read`). Release 662f887 has no connectors. The manual of 594b93c does not name the scheme; it allows any whose connector and dependencies the operator copies to `lib/plugins`. That holds: with `hadoop-client-minicluster-3.5.0.jar` there, the test's job completes. The jar is not shipped, because it has 56 MB of servers and test classes, and registers JAXB, JDBC and Hadoop security providers for every backend. The smaller alternative, a subclass of the shaded `RuntimeDelegate`, depends on Hadoop's private package names.

That subclass was tried. With about 60 lines that only parse a content type, the test's job completes. It was removed again, because `config/checkstyle.xml` forbids imports from `org.apache.hadoop.shaded`. So a fix is possible, but needs either an exception to that rule or the large jar.
