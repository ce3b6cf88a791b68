# The promise check

The checker's author did not write the engine. It has since made the two storage and consensus fixes below.

## What is claimed, and where it is checked

| Claim | Source | Evidence |
|---|---|---|
| The five promises | Design | `PromiseChecker`, on every history |
| A job ends once faults stop; a pause resumes by itself | Design | `TERMINATION`; `PauseTest` |
| A repeated submission runs once | HTTP API | Every recorded job is submitted again; `LeaderFaultTest` |
| Events have no gaps or repeats through a failover | Command line | `STABLE_EVENTS` |
| No eviction without a fault; a failover rolls nothing back | Design | `NO_FALSE_EVICTION`, with promise 2 |
| An empty or old coordinator does not vote for a stale one | Design | `CoordinatorRestartTest` |
| Damage ends in a recovery or names the file | Design | `DamagedFileTest` |
| Failed and cancelled jobs leave nothing | Design | `JobControlTest` |
| Adding and draining recompute nothing | Design | `JobControlTest` |
| Committed files survive a power loss | Storage | Separate machines only |

Not checked here: 5 coordinators, S3, TLS, full disks, the 5 s bound on detection, and `file:` storage under a real power loss.

## Design choices

- **The reference is the engine's own failure-free run**, as promise 1 says. Besides the bytes, the checker compares each superstep's
  active vertex count. Jobs have about 30 supersteps, so that convergence hides less.
- **Promise 2 can be kept vacuously** by declaring healthy workers lost, so every eviction must match a recorded fault.
- **Promise 3 is mostly invisible to a client.** `FencingTest` therefore makes an evicted worker send: it wakes while the coordinator is
  stopped, so nothing can fence it first, and the test waits until its peers' `rejected_frame_count` grows.
- **Hitting a phase.** Polling and then killing is a race on a loaded machine. The tests wrap the built-in programs in one that blocks on a
  file. For checkpoints and output they let one worker report, stop it, and wait for the others' files.

Three of the first tests were wrong, and were replaced with the same or stricter assertions:

- Two assumed that SIGSTOP has acted when `kill` returns. Under load, the "stopped" leader still answered. The harness now waits for it.
- The import test resumed one worker at a time for an instant, and once missed the whole import. It now keeps one worker stopped, which
  holds the import, and destroys two.
- The damaged-log test reused a worker id that was in quarantine, and so had no log. It now picks a current owner.

## Violations found

| Found by | Violation | Fix |
|---|---|---|
| Separate machines | A coordinator that had caught up by snapshot never started again after a power loss: Ratis does not sync a received snapshot, and the file was empty | Sync it before Ratis renames it |
| Separate machines | After a power loss everywhere, the cluster hung. The NameNode stayed in safe mode with 5,517 of 5,613 blocks. The 96 missing blocks match the partition count, and the job was loading, so they were most likely an import's unsynced temporary files | Sync every file on HDFS. The cost to imports is not measured |
| The same run's DataNode logs | Replicas with empty checksum files, probably copies made after a machine was destroyed | `dfs.datanode.synconclose` |
| `PauseTest` | A job failed, instead of pausing, when the planner filled a small worker to its limit | A reserve in the planner, and a new placement after a failed allocation |
| `DamagedFileTest` | A graph without its manifest was parsed as text, and the error blamed another file | The error names the manifest |

No run gave a wrong value. SIGKILL keeps the page cache, so no local test can find the first three, or show that they stay fixed.

## Runs

