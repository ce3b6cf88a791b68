# What the fixes since `950fe023` cost on one machine

Many fixes had landed without a timing. These are whole jobs on generated crawls of 200M edges, with 8 new workers on 32 cores of an AMD EPYC, in alternating runs of `950fe023` and `20b4a213` or `ada4da6c`.
The outputs had equal checksums. Other tenants slowed the first run of `950fe023` in the first three rows, so those compare with its other two.

| Seconds | `950fe023` | After | Ratio of the medians |
|---|---|---|---|
| PageRank, 150 iterations, hashed ids | 30.6, 16.9, 16.9 | 16.3, 16.2, 16.1 | 0.96 |
| `cdlp`, 20 iterations, hashed ids | 27.9, 14.7, 15.1 | 14.4, 14.8, 14.5 | 0.98 |
| Weighted `sssp`, prefixed ids | 10.7, 8.2, 8.1 | 8.6, 8.3, 8.5 | **1.05** |
| The same, with another seed | 8.0, 8.1, 8.0 | 8.0, 8.2, 8.6 | 1.02 |
| `bfs`, hashed ids; 66 and 69 supersteps | 12.1, 11.7, 10.8 | 10.7, 10.7, 11.3 | 0.92 |
| `wcc`, prefixed ids | 9.1, 9.4, 9.8 | 9.2, 9.8, 9.5 | 1.01 |
| PageRank, 20 iterations on 200,000 edges; nine runs | 1.60 to 1.86 | 1.78 to 2.15 | **1.07** |

On 100M edges, `70285fe0` took 11.1 to 11.3 s for PageRank, against 10.6 in the only undisturbed run of `950fe023`. The gap of `sssp` is in its import, and a profile showed no cause.

The tiny job loses about 0.12 s, in many small parts. CPU profiles of four workers on four cores:

| Cause | Cost | Change |
|---|---|---|
| The input's planning and reading | 35 and 40 ms of wall time | None |
| Eight more `CompileThresholdScaling` options, which the JVM matches for every queued method whenever it selects one | 40 ms per worker, on compiler threads | None; `cdlp` needs them |
| Reading the systemd units once per second | 7 ms per worker | Names and lines are filtered before the sort and the regular expression |
| `JobDriver.findWaitCause` at every event | 14 ms on the leader | A loop replaces its stream |

The two changes are too small to show in the job's time. In the larger PageRank job, the overflow check in `ChannelSpec.roundBits` takes about 0.45 ns per vertex and superstep, and pinning scratch buffers under 0.1% of the CPU time.
