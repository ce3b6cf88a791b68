# Three faults in stopping, moving and configuring a cluster

Found by a model tester. The cases of `operator/small_restart_cases` show them.

| Symptom | Cause | Fix | Unit test |
|---|---|---|---|
| `cluster stop` discarded supersteps silently after the only coordinator's crash | Live workers without a coordinator counted as nothing to save | It warns | None |
| A repeated `run --jar --submission-key` got 409 after a move of the storage | `JarStore` recognized uploads only in the current location | It recognizes the cluster's jar directory in any storage, but uploads only to the current one | `JarStoreTest` |
| An entry of `coordinators` could have unknown or repeated fields | The check skipped nested values | It checks each entry | `ClusterFileTest` |

`cluster stop` does not restart the coordinator to save the jobs. To keep their supersteps, run `cluster start` before it.
