# Loading on suspicion

## Problem

While the failure detector waits 400 ms for a dead machine, the others are idle. Their adopters then needed 50 to 320 ms until they could subscribe.

## Design

Once a probe has been unanswered for 100 ms, the suspect's adopters build their inboxes and read its topology. They read no state and compute nothing, so a false suspicion costs only that work.

| Decision | Reason |
|---|---|
| Not at the first overdue keepalive | Every long garbage collection would start a load |
| Workers avoid the suspect's DataNode meanwhile | A read from it would wait for Hadoop's timeout, and the recovery for that read |
| A load expires after 2 s, with no message | A superstep may complete after the suspect has died, so progress does not refute a suspicion |
| An overdraft on a worker that was sent a load starts a new epoch, and that worker gets no further loads | The same overdraft fails a job that has had no recovery |

## Results

10 two-core virtual machines with 42M edges each, one cut-off machine per build. The load arrived 320 ms before the eviction, and took 100 ms on the traced adopter. It subscribed 20 ms after `worker_lost`, against 34 and
94 ms for two adopters before. The reload fell from 435 ms to 295, and to 145 in a later job, although the standby copies were less complete. With 125M edges per machine, a ninth of a worker takes
longer than the detection, and three reloads took 550 to 737 ms. A killed process gains nothing.

The subscription round still takes 60 to 160 ms. It could run on suspicion too, as it does before a move.
