# Twelve contradictions between the documents of 950fe023

A model that listed the promises found them. Another compared each with the code.

| | The statements | Verdict |
|---|---|---|
| 1 | `faults.md` cites the known issues for wrong outputs, and the README listed none | That list changes. The citation now holds with or without such an entry. |
| 2 | Id order has the bytes of 0.1.0; the changelog changes PageRank's bits and the default partitions | The changelog is right, and has the options for the old bytes. Equal bytes are promised within a release, so `vertex-order.md` no longer claims more. |
| 3 | A derived graph appears completely or not at all, and a cancelled job's output can be reused; a cancelled publication leaves files | Files remain, without `_SUCCESS` and with the claim, so no job reads them. The code was not changed: storage moves one file at a time, and a publication can be cancelled only while it is stuck, when deletions would usually be stuck too. Both pages now say what holds. |
| 4 | No superstep waits for a move's checkpoint; a barrier can wait for it | A barrier waits on purpose, for at most what one superstep would gain, and a drain falls back to a held barrier. The code was not changed, since the wait is meant to shorten the job. The changelog names both cases. |
| 5 | A coordinator's failure computes nothing again, except with `--checkpoint-interval 0` | A bug in the code, [now fixed](bugs/leader-change-without-log.md). |
| 6 | 64 rows decide the reading; header detection searches 32 MiB | Both hold: the search confirms a first row of words. `input-and-output.md` names it. |
| 7 | Ids are integers if half are numbers; one `007` makes them strings | The second is the exception to the first, which now names it. |
| 8 | A bad weight's error names the line; or its byte offset | It identifies the line in either way (`LineBuffer.describeLineOrOffset`). Every split prepares such a message, so counting lines would take quadratic time. `algorithms.md` names both. |
| 9 | A doubtful first row of vertex values is data; `0` or `0,1` needs `header` | `HeaderDetector` refuses possible column numbers first. `vertex-values.md` has that case. |
| 10 | GraphX's `reverse` and `subgraph` have no equivalent | `migration.md` was outdated. It names `--reverse` and `--filter`. |
| 11 | `JobRequest` needs a scheme, and `JobStatus` has three actions | The Javadoc was outdated. The server accepts absolute paths, and reports six actions. |
| 12 | `webhdfs:` is a known issue; it works with one more jar | A bug in the code, [now fixed](bugs/hadoop-configuration-pauses-forever.md). |

## Upgrade steps

The public declarations of `lorvik-api`, `lorvik-client`, `lorvik-testkit` and the Python package were extracted from the source of each release, and compared with the next one's. The changelog lacked these steps:

| Release | Change |
|---|---|
| 594b93c | Components of `ClusterStatus.Coordinator`, `ClusterStatus.Worker`, `EventPage`, `JobStatus` and `ClusterFile` |
| 83b555b | `ClusterFile.id` |
| 950fe023 | `failureDomain` and `job` of `ClusterStatus.Worker`; `ChannelOptions.precision` |

No such declaration has been removed or changed since 950fe023. `DerivedIdentity.deriveIdentity` changed in 594b93c, but is in no user document.
