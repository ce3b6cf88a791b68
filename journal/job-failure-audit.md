# What can make a job FAILED

A job may fail only for its own program, parameters or data. These are all callers of `ActiveJob.failJob` and `OutputPublisher.failPublication`.
The verdicts come from reading the code, except where a linked entry names a test.

| Place | Trigger | Verdict |
|---|---|---|
| `RepeatedExits.checkAttempt` | Five exits follow the start of one partition or task | [Fixed](bug-five-exits-fail-job.md), within that entry's limits |
| `EpochDriver.planEpoch`; `PreparedGraphs`, through `StageDriver` | The graph does not fit | [Fixed](bug-restart-fails-queued-jobs.md). A new cluster whose other workers have yet to join needs `min_workers`. |
| `EpochDriver.handleMemoryShortage` | A first placement on the whole cluster lacks memory | The job's own. [Peer checkpoints](bug-peer-checkpoint-fails-job.md) and [recoveries](bug-recovery-fails-for-memory.md) are fixed. |
| `StageDriver.handleConfirmedFailure` | A task lacks memory on the job's largest worker | The job's own. [Leader changes](bug-failover-fails-import.md) and [smaller workers](bug-small-worker-fails-import.md) are fixed. |
| `StageDriver.handleConfirmedFailure` | Invalid, missing or refused input; a file that is still damaged after two restarts | The job's data. The leader confirms an access error. |
| `EpochDriver.handleConfirmedFailure` | The program throws or exceeds a limit; the stored graph is missing or damaged | The job's own. The leader confirms an access error. |
| Both of these | `internal error`: an exception that `Failures` does not know | A defect of the engine or a library. It is not retried on another worker, so an unchecked exception for a local fault would fail a healthy job. |
| `EpochDriver.advanceBarrier` | A redo has another digest; the superstep limit | The job's own |
| `RecordSequence.handleMasterFailure`, `JobDriver.loadProgram` | The master throws, blocks or exits three times; the jar is invalid or missing | The job's own. A JVM that cannot start is [fixed](bug-master-start-fails-job.md). |
| `ArchivedRecords.handleFailure` | A redo needs records whose file is missing or damaged | Not the job's fault: storage has lost durable data. The job fails with the file's name, and does not restart from its input. |
| `OutputClaimer` | The output is in use, overlaps an input or is refused; the claim was deleted | The job's parameters, or an operator's action |
| `OutputPublisher.runStep` | The claim or a staged file is missing | An operator's action, or lost durable data. An outage pauses. |
| `Registrar.initializeCluster` | Storage denies a new cluster's first write | A location that has never worked |
