# A restored job could complete beside files of its earlier publication

- **Found by** a model that read the code, and reproduced only in the simulator. A backup has a job's claim but not its graph. The job publishes some files, the cluster dies, and the input changes before the restore. The job then publishes fewer files, and `_SUCCESS` covers the stale ones too.
- **Cause.** Only the claim checked that the output was empty.
- **Fix.** Before it prepares its moves, the leader lists the output. The job fails, and changes nothing, if that has a `part-*` or `_vertices` that the job has not staged, or `_SUCCESS` beside files with other names or sizes. If that `_SUCCESS` is its own, the cleanup reports it as `COMPLETED`.
- **Rejected without a trial.** A deletion of the stale files cannot be fenced.
- **Test.** `OutputOwnershipTest.restoredJobDoesNotMixTwoPublications`.
- **Cost and limits.** One listing per publication. A stored graph may keep stale files that its manifest does not name. Files with the same names and sizes are replaced beside an earlier `_SUCCESS`.
