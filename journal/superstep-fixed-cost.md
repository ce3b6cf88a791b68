# The fixed cost of a superstep

A search has 7 to 50 supersteps, of which most have little work, and `sssp` on a grid has 2,147. Times are from temporary time stamps in four workers with two threads,
on eight cores of a shared machine.

| Part of a superstep with a few active vertices, ms | In a cluster's first 100 supersteps | After 2,000 |
|---|---|---|
| Command received to delivery started | 1.0 to 1.5 | 0.7 to 0.9 |
| Encoding and exchange | 1.7 to 2.9 | 0.5 to 1.3 |
| Compute and report | 1.5 to 1.8 | 1.0 to 1.1 |
| Report to the next command | 1.9 to 2.5 | 1.0 to 1.1 |

No method dominates. Code that runs once per superstep is interpreted for the first 200, and the path had 11 thread wake-ups.

| Change | Result | Kept |
|---|---|---|
| A worker's frames and completions run their events on the submitting thread, which removes three wake-ups | Grid without logs: 14.8, 10.5 and 13.0 s against 14.8, 11.0 and 14.1 s, which is within the noise. The event threads' CPU time fell from 3.4 to 2.0 s in separate profiles. | Yes |
| An idle partition creates no cursor and reports no aggregates; the table flags its changed blocks | Not measurable alone | Yes |
| `Tier3InvocationThreshold=16` | The ninth `bfs` of a cluster took 108 ms against 160. But each process used 0.2 to 1.3 s more CPU time, and a first job of 0.9 s took 0.1 to 0.2 s longer. | No |
| Only `Tier3MinInvocationThreshold=4`, for methods with loops | No clear gain | No |

Coordinator messages still wake the event thread, because the control connection's thread must keep sending heartbeats.

A grid superstep is not idle: it computes 10,000 vertices, each on other cache lines, which is about a third of its time. A checkpoint adds 7 to 10 ms to every tenth superstep.
Skipping unchanged partitions would not help there, because the wave crosses nearly all of them.
