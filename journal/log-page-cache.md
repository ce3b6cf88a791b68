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

## The segments that a recovery replays

A tenth of 4.6 GB holds 16 supersteps of 29 MB, but peer checkpoints can be 40 apart, and an evicted segment takes a computed 145 ms to read. Segments since the last peer checkpoint may now use three tenths.
All files have 8 MiB, and a segment spans them, since a reused file otherwise grows to the largest segment that it ever held. Neither change was timed alone.

Keeping those segments in the worker's own memory was considered. It would save an estimated 1.3% of a superstep, but an adoption could not reclaim that memory as the kernel reclaims its cache.
In a profile of PageRank with 125M edges per machine, the log thread took 2.6 s of 131 s of CPU time, and 1.7 s of that were writes, mostly to new pages.
