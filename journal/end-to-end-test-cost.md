# The cost of the end-to-end tests

## Problem

The classes in `org.lorvik.testing.cluster` started a JVM for every command, and the whole suite has to pass on 2 cores.

All timings are single runs on a machine with a load average of 30 to 60, and are only a guide.

## Changes

- Commands on a running cluster go through `InProcessCommand`: the same parser and client, on the test's thread. Starting a cluster, adding
  workers, signals and temporary clusters keep their own JVM, because they depend on the process's environment, locks or shutdown.
- The tests' coordinators use only C1. Over a start and three small jobs, one coordinator took 6.8 CPU seconds instead of 11.1.
- Workers keep C2, because the compiled kernels are what users run. The exception is 11 of the 16 in `DeterminismTest`.

Seconds per class with `taskset` on 2 cores, where two classes run at once. The three changes were not timed separately.

| Class | Before | After |
|---|---|---|
| `AlgorithmResultsTest` | 160 | 81 |
| `DeterminismTest` | 199 | 117 |
| `CrashRecoveryTest` | 140 | 113 |
| `ClusterLifecycleTest` | 136 | 123 |
| `TemporaryClusterTest` | 99 | 75 |
| `JobErrorsTest` | 72 | 45 |
| `JobQueueTest` | 63 | 37 |
| `UserJarTest` | 8 | 11 |
| Sum | 877 | 602 |

One call got slower in process, and the table includes it: `job list` on a stopped cluster. The likely cause is that the JVM reused a cached connection,
so the client waited 20 s for a failover instead of giving up after 2 s. That call has its own JVM again.

## Not tried

What remains is mostly the cold start of servers, which have no AOT cache in tests: about 3 CPU seconds for a coordinator and 1 for a worker.
A cache needs a class path of jars and a training run of about 16 s. One cluster for all classes would serialize them, since jobs run one at a time.
