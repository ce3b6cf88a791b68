# The path of a recovery

## Problem

On one machine a stall is far below the 1 s floor. On 30 two-core virtual machines with 133M edges each, ten crashes stalled PageRank for 2.1 to
3.5 s at 1.3 s per superstep (59b321d). Faster supersteps then made the target of two supersteps harder.

## Breakdown and roofline

Traces of the adopters at 16546e2, for a crash 12 supersteps after a checkpoint. The roofline assumes the network's 210 MB/s, idle cores and 29 equal
adopters; the machines had 15 to 30% steal time.

| Part | Measured, ms | Roofline, ms | Cause of the gap |
|---|---|---|---|
| Detection, plan and commit | Not traced; 30 to 90 on one machine | 10 | |
| Wait for the running delivery or compute | 0 to 900 | 0 | The load shared the compute lane |
| Reload of 16 MB, typical adopter | 420 to 700 | 80 | Six reads per partition |
| The same, slowest adopter | 930 to 1,550 | 80 | Two or three reads of 500 to 1,200 ms, at a median of 28 |
| Inbox and subscriptions | 50 | 10 | |
| Replay of 12 supersteps | 900 to 1,100 | 200 | Cache misses in the selection; it starts after the slowest reload |
| Redo | 300, mostly overlapped with the replay | 100 | |

## Options

None was timed alone on those machines, where two crashes differ by more than most single gains. `docs/benchmarks.md` has the total.

| Option | Outcome |
|---|---|
| Survivors deliver later supersteps while their adopted shards wait for input | Kept |
| Drop queued frames, and stop building parts, when the epoch ends | Kept. A bundle must not follow skipped parts, or a receiver would compute on partial input. |
| Read adopted partitions on another lane at once | Kept. It removes the second row. |
| Select one partition's slots for all frames together | Kept; see `message-log.md` |
| Keep the interrupted superstep's transfers across the epoch | Not built. It saves up to half a superstep, but a sender cannot know what a dead relay had forwarded. |
| Hold the next full exchange back until the redo ends | Not built. It delays the redo's small frames, but must be sent either way. |
| Keep a standby copy of the topology on the likely adopters | Not built. It repeats the first load, 14 s, in every job to save about 1 s per crash, and a job of minutes rarely has a crash. |
| Subscribe after reading only the imports, and replay during the rest of the reload | Not built, and the next step: it would hide most of the replay. |

## Prediction

The first model had only the terms that depend on the placement, and predicted a third of the real time. It now adds 80 ms for the epoch, half a
superstep for the interrupted work, and the log's size at 600 MB/s. Those constants were fitted to the traces above, and do not change a plan.

## Repeated exits

Killing 30 workers within a second failed a job: its task went from each dying worker to the next, and five exits in a row mean that the task kills
them. Requiring a sign of life from each worker would not help, since about four of 30 are alive when their turn comes. The last attempts now wait
until no worker has exited for 3 s.
