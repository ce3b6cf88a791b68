# Infinite loops in users' programs

## Problem

A loop in `computeVertex` kept a worker's compute thread after its job was cancelled, so the next job hung. A loop in `computeMaster` kept the leader's
event thread, so the job could not even be cancelled. Java cannot stop a thread.

## Options

Only the last one was built.

| Option | Verdict |
|---|---|
| Interrupt the thread | A loop that computes does not notice, and the interrupt closes the engine's file channels |
| Abandon the thread | It keeps a core and the job's native memory forever |
| Halt the worker | Such a loop runs on every worker, and a local cluster has no supervisor, so one bug would end the cluster |
| Test a volatile flag in every loop of the jar | A load that the JIT compiler cannot hoist, in the user's innermost loops |
| Call a mutable call site in every loop of the jar | Chosen. The compiler inlines the empty target, and replacing it deoptimizes the running code |

The class loader inserts the call before each backward branch with the JDK's class file API, and keeps the old stack maps. The watchdog counts its polls
instead of reading a clock, so SIGSTOP cannot fail a job. It does not end a call that blocks or loops inside the JDK.

## Cost

An idle 32-core AMD EPYC, 4 workers with 8 threads, a web graph of 200M edges. The built-in programs ran as built-ins and from their own jar with `--jar`,
alternately, six times each, with equal output hashes.

| Whole job, seconds | Built in | From the jar |
|---|---|---|
| PageRank, 60 iterations | 3.6 to 4.1 | 4.0 to 4.3 |
| Label propagation, 10 iterations | 2.3 to 2.7 | 2.7 to 3.2 |

The difference is about 0.3 s per job in both. It is probably the compilation of each job's new classes, which a built-in program needs once per worker; no profile confirmed that.
On a loaded machine, only as a guide: a vectorized loop took 0.032 to 0.034 ns of CPU time per element with and without the checks, and PageRank's median superstep
after the tenth, on one thread, was 53, 51 and 45 ms built in, and 77, 47 and 44 ms from the jar.
