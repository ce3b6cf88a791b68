# A failed directory fsync is retried

A model tester noted, from the code, that the second fsync of a directory is trusted after the first has failed. Linux may mark pages clean after a failed writeback. Nothing was reproduced or changed.

- A file whose commit fails is written again under a new temporary name and renamed again, so the retry syncs new changes.
- A publication's retry skips the files that it has moved, and only repeats the fsync. That is unsafe on a file system that drops a failed directory update and then accepts further writes.
  We expect ext4 and XFS to stop after a failed journal write, and an NFS server to persist a rename before it answers, but tested neither.
- Moving the files back in order to rename them again was rejected: a deposed leader could then take files out of an output that has `_SUCCESS`.
