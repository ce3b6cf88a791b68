# The first complete version

Commit `f499f66` is the first that runs the main job at size, survives a crash with identical bytes, and has the benchmark command. Later versions
are measured against it. `docs/benchmarks.md` has the commands and the current figures.

Timed on an otherwise idle 32-core AMD EPYC (family 25) virtual machine, three runs, alternating with a later commit. The worse runs are included.

## PageRank superstep, 4 workers with 4 threads on 16 cores, mean ms

| Graph | `f499f66`, first job | `f499f66`, second job | `7eed649`, second job | C++ baseline, median ms |
|---|---|---|---|---|
| Web, 200M edges | 100.9, 83.6, 90.2 | 77.3, 69.1, 71.4 | 67.2, 67.6, 82.0 | 72.2, 75.4, 81.4; 70.2, 75.4, 81.9 |
| R-MAT, 134M edges | 90.5, 87.5, 97.4 | 76.0, 78.5, 83.3 | 80.0, 79.9, 77.8 | 42.2, 39.5, 38.7; 46.7, 45.4, 35.5 |

The two commits do not differ beyond noise. The limit of 3 times the baseline holds on both graphs, even in a process's first job.

## The main job: 50M vertices, 1B edges, 150 supersteps, 16 workers with 2 threads

| | `f499f66` | `8b41c22` |
|---|---|---|
| Job without a crash, s; the first run also builds the layout | 59.6, 45.4, 40.3 | 45.8, 46.8, 40.4 |
| Mean superstep, ms | 303, 278, 246 | 242, 287, 246 |
| Mean of supersteps 1 to 40, ms | 380, 306, 310 | 280, 346, 280 |
| Stall of a crash 12 supersteps after a checkpoint, ms | 989, 864, 728 | 644, 785, 663 |
| Of which reload, ms | 187, 196, 168 | 119, 142, 114 |
| Logged and sent | 17.9 GB, 92.4 GB | The same |
| Peak memory of a worker, MiB | 714 to 781 | 714 to 779 |

All twelve outputs had the same SHA-256, and passed the rank sum and residual check. The stalls' ranges overlap, so the gain of the cost model and
of the faster replay is not established.

`f499f66` also ran `sssp` (45 supersteps) and `cdlp` (150) on the weighted form of such a graph, each without and with a crash 12 supersteps after a
checkpoint, on 16 workers. The bytes were identical. `sssp` passed the relaxation check; `cdlp` was checked only for its vertex set at that size.
That machine was overloaded and its storage was in memory, so the times are left out.

## A first look at the peers

PageRank, ms per iteration, 4 processes with 4 threads on the same 16 cores of an AMD EPYC (family 26), commit `59b321d`. The machine had other
work, the runs did not alternate, and the peers' settings were not tuned, so these are no published ratios.

| Graph | Lorvik, three jobs | Gemini, median of three | libgrape-lite | Baseline |
|---|---|---|---|---|
| Web, 200M edges | 122, 96, 70 | 224 | 255 | 80 |
| R-MAT, 134M edges | 119, 93, 86 | 127 | 142 | 51 |

Twice the peers' speed is within reach on the web graph, and missed on R-MAT. There the baseline keeps its few hot values in cache, while each of
our partitions stages its own copy of them (`import-staging.md`).
