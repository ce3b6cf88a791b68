# A temporary cluster on a noexec mount failed zstd and Parquet

Since cebe86d, a temporary cluster's processes unpack native libraries into its directory under `TMPDIR`. On a `noexec` mount they could not load them.

`JavaCommands` now leaves `java.io.tmpdir` at its default there, so on such a mount the libraries still remain in `/tmp` after the run.
The fix costs one empty file per process start. Test: `coordinators/noexec_tmpdir_fails_run`.
