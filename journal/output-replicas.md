# The output's replicas, and the end of a job

## Problem

The main job's output took 9.9 s on 64 two-core machines at `70285fe0`, in one run, and the machines were idle for 38% of it. The first guesses were the leader's new checks and the workers' sort. Both were wrong.

| Part | Seconds |
|---|---|
| The rows' shuffle | 1.2 |
| Sorting, formatting and writing; the first, the median and the last machine had sent 98% of their bytes after 6.0, 7.3 and 8.4 s of the phase | 7.3 |
| Stopping the workers | 1.08 |
| The publication with its checks | 0.28 |
| Deleting the job's files | 0.09 |

A machine writes about seven files of 40 MB, and the NameNode draws two more DataNodes for each. So few draws are uneven: the machines sent 429 to 942 MB, whatever their speed.
Their CPU time had a correlation of 0.62 with those bytes.

## Replicas

| Option | Verdict |
|---|---|
| Smaller blocks, for more draws | More NameNode requests and syncs, and a slow machine still gets a full share. Not built. |
| Fewer replicas | Weakens durability |
| Favored nodes without a list of the DataNodes | A few workers in a large HDFS cluster would store all three replicas. Not built. |
| Allocate each block, abandon it, and replace the replicas that are on workers | Needs no privilege, but two more requests per block and a second client. Not built. |
| Favored nodes, if the job's hosts have three quarters of the live DataNodes | Built in `b081c4cf`, and **reverted**. The report of live nodes needs the superuser, as on an HDFS that runs only for Lorvik. |

A file's further replicas go to the writers of the ranks a third and two thirds further on. Each host then stores and forwards in proportion to its rows, within one file per shard and replica.
The NameNode still refuses a favored node that would put all replicas in one rack, which a test checked.
A lost DataNode's output blocks then have their other replicas on about four machines, so fewer sources copy them.

Eight workers and eight DataNodes on one machine, 64 files, two jobs each, with equal block checksums:

| MB per DataNode | Least | Most | Most / mean |
|---|---|---|---|
| `70285fe0` | 5.2; 5.5 | 10.3; 11.4 | 1.33; 1.46 |
| With favored nodes | 7.2; 7.2 | 8.1; 8.1 | 1.04; 1.04 |

One machine cannot show the time. The projection for 64 machines was 1.5 to 2.5 s less, and **it was wrong**. The output took 10.4 s against 9.7 to 11.1 on one set of machines, and 11.3 and 18.8 s against 12.5 on another.
In the long run, half of the machines had finished after 9 s. The probable cause is that all of a writer's files go through the same two DataNodes, however slow. Hadoop's client also logged a warning for each block.

## The log's deletion

A worker deleted about 100 log files before it confirmed the job's end, and only the 16 open ones are freed in the background. The samples show the slowest machines waiting for their disks for that whole second.
The deletion now follows the confirmation. It is queued first on the log's executor, so the next job's log finds the space free. Stopping the workers then took 0.33 s in one run on 64 machines.

## The sort

A single column now moves with its ids, which saves the row numbers, three buffers and the gather. CPU ms for 14M clustered rows on two new workers, on a busy machine: 1,162, 1,162 and 1,920 before, and 1,108 and 992 after.
Formatting takes about 75 ns per row there, and the HDFS client about as much.

## The leader's requests

Counted from the client's log, on HDFS: about 25 serial requests from the submission to the committed claim, 22 and one round per 32 files for the publication, and 15 for the cleanup.
On the 64 machines the last two took 0.37 s together, and `LOADING` followed the submission after 55 ms. Each request is a check or a step that a bug required, so they stay.
