# What faults cost at `5a6f53c0`

The manual's fault figures were older than [the longer host timeout](bugs/short-host-silence.md) and many other fixes. So its commands ran again against release `950fe023`, in two series of three alternating pairs, on 32 AMD EPYC cores.
Three benchmarks ran at once on separate cores. The manual has the first series for the overhead and the crashes, and the second for the dead machines and the scenarios.

**The host was noisy.** These are the core-seconds for which the virtual CPUs waited for it. A run took 68 to 167 s in the first series, and about 300 s in the second.

| Series | `950fe023` | `5a6f53c0` |
|---|---|---|
| First | 1,129, 0.4, 0.2 | 11, 0.6, 0.3 |
| Second | 60, 109, 4,832; the third run was stopped after 350 s and has no figures | 575, 112, 541 |

## The figures that the manual omits

| Seconds | `950fe023` | `5a6f53c0` |
|---|---|---|
| First series: the whole job `prefixed.pagerank`, checked | 26.2, 16.5, 14.7 | 16.6, 15.8, 15.9 |
| The supersteps of `prefixed.louvain` | | 18.8, 13.8, 13.0 |
| Second series: 40 supersteps without logs, the mean of three jobs | 1.60, 2.11 | 2.22, 1.39, 2.63 |
| With default options | 2.05, 2.39 | 2.61, 1.47, 2.28 |
| 300 supersteps on 16 workers without logs | 6.5, 9.3 | 23.0, 6.0, 8.5 |
| With default options | 7.1, 9.5 | 9.6, 6.4, 9.2 |
| Stall of a crash, ms; 12 and 18 crashes | 387 (160 to 973) | 380 (154 to 1,066) |
| The supersteps of `prefixed.louvain` | | 13.9, 13.9, 20.2 |
| NetworKit 11.2.2's PLM on that graph, with 8 threads, in the runs of `950fe023` | 18.5, 14.5 | |

The outputs of the overhead and crash benchmarks had the same hashes in both versions and both series.

## Conclusions

- **A dead machine costs about 2 s more.** The median stall rose from 1.5 to 3.6 s, in 4 and 9 losses. The timeout explains 1.8 s. In the only pair with an equal load on the host, the stalls were 1.7 and 2.0 s, against 3.7 and 3.6.
  With a loss every minute, 1.8 s are 3% of the time. That is a projection; the goodput on separate machines was not measured again.
- **A crash costs the same within the noise.** Its median stall was 13% longer in the first series, and 2% shorter in the second.
- **The overhead of a job of 2 s ranged from -13% to 28%** in both versions together, so these runs cannot show a change in it.
- **`louvain` leads PLM by less than the earlier 1.5.** Its time is as before, and PLM was faster. Two pairs do not fix the ratio.
- In `rolling_restart` with supersteps of 20 s, a partition repeated one superstep in both runs that ended. The cause was not examined.

Gemini and GAP did not run again.
