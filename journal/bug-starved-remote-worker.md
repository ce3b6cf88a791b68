# A starved worker on another host was evicted

It was a known issue, which a model tester reproduced with `recovery/known_03_starved_remote_worker`.

**Cause.** The leader reads thread states only from its own `/proc`, and took a process that it could not see for a stopped one.

**Fix.** Such a process counts as busy while its connection is open and its kernel answers probes. A monitor process beside each worker could tell the two apart, but was not built.

**Test.** `DeadHostTest.extendsTimeoutOfRemoteProcessWhoseHostAnswers`.

**Cost.** A stopped process on another host, or in another container, stalls the job for 32 s instead of 4 s, unless `--heartbeat-timeout-ms` is set.
