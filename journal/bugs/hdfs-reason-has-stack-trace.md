# A pause for an HDFS error had the server's stack trace as its reason

- **Found by** a model tester.
- **Cause.** The message of a Hadoop RPC error ends with the server's stack trace, and `StorageExceptions` copied it whole.
- **Fix.** The message of any backend ends before its first stack frame. The exception's cause keeps the trace.
- **Test.** `HdfsStorageTest.errorOmitsStackTraceOfServer`.
