# Start-up time of the command line and of local clusters

## Problem

Every command is a new JVM, and a job without `--cluster` starts a coordinator and workers too. For `job status` and for a ten-edge job,
class loading is nearly all of the time.

All timings here are only a guide: they come from a 32-core machine with other load (load average 5 to 17), as medians of 5 or 7 alternating runs.

## Class data sharing

A command that parses its options and fails on a missing cluster file, with C1 only and SerialGC:

| Option | Median |
|---|---|
| The JDK's default archive | 0.55 s |
| A static AppCDS archive from a class list | 0.45 s |
| A dynamic archive (`-XX:ArchiveClassesAtExit`) | 0.44 s |
| **An AOT cache** | 0.37 s |
| An AOT cache without bytecode verification | 0.33 s; rejected, since the same cache serves workers that load users' jars |

One cache serves the command line, the coordinator and the workers, because the training run (`AotTraining`) runs all three in one JVM. Its
method profiles came later (`jit-compilation.md`).

With real transport and Raft, but a stub in place of the state machines:

| | No cache | AOT cache |
|---|---|---|
| `job status` | 0.77 s | 0.63 s |
| An empty job on a temporary cluster of 2 workers | 3.8 s | 2.3 s |
| `cluster start` with 100 workers (one run each) | 10.3 s | 6.1 s |
| PSS of one of those idle workers | 55 MiB | 64 MiB; 47 MiB with `-XX:ArchiveRelocationMode=0` |

The cache made workers larger, because relocation dirties its pages in every process. Local workers therefore turn relocation off. The
training run and the cache's assembly add about 10 s to a build, and `LORVIK_AOT=off` skips them.

With the real engine and the cache (medians of 3 runs): `job status` took 0.44 s, and PageRank on ten edges 0.62 s on a running cluster and
1.74 s on a temporary one of 4 workers.

## Wrong guess: the cache would remove picocli's cost

None of the four archives held picocli's classes: about 180 to 250 classes were still loaded from jars, most of them picocli's. The
likely reason is their old class file version. In a class initialization trace of `job status`, picocli accounts for about 0.55 of 0.95 s.
`Main` now builds only the named subcommand and excludes the `java.time` and `java.sql` converters; their separate gain was within the
noise. The remaining headroom needs a parser without reflection.

## Other choices, not measured

- The client uses `HttpURLConnection`, because `HttpClient` initializes TLS when it is built.
- The server is the JDK's, on virtual threads, so the coordinator loads no web framework.
