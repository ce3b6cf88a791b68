# An upgrade refuses a coordinator's own directory (no safe fix)

- **Found by** a model, as [a lead](../lead-verdicts.md). It is the cost of [refusing another cluster's longer log](longer-foreign-log-accepted.md).
- **Test.** `operator/trailing_mark_refuses_upgrade`, which stays an expected failure.

## Why no rule can decide it

In 0.1.0, the secret reaches the disk only in the names of directories in storage: `consensus/ID` for the marks, and that of uploaded jars. A mark holds a term and an index.
The Raft directory has neither that id nor an address, since its peers have only the ids `c0`, `c1` and so on. The cluster's name in the log is random, and nothing in storage links it to `ID`.
This comes from the source of 662f887 (`CoordinatorProcess`, `LocalServer`).

Two clusters A and B share a storage, run no jar, and stay in term 1. A's coordinator is then upgraded with the log L, which ends at entry 60.

| | A's history | B's history | Marks | A must |
|---|---|---|---|---|
| 1 | It writes L, and crashes with the mark 2 | It stops at entry 30 | A = 2, B = 30 | Accept L |
| 2 | It stops at entry 2 | It writes L, and crashes with the mark 30 | A = 2, B = 30 | Refuse L |

The cluster file, L and the marks are equal in both. A rule that accepts L in the first accepts it in the second. A then replaces its own jobs with B's, runs B's unfinished jobs beside B, and records L as its own for good.
The refusal loses nothing, occurs once, and names the file with which the operator, who knows the history, decides.

## Evidence that is not enough

None was tried, since each accepts some foreign directory that is refused today.

| Evidence | Counterexample |
|---|---|
| The other mark equals the log's end | B has crashed, as in the second history |
| The marks' modification times | They depend on the storage's clock, and change with a copy |
| A mark trails by at most a second of the log's times | Writes of the mark fail in a storage outage. The test's own gap is longer too |
| The workers' paths and ports in the log | A retired cluster on the same machines has the same |
| The other mark's term differs from the log's at that index | B's deposed leader may have an uncommitted entry there |
| Files in the other cluster's directory in storage | A cluster whose jobs have ended may have only its nonce |
