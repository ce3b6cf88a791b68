# Sharing the workers between jobs

## Problem

At first the earliest unfinished job had the workers, even while it waited for more of them or for memory, so jobs that could run stayed queued on an idle cluster.
Backfill fixed that. But a job of one second still waited behind one of six hours, and nothing could suspend that one.

## How a job gives up its workers

| Option | Verdict |
|---|---|
| Drop its partitions, and resume from its last checkpoint | It rolls healthy partitions back, against promises 2 and 5 |
| Take a checkpoint at the next barrier, then drop them (*unload*) | Chosen wherever the job can run. It frees all memory, survives a restart, and works without a log |
| Leave the partitions and logs on their workers | Kept for a job that cannot checkpoint, since its lost partitions must be recomputed first, and for the seconds of another job's drain. Resuming is an ordinary epoch, as after a leader change |
| Write the survivors' state and logs to storage | It needs a format for half-finished supersteps and for logs. Not built |

An unloaded job has one shard without an owner, so the status still lists its partitions and their compute counts. The workers learn of it as of a reset, also in their next welcome.
Its next epoch is a move from storage and no recovery, so the promise checkers needed no exception.

A job below `--min-workers` takes no checkpoint, even with all its partitions: it would have to commit its running superstep, which promise 4's checker allows only for a drain.
A job that lacks only its output does take one.

## Who gets the workers

The replicated state says only which jobs are active on which workers. One job without a limit is *exclusive*, as before: joiners need no command, and logs of earlier releases apply unchanged.
`WorkerAllocator` finds one change at a time, from the ranked queue. Four special cases of the old scheduler became ranks: drains, the job that lent its workers to a drain, backfill, and failed jar copies.

| Question | Choice | Rejected |
|---|---|---|
| Who gets a joiner while several jobs run? | The leader, by rank | "All the rest" for the unlimited job: a limited job with a higher priority could not replace a lost worker |
| How does a job give up some of its workers? | It unloads, and resumes on the rest | A move off those workers saves the reload, but the urgent job would wait for preloads and a pre-copy, and a stale preload would deactivate its epoch on the worker |
| How does a job get a worker that another job has used? | With a new epoch | Keeping the epoch: that worker has seen a later one, and drops the frames of the move |
| May a small job pass one that waits for workers? | No | It would starve a job that needs particular workers, such as its survivors |
| When does a paused job with a high priority preempt again? | After a join, or a backoff | At once: "lacks memory" ends with any new epoch, so the resumed job's own first epoch would preempt it again |

A script may queue `generate`, `import` and `run` and rely on their order. So a job never passes one whose output overlaps its locations, or the reverse, and lends that one its priority.
The check reads storage, and used to have no result while it ran again every 10 s. That would have revoked a preemption, and cost a whole superstep, so a result now lasts until its successor.

A paused job lets others run only after 5 s, in which a worker can restart: among equal priorities, giving the workers away can cost a whole job's duration.

## Measurements

`scripts/benchmark-priority --iterations 300` at `42bbc681`, three runs on an idle 32-core AMD EPYC machine with 8 workers of 2 threads. The long job is a PageRank from 500M edges of text, with supersteps of 89 to 100 ms.
The short one runs 10 iterations on 1M edges with `--priority 1`. Every output equalled that of an undisturbed run.

| The short job is submitted | Samples | Queued, ms | Until its end, ms |
|---|---|---|---|
| To an idle, warm cluster | 6 | 6 to 21 | 326 to 410 |
| During the supersteps | 9 | 278 to 377 | 503 to 679 |
| The same, with `--max-workers 1` | 3 | 286 to 378 | 712 to 809 |
| During the import | 3 | 763 to 1,134 | 995 to 1,355 |

Without a priority it would wait for the rest of the long job, which took 42.9, 37.8 and 36.9 s alone. With five preemptions that job took 41.3, 42.2 and 38.8 s, but it ran second, on warmer JVMs.
Its own breakdown shows the cost better: 1.0 to 1.1 s paused, 1.2 to 1.6 s of further loads, and 1.3 to 1.6 s as moves, which include the slow first superstep after each load.

## Simulation

Every fifth seed queues its jobs behind one that any lost worker pauses. Every ninth has three or four jobs with priorities, limits, suspensions and holds. 2,400 of those had 2,083 unloads,
4,073 allocations to several jobs and 5,179 leader changes, and found no defect. Their four failures were the scenario's: limits that no job fits, and 45 resets of peer connections in a row.

A model tester found that a job which became exclusive without getting a worker kept its epoch, and so could never use an evicted worker of another job that rejoined later. The simulator missed it, since a failed move only costs time.

The wait for a full disk was written at the same time, and keeps its epoch, so the scheduler did not count it as blocked, and it held up the queue. `sharing/disk_wait_yields_workers` tests that.

The process test `drain_failover_reorders_queue` found another defect. A job that had only borrowed the workers for its drain counted as their lender when a third job needed them, and later took them back.
