# Starting and stopping the processes of a local cluster

## Problem

Several clusters start at once on one machine, a cluster must restart after its ports were taken, and no process may outlive a temporary
cluster's command, even after SIGKILL.

## Ports

| Option | Outcome |
|---|---|
| Bind port 0, close it, and pass the number on | Rejected: the kernel gives ports of the same range to every outgoing connection and worker |
| A random 127.x.y.z address per cluster | Rejected: it avoids conflicts, but users and tools expect 127.0.0.1 |
| **Random ports below the ephemeral range, with a retry** | A conflict needs two launchers to choose the same one of 20,000 ports within a second; the loser sees the port taken and chooses again |

Workers bind port 0 themselves and report it. If a stopped coordinator's port is taken, all processes restart with new addresses. Raft's
configuration holds no addresses, so this also works with three members.

## Identity of a process

`ProcessHandle` counts a zombie as alive, and detached processes stay zombies in a container whose init does not reap. Its start time also
depends on the wall clock. So the launcher records pid, start ticks and boot id from `/proc`. The record lies outside the data directory,
which fault drills delete, and names the cluster's directory, so that stopping a copy does not kill the original.

`cluster stop` sends SIGKILL, coordinators first. Every process must survive a crash anyway, and SIGKILL also ends a stopped process.

## Removing a temporary cluster

| Option | Outcome |
|---|---|
| A shutdown hook | Used for SIGINT, SIGTERM and SIGHUP; it does not run on SIGKILL |
| Every process polls its parent's pid | Rejected: it misses a zombie parent, and nobody deletes the directory |
| **A shell that blocks on a pipe from the command** | The kernel closes the pipe at once, and the shell then runs the same clean-up code as a normal exit |

## Running from a copy of the jars

Maven rewrites jars during every build, which invalidates the AOT cache and can break a running cluster. `bin/lorvik` copies them after its
own build, and replaces the copy by unlinking, so running processes keep their open files.
