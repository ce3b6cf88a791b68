# A table's first commit during the listing evicted a worker

- **Found by** a model that did not write the code. An input spanned two Delta Lake tables, and the log of one appeared between the input's two listings. The worker was evicted for `internal error: NoSuchElementException`.
- **Cause.** `TableFormats` kept the first listing's result that the directory is no table, and then required a table where the second listing showed a log. That requirement came with [another fix](table-without-selected-files-skipped.md), and was in no release.
- **Fix.** Each call of `readLogs` discards the negative results, and so follows the new log.
- **Tests.** `InputListerTest.followsLogThatAppearsBetweenListings`, `inputs/first_commit_evicts_worker`.
- **Cost.** An input with both tables and other files repeats the status requests for its ancestors once.
