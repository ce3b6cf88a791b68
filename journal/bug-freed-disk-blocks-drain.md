# An earlier full disk blocked a drain

- **Found by:** a model tester.
- **Symptom:** A drain never moved anything, while a worker whose disk had been freed was idle.
- **Cause:** Only a paused job reset the memory limit that a disk error had lowered.
- **Fix:** A drain without a placement calls `EpochDriver.relaxMemoryLimits`, as a recovery does, which schedules that reset.
- **Tests:** `recovery/freed_disk_blocks_drain`, `CapacityTest.drainMovesPartitionsToWorkerWithLoweredLimit`.
- **Cost:** The drain waits for the retry delay. If the disk is still full, the move may evict that worker and pause the job.
