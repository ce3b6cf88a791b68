# A table whose selected files were all missing was skipped

- **Found by** a tester of the reader fixes. With two Delta Lake or Spark tables in one input, as in `tables/*/day=7`, a job completed without the rows of a table that had lost that directory.
- **Cause.** `TableFormats` read only the logs of tables that contain a listed file.
- **Fix.** It also reads the log of each table whose root it has listed.
- **Tests.** `CommitLogsTest`, `inputs/table_without_selected_files_skipped`.
- **Cost and limits.** A glob reads the log of each table that it traverses, and fails for a damaged sink or one without any file. It ignores an unreadable Delta Lake log if it selects none of that table's files.
