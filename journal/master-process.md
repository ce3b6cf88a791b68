# Where a jar's master runs

## Problem

The leader constructed a job's program in its own JVM, and ran `computeMaster` on its event thread. With three coordinators of release 0.1.0, a master that
slept left `job list` without an answer. One that called `System.exit` ended two leaders, and with them the quorum.

## Options

Only the last one was built.

| Option | Verdict |
|---|---|
| Another thread of the leader | It covers blocking, but not an exit, a full heap or threads that the program leaves behind |
| Rewrite the jar's calls of `System.exit` | Reflection and libraries avoid it, and it does nothing about the heap |
| Run the master on a worker | A network round trip per superstep, and each exit costs a worker, which a local cluster does not replace |
| A child JVM of the leader, one per job | Chosen. Killing a process always works, and frees everything |

Built-in programs stay in the leader's JVM. Every master is called from a background thread, so the protocol has one path, and the simulator runs it.
The result outlasts an epoch, so a worker's crash repeats no call.

An exit does not fail the job at once, because an operator, the kernel or a stopping service manager may have caused it. The call is repeated in a new process,
and the third exit fails the job. A record is limited to 256 KiB and a reason to 32,000 characters, since both enter the Raft log.

## Results

On real processes, a sleep, a blocking read, a loop, `System.exit`, `Runtime.halt`, a stack overflow, a full heap and a write to file descriptor 1 each failed
their job with the cause. A job whose constructor slept was cancelled. No coordinator exited.

A jar's job pays for one JVM start, and in each superstep for a pipe round trip and three thread switches. A built-in program pays for one thread switch.
Five alternating runs on a loaded machine varied far more between runs than between versions. The jar's supersteps were slower in four of them, and the built-in
program's showed no direction. A measurement on an idle machine is still missing. If the cost matters, the caller could write small requests itself.
