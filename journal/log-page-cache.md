# The message log and the page cache

## Problem

With a checkpoint every 10 supersteps, the log overwrote a few cached files. With [automatic checkpoints](checkpoint-trigger.md) it lives for minutes, so every segment would take new pages and a file descriptor.

## Options

A microbenchmark wrote 20 MB every 250 ms, 40 times. The ranges cover six two-core virtual machines.

| Write | The writer's CPU time, ms per MB | Verdict |
|---|---|---|
| New files | 3.6 to 5.0 | For 29 MB in a superstep of 0.5 s, a projected 12% of both cores |
| Five reused files | 0.16 to 0.46 | Possible only for a short log |
| New files, and `posix_fadvise` drops the older ones | 0.8 to 1.1 | Java has no API for it |
| Direct I/O | 0.11 to 0.17 | Every replay would read the disk |

New pages probably cost that much because the host must back them first. Physical machines were not measured.

The log combines the second and the fourth. The newest files, up to a tenth of the worker's memory, are cached. Beyond that, the oldest one is copied with direct I/O, and its cached file takes the next segment.
A short redo therefore reads memory, and only a long one reads the disk. If direct I/O fails, the worker warns once and leaves the log to the page cache.

Segments share files of up to 8 MiB, so a small segment costs one write and no file creation. A release ends the open file, so that released bytes do not outlast another checkpoint.

**Neither change was timed alone in a job, nor was a replay from evicted files.** Filling the cache still costs a projected 2 s of CPU time per job and worker with 4.6 GB of memory, because a job's end deletes the files.
Keeping them for the next job is untried.
