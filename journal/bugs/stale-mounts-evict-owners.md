# Stale mounts on all workers evicted the owners

- **Found by** a case of `StorageAccessTest.staleMountOfAllWorkersEvictsNone`, which commit 492b3b46 had removed instead of fixing it. Only the leader could access the output. An owner was evicted, although no worker could replace it.
- **Cause.** A worker that had not used the location had no failure, and so counted as a replacement.
- **Fix.** The 10 s before an eviction start only once one such worker has repeated the call (`MountWitnesses`). Each failure asks the next one.
- **Tests.** The restored case `"/output-0/, 1"`. Not reproduced on processes.
- **Cost and limits.** One more probe before an eviction. This covers I/O errors such as `ESTALE`, and [permissions](leader-only-permission.md); if all workers lack a mount, an idle one still counts as a replacement.
