# A marker on HDFS ignored transient errors

- **Found by** a model, as a lead from reading. It was not reproduced in a job.
- **Cause.** `HdfsStorage.writeMarker` and `readIdentity` took every `RemoteException` for a NameNode without extended attributes. So during a failover, `_SUCCESS` could be written without its identity, or be read with another one.
- **Fix.** Both throw for a standby, an observer, safe mode and a `RetriableException`, like any other request in an outage.
- **Rejected.** A list of the permanent errors: a NameNode without the feature throws a plain `IOException`, and an unlisted permanent error would pause the job for ever.
- **Test.** `HdfsStorageTest.markerReportsOnlyTransientAttributeFailures` injects the errors in a NameNode.
