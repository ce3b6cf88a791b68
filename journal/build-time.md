# The duration of `mvn verify`

## Problem

It took 11 to 13 minutes on 32 cores, of which most were idle: modules were built one after another, and many tests wait for timeouts.
Every figure here is one run on a machine whose other load took about half the cores, so they are only a guide.

| Change | Before | After |
|---|---|---|
| Modules build in parallel, which takes the API, the algorithms, the client and the test kit off the critical path | 101 s | 0 |
| The format check and Checkstyle run in `lorvik-api`, and not in the parent, for which every module waits | 30 s | 0 |
| `javac` uses only C1. CPU time for the engine, side by side; the wall times were equal. | 118 s | 46 s |
| More test JVMs, and concurrent methods in `DamagedDiskTest`, the engine's longest class, whose time this is | 69 s | 14 s |
| Concurrent tests in `lorvik-benchmarks` | 56 s | 22 s |
| Three classes of `lorvik-testing` per four cores instead of one. The module also gained tests and bounds checks. | 221 s | 193 s |
| The whole build. The second figure adds the two parts of a resumed run. | 772 s | 502 s |

In that run `SimulatorTest` ended 32 s after all other classes, so it now starts first. The engine's test JVMs were doubled too. Neither was timed.

## What did not help

- A class data archive, huge pages or a larger young generation for `javac`: within 5% at best.
- `-master.peers=none` for SeaweedFS: the first S3 test still takes 15 s.
- `maven-turbo-builder` would run a module's tests while its dependents compile, which is the largest remaining gain. It could not be resolved, so it was not tried.
- `-T0.5C` fails on one core with Maven 3.8.7, so the build uses `-T1C`.

Maven warns for each module that the toolchains plugin is not marked as thread-safe. Its first run is the parent's, which runs alone, and `.mvn/jvm.config` hides the warning.
