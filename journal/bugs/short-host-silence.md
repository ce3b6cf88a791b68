# A host that was silent for 0.6 s lost its partitions

**Found by** a model that did not write the code, and unprovoked in both jobs on 300 machines. The cause of `worker_lost` was "its host answered no probe for 400 ms".

**Cause.** The 400 ms came from under one machine-hour on 8 machines ([dead-machines.md](../dead-machines.md)). The quorum of probers proves nothing about the duration, since all see the same pause.
A reset connection with refusals for 0.7 s had the same flaw.

| Option | Verdict |
|---|---|
| 2 s only for machines with steal time ([starved-hosts.md](../starved-hosts.md)) | The previous rule. A link's outage has no steal time. |
| Exactly 2 s | The last probe leaves 100 ms before the timeout, so a silence of 1.95 s could still evict |
| **2.2 s, raised to twice the longest silence from which any host has returned, up to the heartbeat timeout** | Chosen. One maximum serves the cluster, because a host's first long freeze has no history of its own. Steal time selects the upper bound. |
| Only the heartbeat timeout | 4 s for each dead machine, and no speculative load |

**Wrong guess.** Only the timeout seemed to need a change. But workers dropped a speculative load after 2 s, which is now before the eviction; `SpeculativeLoadTest` showed that. They keep it for 6 s.

**Cost.** A dead machine is evicted 1.8 s later. With one of 8 workers cut off (`measure.py spot_silent`), on an overloaded machine, three alternating runs gave:

| Seconds | `950fe023` | Now |
|---|---|---|
| From the cut to `worker_lost` | 0.7, 0.6, 0.6 | 2.5, 2.5, 2.5 |
| The job's stall | 0.64, 0.32, 0.32 | 1.97, 2.18, 2.11 |

After another host's silence of 1.9 s, the eviction took 3.5 to 3.8 s. With PageRank on 16 workers, [the median stall](../fault-costs.md) rose from 1.5 to 3.6 s.

**Tests.** `recovery/short_host_silence`, and `DeadHostTest`. The simulator's `EvictionChecker` now refuses an eviction for silence unless the worker was paused or cut off for 2 s.
Tests that required an eviction within 1.2 s require it within 3 s. Those that showed another rule with an outage of 1 to 2 s have outages of 3 s or more, so that they still depend on that rule.
