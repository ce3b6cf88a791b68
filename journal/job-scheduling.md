# Running other jobs while one is paused

## Problem

The first unfinished job had the workers, even while it waited for more of them or for memory. Jobs that could run stayed queued on an idle cluster.

## Options

| Option | Verdict |
|---|---|
| Drop the paused job's partitions, and resume from its checkpoint | It rolls healthy partitions back, against promises 2 and 5 |
| Take a checkpoint, then drop them | The lost partitions must be recomputed first, which is what the job cannot do |
| Write the survivors' state and logs to storage | It frees the memory, but needs a format for half-finished supersteps and for logs. Not built |
| Leave the partitions and logs on their workers | Chosen. Resuming is an ordinary epoch, as after a leader change. Other jobs get only the remaining memory |

The only new replicated state is the id of the active job. Jobs now end out of order, so the messages that end every job up to a number list the exceptions.

The paused job does not preempt the running one when its workers return: a job without a log would restart from its input, and running import tasks
would keep their memory. Giving the workers away can therefore cost a whole job's duration, so it happens only after 5 s, in which a worker can restart.

A script may queue `generate`, `import` and `run` and rely on their order. So a job never overtakes one whose output overlaps its locations, or the reverse.

A suspension can add a checkpoint and a release of the partitions before the same activation. A priority only changes the order of the unfinished jobs.

## Simulation

Every fifth seed now queues its jobs behind one that any lost worker pauses. 6,000 seeds had 189 activations. Two rules failed none of 500 seeds when they were removed,
and have scripted tests: the leader ends the epoch of a job that lost only an idle worker, and a cancelled paused job does not close the running job's epoch.
