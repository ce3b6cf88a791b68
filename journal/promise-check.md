# The promise check

Each check was run by a checker who had not written the engine. The first one has since made the two storage and consensus fixes below.
The sections are in time order, and [the check of the final code](#the-check-of-the-final-code) is the last.

## What is claimed, and where it is checked

"Machines" stands for the recorded runs on separate machines in the last section.

| Claim | Source | A record refutes it by | Evidence |
|---|---|---|---|
| The five promises | faults.md, README | See promise-checks.md | `PromiseChecker`, on every history; the simulator |
| A job ends once faults stop; a pause resumes by itself | faults.md | Another final state, or none | `TERMINATION`; `PauseTest` |
| A repeated submission runs once | http-api.md | A second job id | Every recorded job is submitted again |
| Events have no gaps or repeats through a failover | http-api.md | A second read that differs | `STABLE_EVENTS` |
| No eviction without a fault; a failover rolls nothing back | faults.md | A `worker_lost` that follows no fault | `NO_FALSE_EVICTION`; machines; `LeaderFaultTest`. One seed refuted it before 8666835 |
| An exit is noticed at once, a pause or cut after 4 s | faults.md | The time from the fault to `worker_lost` | Machines; `FencingTest` for `rejected_frame_count` |
| A cut link evicts one worker after 21 s | faults.md | The same | Machines |
| A worker with its old disk is new; a nested recovery keeps its progress | faults.md | Other bytes; a reset without a loss | Machines; `FencingTest`; `WorkerCrashTest` |
| An empty or old coordinator does not vote for a stale one | faults.md | A lost job, event or superstep | Machines; `CoordinatorRestartTest`; `DamagedDiskTest` |
| A restarted cluster resumes from the last checkpoint; a machine can be replaced | faults.md, deployment.md | Another `checkpoint_superstep`; a hang | Machines; campaigns |
| Committed files survive a power loss | storage.md | An output that differs when read again | Machines, on HDFS only |
| Too few workers, too little memory or no storage pause a job with a reason | faults.md | Another state or reason | `PauseTest`; the simulator, also for the eviction without memory; machines for storage |
| A damaged log, checkpoint, graph or snapshot ends in a recovery or names the file | faults.md | Other bytes; a reason without the file | `DamagedFileTest`; `DamagedDiskTest` |
| A program that throws or is not deterministic fails; failed and cancelled jobs leave nothing | faults.md | Another reason; remaining files | `JobControlTest` |
| A loop in `computeVertex` can be cancelled, and one in `computeMaster` fails after 10 s | faults.md | A hang | `UserJarTest`; one scripted run |
| Five exits in a row fail a job, but a mass failure does not | faults.md | Another count; a failed job after a power loss | One scripted run; `MassFailureTest`; machines |
| Adding and draining recompute nothing | deployment.md | Another `compute_count` | Machines; `JobControlTest` |
| Jars, routing, delivery timing, standby copies and TLS change no output | programming.md, architecture.md | Other bytes | Machines; campaigns |
| A job's checkpoints and logs last until its end; resource use is flat | operations.md | A growing minimum | The soaks; machines |

Not checked: AWS itself, a power loss of the S3 server or of `file:` storage, HDFS with two NameNodes, and a disk that stays full for more than 16 s.
The recorded runs have at most 14 workers and 2 million vertices, so they say nothing about the README's figures for scale and stalls.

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

## Review of the changed fault tests

The verdicts are model-labelled, by a reviewer who wrote none of these changes. The first three originals were never committed, so each of
those verdicts compares the present test with the description above.

| Change | Verdict | Reason |
|---|---|---|
| Waiting for SIGSTOP | As strict | The fault is now certain to precede the next step. No assertion depends on the wait |
| Crash during an import | Stricter | It loses two workers, requires both losses in `LOADING`, and checks every promise. Only one of the two is running when it is killed |
| Damaged log on a current owner | As strict | It requires a log to damage, exactly two evictions, and a cause that names the file |
| Scarce memory divided by 0.85 (7470c2f) | As strict by itself | The planner had the same bytes as before its reserve |
| `WorkerNode` adds the reserve (905cfa0) | **Weaker, with 7470c2f; corrected** | The size was scaled twice, so the planner had 18% more than the scenario meant. The division in `Scenario` is removed |
| A restart after checkpoint damage (c9c272c) | Stricter | It adds a fault and two replayed seeds, and removes nothing. Seeds with that fault get other schedules, and the extra exit counts towards the five below |
| Import failures reworded (2dd12c6) | **Weaker in effect; kept** | The check is unchanged, but the new message matches its exception for five exits, so 5 traced seeds pass with a failed job. The engine's rule is intended, and the failure is visible. The check counts all injected exits, not those during that task, so it would miss a job that fails too early |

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

Local campaigns ran on a shared, overloaded 32-core machine, with the default heartbeat timeout.

| Commit | First seed | Jobs | With two or more faults | Workers lost (during a recovery) | Violations |
|---|---|---|---|---|---|
| Before 6b20380 | 1 | 112 | 102 | 283 (68) | 0 |
| 2f2096b | 1000 | 276 | 254 | 749 (165) | 0 |
| 23de593 | 2000 | 219 | 203 | 563 (103) | 0 |
| 5e4bc5b, after the last fixes | 3000 | 222 | 206 | 605 (110) | 0 |

The 63 real-process tests passed at b741c8d, the longest class in 61 s, and at 23de593 on 2 cores in 7 minutes.

Separate machines: 19 two-core virtual machines, with 14 workers and DataNodes, 3 coordinators, a NameNode and the client. Graphs had 2 million
vertices. Six minutes of 36 random faults (partitions, also one-way and between workers only; pauses; power losses) came first. Then two
workers and a coordinator were destroyed, the coordinator was replaced, all coordinators lost power, and every server lost power three times,
twice within seconds of a job's completion.

| Commit | Jobs | Workers lost | Result |
|---|---|---|---|
| 6b20380 | 50 | 35 | The first two violations above. The 49 completed outputs were whole when read again after the last power loss |
| Shortly before b741c8d, with both fixes | 48 | 46 | No violation. A further power loss, aimed at an import, ended in a completed job whose output was not compared |

Limits of this evidence:

- In the second run, the final read of the outputs was stopped by a time limit after 32 of the 48 jobs, all whole. It did not reach the two
  jobs that completed just before a power loss, so that evidence comes from the first run.
- The second run did not look at whether the replaced coordinator restarted, so the snapshot fix is not confirmed.
- These histories do not contain the faults, so false evictions are not checked there.
- The client reads each output three times between jobs, so many faults hit an idle or loading cluster: the runs had only 12 and 9
  recoveries. Longer jobs would test recovery better.

A third check, at 59b321d, used 14 workers, 3 coordinators and HDFS, with about 26 random faults and destroyed machines. A replaced coordinator
restarted after a power loss, which confirms the snapshot fix.

| Run | Jobs | Result |
|---|---|---|
| a | 28 | One job hung after a power loss, because formatting the NameNode had not synced its image; the manual now says to. With the image restored, it completed. All 27 outputs that were read again were whole. |
| b | 31 | No violation, with two power losses of the whole cluster just after a completion |

## The search for flaky tests

Up to three builds ran at once on 32 cores. The real-process and benchmark tests ran 6 times, the engine's 4 times and storage's 3 times.
Two tests failed, once each, both on a port that another process held:

- `DamagedDiskTest` could not bind. Maven had evaluated the fork number to nothing, so the engine's new parallel JVMs shared one port range.
- `ClusterLifecycleTest` reached a foreign server on its stopped coordinator's port. That was most likely a concurrent build's engine test,
  whose range overlapped then.

Each engine JVM and each test cluster now has its own range, and neither failure recurred. So few runs cannot exclude a rare failure.
Builds that run at once can still collide. These timing assumptions remain, and none failed:

- The consensus tests expect a leader to stay, with an election timeout of 500 ms.
- `DamagedDiskTest` copies the directory of a running member.
- `CrashRecoveryTest` and `BenchmarkCommandTest` poll and then kill, so the job must outlast the delay.

## The check of the state that outlives a superstep

A further checker, who wrote no engine code before it, covered the commits after 137baad. The machine was overloaded throughout.

### Claims, and what reaches them

Line coverage of 600 simulator seeds showed which paths no seed reached. The first six rows were reached in part or not at all.

| Claim | Reached by |
|---|---|
| A skipped row has its true mode, also after a move or a rollback | New: `ModeProgram`, whose values rarely change, and a graph of 400 vertices |
| Counted partials merge with single messages | New: `ModeProgram`. Rows above 65,536 entries only with the small thresholds below |
| wcc labels every component | New: graphs with five components. All earlier ones were connected, so no seed left the first search |
| sssp's delays change no distance | New: a graph of 8,000 vertices, and `campaign --model`. Both earlier workloads were below the 65,536 edges at which delays start |
| A part that is not bundled is awaited | New, between workers: the same graph |
| Spilling changes no output | Real processes only; see below |
| Differences decode after a restore, within a host and between hosts | Simulator |
| A monotone table drops only what the receiver would drop | Simulator |
| Routing changes no output | Simulator, `RoutingTest`; new in the campaign |
| A move, a preload or a read ahead recomputes nothing | Simulator; drains are new in the campaign |

Some paths need sizes that the simulator cannot afford: bundles of several frames, inboxes of several blocks, and a first checkpoint that does not wait for
a preload. One run therefore replaced the thresholds in a scratch copy: 128 values per part, 100 bytes per bundle frame, direct parts from 48 bytes (80 on a grid),
counted runs of 8, table slices of 24, smaller limits for tables and bitmaps, no small shares, and 2 pending supersteps.

No seed under coverage cancelled a superstep of a shard whose range then changed, or moved partitions for slowness. Cached HDFS files were only read, not tested:
sections have checksums, so a graph that is replaced at its location within the cache's 10 s should fail as damaged, and not give a wrong result.

### Findings

No run gave a wrong value.

| Finding | Fix |
|---|---|
| Seed 1035607: a frontier bitmap leaked when the scratch space for its merge could not be allocated | It is freed, and the seed is replayed in `SimulatorTest` |
| `NaiveModel` dropped monotone messages before it decided whether to halt, which would end wcc after its first component. The engine counts them as in flight | The model does too |
| Only 2 of 5,000 seeds notice a bundle that follows an abandoned delivery | A case in `RoutingTest` |
| Only 1 of 4,000 seeds notices an import history that is trusted one superstep early | `ImportHistoryTest` |

### Changed fault tests

These verdicts are model-labelled.

| Change | Verdict |
|---|---|
| The simulator draws the routing, has several hosts, and `ApiProgram` has a monotone channel | Stricter; no check changed |
| The simulator's workers report so many cores that no host counts as oversubscribed | As strict |
| The simulator still accepts an eviction for a storage outage during a lazy edge load | As strict as before, but weaker than the new claim, which only `PauseTest` checks |
| `MessageLogTest` has one example instead of a property | As strict: the property tested base segments, which no longer exist |
| `DamagedFilesTest` draws both kinds of import | As strict |
| The mutation `segment-c-is-logged-again` was added and removed | No seed reaches it; `CheckpointAfterDeliveryTest` covers the rule |

### Runs

| Commit | Run | Result |
|---|---|---|
| db7f2b9 and shortly after | Campaigns: 88 jobs on the default, hub and web graphs | No violation |
| 859a4ef, e833356 | Seeds from 100000 (12,000) and from 200000 (6,000) | All pass |
| e833356 | 40,000 seeds from 1000000 | The leak above |
| e833356 | 5,000 seeds from 2000000 with the small thresholds | All pass |
| e833356 | Campaigns from seeds 6000 to 10000 on the default, hub, rmat, grid and web graphs, with 1 to 3 threads: 92 jobs, 186 workers lost (29 during a recovery), 35 drains, 43 moves | No violation |
| e833356 | `lorvik-benchmark` on web, rmat, hub and grid with 300,000 vertices: five algorithms against its own checks; pagerank and cdlp also with a nested crash, planned and with a global rollback | All right |
| e833356 | wcc with 249 and 3,633 components, directed and undirected, against a union-find | Equal |
| e833356 | A program that depends on message order, with every worker spilling, two kills and a move | The bytes of a run with ample memory |
| ca6a82c, after the last fix | 30,000 seeds from 3000000, with 26,473 recoveries and 5,339 moves | All pass |
| ca6a82c, after the last fix | Campaigns from seeds 11000 to 13000 on the default, hub and grid graphs: 108 jobs, 282 workers lost (66 during a recovery), 33 drains, 58 moves | No violation |

The campaigns at the last two commits were stopped at a fixed time, so the job that each cluster was running has no verdict. The stored histories were checked again.

At e833356, eight of the ten older mutations failed 9 to 288 of 1,000 seeds. `log-space-is-reserved` and `old-manifest-is-rejected` failed none, as in
simulator.md. The new ones:

| Mutation | Failing seeds of 1,000 |
|---|---|
| `announced-parts-are-awaited` | 833 |
| `candidates-are-sent-again` | 9 |
| `rollback-clears-candidates` | 22 |
| `changed-imports-clear-modes` | 102 |
| `retired-state-matches-checkpoint` | 22 of 300, at d678dc8 |
| `abandoned-delivery-sends-no-bundle` | 0; see the findings |
| `import-history-needs-two-supersteps` | 0; see the findings |

A mutation that kept the differences through a rollback failed none of 300 seeds and was dropped: a checkpoint's superstep holds whole values anyway.

## After the last constants changed

Two planner constants and the HDFS block size changed after the check above. At 5666ba3, 20,000 new simulator seeds passed, and a campaign of 36 jobs,
31 of them with two or more faults, found no violation. The author of those changes ran both, so they are no independent check.

## The soak, and the check of overlapped recovery

A further checker, who wrote no engine code, covered 44aaaf1 to 5041b1f: early delivery, suspended supersteps, retained parts, preloads on any worker,
standby copies, output in two rounds, and events that run on the submitting thread.

### Design choices

- **Campaigns hide leaks**, because every process restarts within a few jobs. The soak never kills one coordinator and two workers.
- **Flatness compares minima.** Thread pools and the Raft log oscillate more than a slow leak grows: a coordinator had 42 to 63 threads. Only a leak raises
  the minimum. The tolerances were fixed before the first run, and a slower leak passes; see the findings.
- **A histogram's total is not the live heap.** The serial collector leaves dead space uncompacted, which was 2.2 and 2.9 MB in two coordinators. The
  sampler now subtracts it. The three soaks below ran before that change.
- **Stretched supersteps make faults hit idle workers.** The simulator cannot interrupt running work either, since its work takes one instant. So campaigns
  now also run unstretched on larger graphs.
- **A coordinator's state holds absolute locations**, so a copied directory would point at the original. The fixture's locations start with `/proc/self/cwd`.
  Rewriting them would test other bytes than the stored ones, and a fixed directory would collide between builds. The fixture has a program of its own,
  with exact arithmetic, so that tuning an algorithm does not invalidate it.

### New claims, and what reaches them

| Claim | Reached by |
|---|---|
| A suspended superstep is never undone; retained parts are not sent twice; a load outlasts an epoch | Simulator, by line coverage and mutations; unstretched runs |
| Delivery timing and standby copies change no output | Simulator; drawn in campaigns from d8c71ef |
| A preload and its warm-up run no program code and recompute nothing | Simulator; `compute_count` after drains and joins |
| A user's jar recovers exactly, and is unloaded | Every sixth recorded job is the order-dependent `ApiProgram`, from an uploaded jar |
| TLS changes nothing | One campaign, and two runs on separate machines |
| String ids survive crashes during an import | No seed. One scripted run: 18 jobs with two kills each while loading, in three output formats, had the bytes of the runs without faults |
| Resource use is flat | The soaks |
| Later versions open today's files | `StoredFormatsTest`. It failed when the monotone checkpoint changed without a new version, and with four damaged checkpoint bytes |

No seed under coverage reached a failure inside a resumed superstep, or the lock contention of `ExportPipeline`, which needs two threads.

### Findings

No run gave a wrong value.

| Finding | State |
|---|---|
| A storage outage during the write of a high-water mark leaves a 28-byte uncommitted file: 2 of 24 outages. It was below the tolerance, and showed only in the printed minima | Fixed later; see `library-contracts.md` |
| Seed 4027582 at bee7623, 1 of 100,000, which another author ran: an import failed at its third power loss | Fixed in a5f77bf, with a case in `MassFailureTest` |
| The mutation `retired-state-matches-checkpoint` failed 22 of 300 seeds before, and 0 of 4,000 at e7b6a02 | No seed reaches that branch any more; `ShardSetTest` now covers it |
| `suspended-shard-holds-the-barrier` and `suspended-shard-replays-its-log` fail only 2 and 1 of 4,000 seeds | The 1,000 seeds of the test suite may miss a regression |

### Changed fault tests

These verdicts are model-labelled.

| Change | Verdict |
|---|---|
| `FencingTest` turns early delivery off for PageRank (cfc3a4e) | As strict: the same steps and assertions. Stale early frames pass the same gate, but only the simulator and campaigns can send them |
| `PauseTest` has a log budget of 32 KiB instead of 64 | As strict: sssp's smaller log no longer spent the budget, which is the test's precondition |
| The simulator draws `STANDBY` and the delivery timing | Stricter; no check changed |

### Local runs

These ran on 2 to 6 cores of a shared machine. None had a violation.

| Commit | Run | Jobs or seeds | Faults, drains included | Workers lost (during a recovery) | Moves |
|---|---|---|---|---|---|
| 44aaaf1 | Soak, 60 minutes | 1,117 | 179 | 70 (4) | 34 |
| e7b6a02 | Soak, 36 minutes, 2 threads | 482 | 269 | 95 (6) | 46 |
| 802a497 | Campaign, 600,000 vertices, unstretched, TLS, 2 threads | 32 | 100 | 67 (20) | 23 |
| 42dafb6 | Campaign, hub, 400,000 vertices, 3 threads | 18 | | 38 (2) | 11 |
| Shortly before d8c71ef | Campaign, rmat, 400,000 vertices, 2 threads | 22 | 66 | 36 (8) | 10 |
| cffd4c8 to f2b3979 | Seeds from 3000000 | 20,000 | | | |
| 42dafb6, e7b6a02 | Seeds with small thresholds | 6,000 | | | |
| f2b3979 | The same, with more faults, slow work, and a suspension after every resumed partition | 4,000 | | | |

The minimum of each third of the 60-minute soak:

| Resource | Coordinator | Worker `w0` |
|---|---|---|
| Threads | 40, 42, 42 | 17, 21, 18 |
| File descriptors | 85, 89, 89 | 66, 68, 70 |
| Heap after a collection, MB | 11.5, 18.9, 19.7 | 8.4, 8.5, 8.5 |
| Anonymous resident memory, MB | 184, 284, 288 | 79, 94, 100 |
| Data directory, MB | 0.3, 2.0, 2.2 | 0, 0, 0 |

In the second soak, the workers' descriptors stayed at 70.

### Separate machines

Each run had 10 virtual machines: 6 workers with DataNodes, 3 coordinators, and one for the NameNode and the client. Seeded process faults were kills,
pauses, drains, empty data directories and a coordinator's old one. Network partitions, also one-way, and power losses followed a fixed schedule.
No run had a violation, and no process exited by itself in the last two.

| Commit | Configuration | Minutes of faults | Jobs | Process faults, partitions, power losses | Workers lost (during a recovery) | Moves | Outputs read again |
|---|---|---|---|---|---|---|---|
| 4028fd4 | TLS, 1 core, 200,000 vertices | 9 | 90 | 37, 4, 2 | 15 (0) | 10 | 0 |
| cfc3a4e | The same | 60 | 513 | 271, 4, 4 | 123 (9) | 69 | 457 |
| 5041b1f | No TLS, 2 cores, 900,000 vertices, unstretched | 14 | 76 | 126, 5, 4 | 69 (5) | 33 | 76 |

- Two power losses of the last run hit every worker, DataNode and coordinator at once. The NameNode never failed.
- In the 60-minute run, all 14 series of the spared coordinator and worker were flat, and the cluster's storage kept returning to 5 files.
- A script matched evictions to the logged faults, and the remainder were matched to the schedule. Each had a cause.
- Paused workers were evicted after 3.5 to 4.2 s, and killed ones within 0.5 s. Four evictions took 6 to 18 s. In the longest, two coordinators were
  down; the other three were not traced.
- **The 21 s until a cut link evicts a worker are not confirmed.** A job that was loading when the link was cut waited 24 s without an eviction, and then
  another fault killed that worker. The cut also separated a DataNode, which may have delayed the load.

### The manual's examples

From a fresh clone, at commits up to c1013ab, these worked: the README, the archive, the commands of command-line.md, operations.md and http-api.md, every Java
example, `examples/clustering`, HDFS from the Maven jars, and the benchmark and output checks on small graphs. Not run: systemd, Prometheus, DuckDB, Zsh and the peers.

### After the last fixes

At `93d4bcb`, 100,000 new seeds (from 5,000,000) and a campaign of 52 jobs (seed 5001) passed. An author of the code ran them, so they are not an independent check.

## The check of the final code

A further checker, who wrote no engine code, covered 1dac599 to 8666835. The code was frozen at 6db640a. A fix to `RecoveryPlanner` then
made 262f9cd, so every run but that on S3 was repeated. That found one failing seed, whose one-line fix is 8666835. The last commit had shorter runs, and no one-hour soak.

### Method

| Cluster | Virtual machines | Storage | Jobs |
|---|---|---|---|
| A | 3 coordinators and 12 workers with DataNodes, of 1 core; a NameNode; a client | HDFS | TLS, 150,000 vertices, stretched to 1.5 s |
| B | 5 coordinators of 1 core and 5 workers of 2; a client with SeaweedFS | S3 | No TLS, 900,000 vertices, unstretched |

- **Process faults** follow a seeded schedule: kills and pauses (also of the current leader), empty and old data directories, drains followed by a new join,
  clocks that are 5 s to 2 hours wrong, and full disks. After three in ten, another follows within 4 s.
- **Machine faults** follow a fixed schedule: partitions (also one-way, between two workers only, and from storage), packet loss, power losses
  of one machine or of most workers or coordinators, a NameNode that hangs or loses power, an S3 server that hangs or is slow, and destroyed and replaced machines.
- One coordinator and one worker of each cluster are never killed during the hour, and `monitor` samples them. Afterwards every machine but the client's loses
  power within a second or two of a completion, and every output is read again.
- Each machine logs its faults, and the intervals in which a peer's datagrams do not arrive. A script matches each `worker_lost` to those logs.

### Findings

No run gave a wrong value or lost an output.

| Finding | State |
|---|---|
| Five coordinators with 200 ms per S3 request elected no leader after a restart. A flood of warnings at the first start pointed to it | Fixed; see consensus.md. A leader then appeared after 13 s, and a failover took 2.2 s (34eddc7, once each) |
| Seed 8015302: a healthy worker is evicted. After four leader changes in 115 ms, its registration reaches the new leader on a connection that it has left. `Membership.attachConnection` then drops the extra timeout that a new leader grants, and the worker stays with the deposed leader | Fixed in 8666835, and replayed in `SimulatorTest`. It failed at 6db640a too, and cost one needless recovery. The deposed leader must answer for 4 s. The simulator allows 6 s; by reasoning, Ratis steps down after 1 s |
| A NameNode saved an image at its restart without syncing it. A second power loss two minutes later left that file empty, and the NameNode did not start | Hadoop's behaviour; storage.md has the repair. After it, the waiting job completed and all 635 outputs were whole |
| A storage server that hangs pauses a job only after 31 s (HDFS) or 91 s (S3); once each, at 34eddc7 | Added to faults.md |
| A coordinator exits when a write to its full disk fails: 5 exits in 17 such faults at 6db640a. No other process of Lorvik exited by itself | Added to faults.md |
| SIGTERM left a campaign's processes running in 5 of 5 trials, because the shutdown hook met its own JVM's file lock | Fixed in cedb680: 0 of 5. No test covers it |
| **The soak at 6db640a exited with 1**: the minimum thread count of `w0` was 24, 19 and 25 | No leak: the maximum was 29 in every third, and only two adjacent samples were 19. In the next soak, the threads that came and went belonged to pools with an idle timeout. The check is unchanged |

### Detection times

These are from 6db640a, and the clocks differ by up to 0.2 s.

| Fault | Time to `worker_lost` |
|---|---|
| A kill | A median of 0.1 s on A and less on B; up to 33 s when other faults overlapped |
| A pause | 3.3 to 4.2 s, in 33 evictions |
| A cut link during supersteps, with no other fault | 21.7 s, and 21.2 s one-way; 21.6 s at 1dac599 |
| A cut link among other faults | 22 to 46 s, in 7 evictions |

The 21 s start with the first lost frame, and a loading job sends none. On A, where a cut also separates two DataNodes and so slows the load,
two cuts of 45 s evicted nobody. At 262f9cd, a third one, among other faults, stalled a running job for 30 s until it healed.

### Changed checks and fault tests

Asking whether each check can fail found two that were too weak:

- `NO_FALSE_EVICTION` accepted any fault of that worker, also a later one. The harness kills every drained worker in the end, so a drain that caused an
  eviction passed. The fault must now come first.
- A partition that was lost once could go backwards at any time. The first correction allowed one decrease per loss. It passed on the recorded histories, but was wrong
  and failed five fault tests: a redo's progress is not replicated, so it vanishes with a failover. Now each loss allows decreases until its recovery completes.
  Another author reviewed that rule.

These verdicts on other authors' changes are model-labelled.

| Change | Verdict |
|---|---|
| `MassFailureTest`, `PeerFaultsTest`, `CheckpointFileTest`, `Scenario` and `FaultInjector` use shared helpers and new names | As strict: the same values, draws and assertions |
| `SimulatorTest`, `SuspendedSuperstepTest`, `DamagedDiskTest`, `ReplicatedLogTest` and the storage tests have new cases | Stricter |
| The test of commits without storage also starts without writes, and counts only failed reads | Stricter |

### Runs

| Commit | Run | Jobs | Process faults | Workers lost (during a recovery) | Moves | Result |
|---|---|---|---|---|---|---|
| 1dac599, 34eddc7 | Rehearsals on A and B, with a process fault every 6 to 12 s | 296 | | | | The election above |
| 6db640a | A, 63 minutes and the power losses | 635 | 232 | 152 (7) | 78 | No violation; the NameNode above |
| 6db640a | B, 62 minutes and the power losses | 530 | 329 | 163 (10) | 78 | No violation |
| 6db640a | `soak --minutes 60`, 8 cores | 1,429 | 179 | 62 (1) | 50 | Every history passes; the thread count above |
| 6db640a | `campaign --runs 230 --seed 7001`, 8 cores | 251 | 857 | 647 (131) | 133 | No violation |
| 6db640a | 100,000 seeds from 7000000, with 89,858 recoveries | | | | 18,982 | All pass |
| 262f9cd | 100,000 seeds from 8000000, with 89,932 recoveries | | | | 18,898 | 99,999 pass; the seed above |
| 262f9cd | `campaign --runs 230 --seed 9001`, 8 cores | 246 | 870 | 634 (135) | 136 | No violation |
| 262f9cd | A, 60 minutes, without the final power loss | 526 | 272 | 147 (24) | 82 | No violation; all 14 series flat |
| 262f9cd | `soak --minutes 60 --seed 20001`, 8 cores | 1,422 | 181 | 62 (4) | 48 | No violation; all 35 series flat |
| 8666835 | 100,000 seeds each from 8000000 and 9000000, with 178,354 recoveries | | | | 37,901 | All pass |
| 8666835 | `campaign --runs 210 --seed 10001`, 8 cores | 230 | 773 | 537 (111) | 123 | No violation |
| 8666835 | A, 25 minutes with more leader faults, and the power loss | 185 | 188 | 87 (6) | 31 | No violation; resources not sampled |

Every eviction on separate machines had a fault. On A at 6db640a, 19 were matched to the schedules instead of the logs, because two machines vanished unplanned with their logs,
or because the eviction came late.

Jobs with at least one recovery, by configuration:

| Run | All | From a jar | Grid routing | With a move | Standby | Text input |
|---|---|---|---|---|---|---|
| A (TLS), 6db640a | 67 | 13 | 28 | 19 | 21 | 18 |
| B, 6db640a | 68 | 14 | 27 | 13 | 21 | 13 |
| A (TLS), 262f9cd | 74 | 14 | 28 | 27 | 16 | 21 |
| A (TLS), 8666835 | 44 | 8 | 20 | 12 | 14 | 14 |

The minimum of each third:

| Process | Threads | File descriptors | Heap, MB | Anonymous resident memory, MB | Data directory, MB |
|---|---|---|---|---|---|
| Coordinator of A, 6db640a | 41, 44, 45 | 133, 136, 134 | 21.9, 28.3, 27.6 | 241, 339, 352 | 0.5, 2.9, 2.9 |
| Worker of A, 6db640a | 23, 25, 25 | 135, 140, 134 | 18.1, 18.2, 18.2 | 257, 277, 276 | 0, 0, 0 |
| Coordinator of B, 6db640a | 43, 46, 47 | 131, 138, 137 | 21.8, 26.0, 27.3 | 221, 314, 320 | 0.5, 2.1, 2.8 |
| Worker of B, 6db640a | 24, 24, 24 | 124, 119, 119 | 19.0, 18.6, 18.6 | 273, 290, 300 | 0, 0, 0 |
| Coordinator of A, 262f9cd | 41, 45, 45 | 135, 135, 136 | 21.7, 27.2, 27.3 | 240, 314, 319 | 0.3, 2.6, 2.9 |
| Worker of A, 262f9cd | 23, 27, 26 | 131, 131, 130 | 18.1, 18.1, 18.2 | 228, 270, 278 | 0, 0, 0 |

Durable storage kept returning to 8 files on A and 12 on B, of 0.2 MB, and no uncommitted or staged file remained. Resident memory still rose by up to
13 MB between the last thirds, so an hour cannot exclude a leak of that rate.

## The faults of release 0.1.0, repeated on real processes

The promises are the five of `docs/faults.md`. The documents also promise that a stale process's writes are fenced or harmless, that an output has one owner,
that an input is one version, that a repeated submission runs once, and that a paused job shows a reason and resumes. The campaign checks the five; it never reuses a
location or changes an input. So each reported fault was repeated on clusters from `bin/lorvik`, on one loaded machine, with SeaweedFS and an HDFS of three DataNodes.
The code was 417ea23 unless stated. Release 0.1.0 was the control. Three figures are for files, S3 and HDFS.

| Drill | Wrong in 0.1.0 | Wrong now |
|---|---|---|
| Two clusters write one output | 4, 4, 1 of 4 | 0 of 12 each; exactly one job completed |
| The leader is paused while it claims, awaits or publishes an output, and resumed in or after the location's next job | 2 of 12, 4 of 8, 3 of 8 | 0 of 37, 22, 22 that were paused before `_SUCCESS` |
| Two workers are paused during output, and resumed nine jobs later | 2, 3, 2 of 3 | 0 of 6 each; but see below for S3 |
| An output inside the input or a stored graph | Accepted | Refused on each backend |
| Text, Parquet, gzip and zstd are overwritten or renamed over during the import, on each backend | 11 of 16 mixed both versions; 3 reported corruption | 0 of 16; each failed with the file's name |
| Eight uploads of another program in and beside outputs | 2 aborted | 0 |
| An adopter lacks memory (4 workers of 32M) | 6 of 6 recomputed all 64 partitions | 0 of 6; and 0 of 6 with a revocation, at e904679 |
| A damaged checkpoint | Restart from the input | Restart from the previous checkpoint, with equal bytes |
| Eight workers and 64 busy loops on 2 cores | 10 evictions; `LOADING` after 140 s | No eviction; completed |
| A proxy discards a worker's frames | `RUNNING` after 70 s | Completed with equal bytes; an eviction only if new connections fail too |
| Erasure-coded input; both HA NameNodes down | `PAUSED`; `LOADING` after 60 s | Equal bytes; `PAUSED` with the cause |
| A reused submission key; a job behind a paused one; a blocking `computeMaster` | The first job; `QUEUED`; no leader | 409; completed; only that job fails |
| Every worker of a temporary cluster is killed | `PAUSED` | Exit code 1 with the cause, at e904679 |

Without a control, these also behaved as documented: 52 reported input files and 45 variations, a 0.1.0 worker, a bucket in another region (a mock),
ids of 400 KB, and Parquet row groups of 128 MB. A program that catches the memory limit's exception failed, but it failed in 0.1.0 too, so that drill proves nothing.

The coordinator's resident memory is inconclusive. From 18,000 to 72,000 supersteps it grew from 452 to 503 MiB at e904679, and from 389 to 488 MiB in 0.1.0.

| Campaign, with `--min-job-ms 0` | Jobs | Faults | Violations |
|---|---|---|---|
| 417ea23, seed 2101, 600,000 vertices | 30 | 118 | 0 |
| e904679, seed 2201, 200,000 vertices | 10 | 26 | 0 |

### Findings

- An output inside a running job's output was accepted on each backend. It is now refused.
- `graph delete` aborted another program's S3 upload in the graph's directory. It no longer does, except below `layouts`.
- A client could not tell a revocation from a needless reset. Accepting every reset of a recovering partition would have weakened the check, so the job now reports a reason, which the check requires.
- The simulator's pause check passed vacuously if no job was active. It now requires an active job.
- Open: on S3, a resumed worker's staged object was briefly visible in the completed output in 3 of 6 attempts. The worker deletes it, so a crash at that moment would leave it.

### Wrong guesses

The first input drill replaced the file after one task had completed, and 0.1.0 passed it. A trigger on the worker's `rchar` made the control fail: at 25% of the
input's bytes for text, but only at 90% for Parquet.
