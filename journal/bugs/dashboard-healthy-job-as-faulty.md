# The dashboard showed healthy jobs as faulty

Found by a model tester in a browser. Each test is in `DashboardTest`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A job that was suspended after a recovery or a cluster restart had only red "lost" boxes | Without assigned partitions, the map had only the workers that were ever lost, and ignored whether they were alive | No box without assigned partitions. A live worker is never lost, and a suspension clears the lost ones | `suspensionAfterRecoveryShowsNoLoss`, `clusterRestartShowsNoLiveWorkerAsLost` |
| A crash was charged for a later suspension | A fault ended only with the next superstep | A suspension or preemption ends a recovered fault, and is subtracted from any other | The first of those, `suspensionBeforeRecoveryIsNoPartOfItsCost` |
| Time without a leader was "detection", and red | The cost had no such part | It is listed beside the cost, and has its own color | `clusterRestartShowsNoLiveWorkerAsLost`, `timeWithoutLeaderHasItsOwnColor` |
| One job's unreadable events made the page gray | Any failed request ended the refresh | Only the panels that need events are affected | `unreadableEventsAffectOnlyTheirPanels` |
| A wrong token replaced the stored one | It was stored before its first use | It is stored once a coordinator accepts it | `wrongTokenKeepsStoredToken` |
| A long id pushed its value off the page | The id could not shrink or wrap | Both wrap | `longIdKeepsItsValueOnThePage` |

An existing test demanded the page-wide warning for unreadable events. It now demands the same error text in the job's own warning, and gray panels.
