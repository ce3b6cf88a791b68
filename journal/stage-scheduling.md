# Scheduling a stage's tasks on unequal machines

## Problem

On 64 two-core machines, the 17 stages of a hashed crawl with 8.8B edges took 177 s on a noisy day and 118 s on a quiet one. The machines' counters of the second run, at `70285fe0`, show what they did.
They were 85 to 100% busy until the first threads found no task, so waits for the network were small. The idle time was in the tails.

| Seconds | Stage | Mean busy time per core | Longest task | Mean task |
|---|---|---|---|---|
| read input | 26.1 | 17.0 | 17.0 | 8.1 |
| The nine stages from "sample neighbors" to "order sources" | 29.2 | 19.8 | | |
| route rows | 10.1 | 6.1 | 6.5 | 3.0 |
| build chunks | 19.7 | 13.4 | 14.6 | 7.2 |
| Three stages that number the vertices | 10.0 | 6.8 | | |
| write adjacency | 11.1 | 7.1 | 7.2 | 3.5 |
| build rows | 11.5 | 8.0 | 11.5 | 4.0 |
| All planning steps | 6.0 | | | |

Every stage had two tasks per thread. A thread took its second task whenever it had completed the first, so the slowest machines started the last tasks.
A machine's busy times in consecutive stages had a correlation of only 0.2 to 0.6, so its speed must be estimated from few, recent tasks.

## Design

**All of this was reverted**, after [the comparison below](#side-by-side). The branch's last commit is `ac72e596`.

- `TaskDurations` gives each worker a slowdown: the geometric mean of its tasks in this stage, with the earlier stages as one more sample. It is not replicated, and changes no result.
- `StageForecast` predicts the earliest time at which all waiting tasks can be complete. A worker gets no task that it would complete a tenth later. The prediction for an overdue attempt grows with its age, so no task waits for a blocked worker, and the fastest worker of an idle cluster always gets one.
- The same forecast replaces the rule for stealing, and sends the planning steps and second attempts to the fastest workers.
- A reader of several partitions fills its windows in up to 16 parts in the background. It used to wait for all of them, and so for the slowest holder, before it decoded a record.
- The tasks of "build chunks" follow the hosts' speeds, as the first placement does. In the run above, an even division gave only 22% of the partitions to the worker that loaded them, so most local copies were not used.

## Each change

**These are projections.** A model ran the policies on 64 machines whose speeds vary by 12%, with slow periods of 4 to 25 s, and with the work of the table above. Each figure is the mean of ten seeds.
It overestimates the old policy by 8%, and has no network apart from a fixed time for a stolen task's input.

| Policy | Seconds of all stages |
|---|---|
| Before | 127 |
| Only four waves | 119 |
| Only the forecast, with the earlier stages as two samples | 117 |
| Both | 111 |
| Also the earlier stages as one sample | 110 |
| Also a transfer rate of 80 MB/s instead of 32. It is now 64, since busy machines sent up to 165 on average. | 108 |
| Before, and the last but one, with twice as many slow machines and slower periods | 137; 120 |
| The work, if it could be divided freely | 80 |

Four waves were [removed again](#on-64-machines).

## On one host

Four one-thread workers on one core each, with HDFS and no AOT cache, imported 80M hashed edges on a busy machine. Five busy processes shared the first worker's core. All outputs were equal.

| Seconds of all stages, in alternating runs | First | Second |
|---|---|---|
| Before | 44.9 | 47.1 |
| The forecast | 43.2 | 35.3 |
| Also reads in the background | 34.8 | 42.6 |

So the background reads' gain is within the noise there. Without a slow worker and with `file:` storage, a job on 50M hashed edges took 17.1, 18.9 and 16.2 s before, and 17.2, 16.9 and 18.3 s after.

## On 64 machines

One run of `ff5e47c4`, which had the first forecast, the background reads, and four waves from "sample neighbors" on, except in the label stages. It was on other, noisier hosts than the run above.

| | Before | `ff5e47c4` |
|---|---|---|
| read input, s | 27.7 | 23.8 |
| "sample neighbors" to "order sources", s | 30.7 | 36.4 |
| "route rows" to "build rows", s | 64.5 | 63.6 |
| Their idle core-seconds per machine | 47 | 34 |
| Their busy core-seconds | 82 | 94 |
| To superstep 0, s | 134 | 131 |

**No gain in wall time was shown.** The tails shrank, but twice the tasks cost more in the network's and the file server's threads, and the label stages waited for machines with up to 80% of their time stolen.
The hosts may explain a third of the added CPU time, since the label stages were also 6% busier. "read input" took 13% less CPU time, which explains its gain. Four waves were reverted, and are worth timing alternately on one set of machines.
The later changes, which are the weight of earlier stages, the transfer rate and the hosts' speeds, have not been timed.

## Not built

| Option | Why not |
|---|---|
| Four waves in the stages of the labels; six waves elsewhere | 110 and 111 s instead of 111, with an estimated 0.35 s per stage for twice the tasks. |
| Second attempts at 1.5 times the median | 111 s instead of 111, with 29 attempts instead of 5 |
| More tasks than cores, or a lower priority for tasks than for serving | We expected readers to wait for slow holders, but the machines were busy until the tails. |
| Fewer requests | Opening runs takes 0.9 of a machine's 160 core-seconds, and opening their files 0.4. |
| Fetch the next stage's input in a stage's tail | "build chunks" could use the 4 s of "route rows", but a reader is not known until its task starts. |

## What remains

- "read input" keeps the longest tail, 22 s for 15 s of work in the model. A compressed file is one task, and the input had two files per thread. "sample neighbors" and "route rows" read its runs on the same machines.
- A holder with most of its time stolen delays every reader, whether or not it runs tasks.
- The label stages take 18 s for 12, since their tasks are too short to divide further.
- The first placement uses later speeds than "build chunks", and its ranges are consecutive, so their differences add up along the workers.
- Planning is serial: 1.7 s after "read input", and 0.1 to 0.6 s after each other stage.

## Side by side

One run each on one set of 64 machines, with 8% stolen and equal outputs:

| Build | Import, s | Idle |
|---|---|---|
| Without this entry's changes | 139.9 | 37% |
| With the forecast | 141.7 | 38% |
| Also with the background reads | 139.1 | 35% |

**Neither shows a gain there**, so the model overestimated them. With the forecast, "route rows" took 8.7, 14.0 and 17.1 s on those machines, against 7.1 without it.
Its late second attempts and its additional bytes suggest that it took tasks from slow holders, which then served their input more slowly than they would have run them. That was not examined further.

The forecast did help where one local worker was stopped for 90% of the time: 35 s instead of 60, in one run each. That does not pay for 300 lines and a longer stage on the main job.
