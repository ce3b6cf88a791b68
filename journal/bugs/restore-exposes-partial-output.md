# A restore removed the claim of a partial output

- **Found by** a model that did not write the code. The cluster died after two of a writer's three moves, and its coordinator was restored from a backup in which the writer was queued. The writer failed, and `wcc` on its output was `COMPLETED` on 1,999,999 of 3,000,000 edges.
- **Cause.** The cleanup kept a claim only if the log had a publication. A conflict in `acquireClaim`, and `withdrawClaim`, deleted the claim of their term, which a restored log repeats.
- **Fix.** Unless the log has the job's completed publication, every deletion lists the output first, and keeps a claim beside files without `_SUCCESS`. So that this never marks a user's files, a claimant lists the output before it creates its claim. It deletes that unconditionally only for a conflict that is newer than this listing.
- **Rejected without a trial.** A second marker for a started publication: the claims of earlier releases lack it.
- **Tests.** `OutputClaimTest`, `OutputOwnershipTest.restoredJobKeepsClaimOfPartialOutput` and `createsNoClaimBesideExistingFiles`, `operator/restore_exposes_partial_output`.
- **Cost and limits.** A claim takes a status request more, and a listing if the output exists. The cleanup of a failed or cancelled job takes a few listings more. It also keeps the empty claim if another program has added a file to the claimed output, unless that name starts with a dot. The restored writer still fails.
