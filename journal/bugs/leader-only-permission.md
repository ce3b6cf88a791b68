# A permission that only the leader had evicted the owners

- **Found by** a model tester, with `coordinators/leader_only_permission_evicts_owners`.
- **Cause.** An idle worker counted as a replacement without a probe, unless the error was one like `ESTALE` ([the earlier fix](stale-mounts-evict-owners.md)).
- **Fix.** After a denied access too, the 10 s before an eviction start only once a replacement has repeated the call.
- **Tests.** That one, and `StorageAccessTest.permissionThatOnlyLeaderHasEvictsNoWorker`.
- **Cost and limits.** One more probe before such an eviction. If all workers lack a mount, an idle one still counts as a replacement, since a probe accepts a missing file.
