# A Hive transactional table gave overwritten or doubled edges

- **Found by** a model that did not write the code, with directories that a script created. Hive was not run.
- **Cause.** `base_N` and `delta_N_M` were ordinary directories.
- **Fix.** They are refused, unless the input names them without a wildcard. The names follow Hive's `AcidConstants`; `delta_20260101_20260131` is no such name.
- **Rejected.** Selecting the newest base and the later deltas. An aborted or running insert leaves a delta with the same name and bytes as a committed one, and only the metastore tells them apart.
- **Test.** `inputs/hive_table_reads_obsolete_rows`, `UnfinishedWritesTest`.
- **Cost.** A table without obsolete directories is refused too, and needs a glob such as `TABLE/{base_0000002,delta_0000003_0000003_0000}`.

## Write ids of eight digits

- **Found by** a model that did not write the code, as a lead. `base_12345678` and `delta_12345678_12345680` passed as dates.
- **Fix.** A number of eight digits that is no date, or of nine, is a write id. `UnfinishedWritesTest` has the names; Hive was not run.

## Write ids that are dates

- **Symptom.** `base_20260101` and `base_20260102` were both read.
- **Fix.** Such a directory is Hive's if it has a file such as `000000_0`, `bucket_00000` or `_orc_acid_version`.
- **Tests.** `inputs/times_still_taken_for_text`, `UnfinishedWritesTest`. Its readable dated directories had a file `000000_0`, and now have `0.txt`.
- **Cost.** Dated exports that Hive wrote under such names must be named without a wildcard.
