# A copy of a cluster fails a job of an earlier release (open)

- **Found by** a model that did not write the code, from a lead. A stopped cluster of 950fe023 with a started job was copied with its storage, to try the upgrade. The job was cancelled in the copy.
  The original then computed all its supersteps, and failed with `the job's claim ... was deleted`.
- **Cause.** An earlier release's claim records no storage location, so `ClaimOwnership` takes it for its own in every copy.
- **No fix was tried.** The directory of the job's checkpoint would show the claimant's storage, but only after its first storage checkpoint. Taking every such claim for a foreign one would pause the jobs of every upgrade.
- **Test.** `operator/copy_cancels_job_of_earlier_release`, expected to fail.
- **Not run.** Both clusters may also stage and publish in one claim.
