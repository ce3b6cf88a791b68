# Storage backends

Timings are a guide only: they were taken on loopback, on a 32-core machine that was running other builds.

## Durable commits on a file system

A durable file is lost in a power failure if any directory above it was never synced. Syncing only the
directories that this writer created is not enough: a temporary file or another process may have created
them a moment earlier. Output has thousands of part files, so the commit must also be cheap.

2,000 commits of 100 bytes from 4 threads, 8 directories deep, three rounds each. The baseline syncs
only the file and its directory, and ran alternately with each option.

| Option | Seconds | Baseline |
|---|---|---|
| Sync every ancestor on every commit | 2.88, 2.41, 2.02 | 1.40, 1.81, 0.99 |
| **Sync the ancestors once per directory** | 1.02, 1.04, 1.04 | 0.92, 0.73, 0.88 |

The first version assumed that syncing a clean directory is free; it is not. The cache is keyed by path,
inode and creation time, so a directory that is deleted and created again is synced again. Moving the
2,000 files takes 0.07 to 0.09 s. No power-loss test has checked either option yet.

## Client jars

The S3 and HDFS clients are 61 MB in 40 jars, and most workers use neither. They have `provided` scope,
are copied to one `plugins` directory, and are loaded by a class loader that shares only SLF4J and the
storage interface with the application. One directory per backend was not tried: it needs a hand-kept list
of transitive dependencies, and would only save opening the other backend's jars.

## HDFS and failed DataNodes

Hadoop's default socket timeout is 60 s; ours is 3 s. With four DataNode processes, and a fault in the
middle of a 64 MiB write:

| Fault | Rest of the write | Slowest concurrent read |
|---|---|---|
| SIGSTOP, three different DataNodes | 8.9, 13.4, 8.6 s | 6.0, 3.0, 3.0 s |
| SIGKILL | 0.46 s | 0.01 s |

The content was equal each time. Hadoop adds a fixed 5 s per downstream DataNode to a pipeline's timeout,
so configuration cannot make a silent DataNode much cheaper for a writer.

Options considered and not measured:

- Best-effort pipeline replacement can commit a file with one replica, on the writer's own machine.
  We require two replicas instead.
- Each ranged read opens a stream, so it can wait for a silent DataNode again. Marking DataNodes stale on the
  NameNode after 3 s bounds that without state in the client.
- A cache of open streams would save a NameNode request per read, but would return old bytes after a file is
  replaced. A 4 KiB read takes about 2 ms when warm and 7 to 11 ms while the JVMs are cold, so there was no cache at first.
  Files that are never replaced now have one (`separate-machines.md`).

## S3

The contract test found that SeaweedFS lists a common prefix for some time after its last key is deleted, which
would make an empty output directory look occupied. A listing now confirms each subdirectory with one more request.

The SDK retries requests but not a response body that breaks, so downloads resume themselves, with `If-Match`.
Multipart copy is tested with 5 MiB parts, not with an object over 5 GB.
