# Valid Delta Lake tables and Spark sinks were refused

- **Found by** a model that did not write the code.

| Symptom | Cause | Fix |
|---|---|---|
| A partition column `crawl day` made the commit "corrupt" | delta-rs does not escape the name, and `java.net.URI` refuses a space | Only percent escapes are decoded |
| A deleted partition failed a job that did not read it | The log was compared with the listing before the filter, and without the glob | The comparison follows both. A sink's missing file gets the depth of its other files. |

- **Tests.** `inputs/delta_partition_name_with_space`, `inputs/expired_rejected_partition_fails_job`, `TableDirectoriesTest`, `CommitLogsTest`.
- **Wrong guess.** That the glob can be matched against the log's path. A link may lead into the table, so each listing records its own remaining components.
- **Cost and limits.** The remaining files decide whether a stored column overrides the partition key.
