# An earlier recovery blocked a drain

- **Found by:** a model tester.
- **Symptom:** After adopters had spilled and released partitions, a drain onto them never moved anything.
- **Cause:** They kept their soft memory limits, which only a recovery without a placement dropped.
- **Fix:** A drain without a placement drops them too, in `EpochDriver.relaxMemoryLimits`, and is planned again at once.
- **Tests:** `recovery/recovery_blocks_later_drain`, `CapacityTest.drainMovesPartitionsToWorkerWithLoweredLimit`.
- **Cost:** The job accepts spill files from then on.
