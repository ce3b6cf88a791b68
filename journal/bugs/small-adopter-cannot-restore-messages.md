# A small adopter could not restore a large worker's messages

- **Found by** a model tester. A worker with 24M replaced one with 1G, and the job stayed paused, although it could start on the small worker.
- **Cause.** A checkpoint has the lists of the worker that filled them, and a restore pinned each one whole, packed and unpacked.
- **Fix.** `StateInput` decodes a stored list in ranges of the adopter's own list length. `ColumnCodec.copyRange` extracts a range's blocks, so the packed list is not pinned either.
- **Tests.** `PartitionCodecTest.restoresMessageListThatExceedsTheMemory`, `memory/small_adopter_cannot_restore_messages`.
- **Cost.** No format change. A restore copies the packed messages once more, which was not measured.
