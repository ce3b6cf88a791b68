# A resubmitted job failed on the claim of a cancelled one

- **Found by** a model that did not write the code. It cancelled a job while its output's S3 server was down, and submitted it again. In 3 of 6 attempts the new job failed with "claimed by another job" when the server returned.
- **Cause.** The claimant gave up after five quick conflicts, and the sweep deleted the ended job's claim up to 10 s later.
- **Fix.** After a conflict, the claimant first runs the sweep's deletion for each ended job of its cluster that has a claim in that output. The claim of a partial output stays, as in any sweep.
- **Tests.** `OutputOwnershipTest.resubmittedJobDeletesClaimOfEndedJob`, `sharing/stale_claim_fails_resubmitted_job`.
- **Cost and limits.** One listing per repeated attempt. A job that names the output by an alias, or an output inside it, still depends on the sweep.
