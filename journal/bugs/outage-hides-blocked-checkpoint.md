# A job that waited for its checkpoint stayed `RUNNING`

- **Found by** a model tester. With full storage, no superstep ended for 70 s, and the job had no reason.
- **Cause.** A worker that cannot copy its states writes the checkpoint in a step, before the next superstep. The leader took that step's failure for one of a background upload.
- **Fix.** The failure of any step has `blocks_superstep`, since no superstep runs until its retry succeeds. Every storage failure of an owner now marks a pending upload as failing, also that of a blocked superstep.
- **Tests.** `StorageAccessTest.failingCheckpointWithoutCopyPausesJob` (simulator), `memory/outage_hides_blocked_checkpoint`.
- **Cost and limits.** The job shows its reason, but still cannot compute without that checkpoint. A failed read of a vertex index also ends a pre-copy.
