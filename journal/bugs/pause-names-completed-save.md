# A paused job's reason named a completed save

- **Found by** a model tester. The reason began with `worker w5 saves its partitions` long after that worker had left.
- **Cause.** A paused job shows the reason of its hidden recovery or save, and only another error code removed it.
- **Fix.** The end of the saves removes it.
- **Test.** `SavedShardTest.pauseNamesNoCompletedSave`.
