# Earlier benchmarks

These figures are for earlier commits, and their commands for those commits. [Benchmarks](../docs/benchmarks.md) has the current ones.

| Machine | Hardware |
|---|---|
| A | An idle virtual machine with 32 AMD EPYC cores (family 25). Graphs, logs, checkpoints and output are on its disk. |
| B | An idle virtual machine with 32 AMD EPYC cores (family 26) and 125 GiB. 16 cores read 89 GB/s, and the disk writes 1.2 GB/s. In the comparison of algorithms, graphs and output are in memory; other files are on disk. |
| Separate | Virtual machines with 1 or 2 cores, and HDFS. `earlier-scaling.md` has their details and commands. |

A and B share their hosts, so their speed varies by tens of percent between hours. Compare only the figures within a row.

## Whole jobs

Four rows of [the scoreboard](../docs/benchmark-command.md#the-scoreboard) with 100M edges, on 16 AMD EPYC cores of an idle virtual machine. Each has three alternating runs, in seconds, and
both versions wrote the same checked bytes.

    taskset -c 0-15 bin/lorvik-benchmark scoreboard --directory D --seed 1502 --rows '(hashed|url|social).pagerank|prefixed.bfs' --launcher NAME=PATH

| Row | 0.1.0 | `dab395e` | Ratio of medians |
|---|---|---|---|
| `hashed.pagerank` | 22.6, 20.3, 20.2 | 19.6, 21.6, 20.8 | 0.98 |
| `url.pagerank` | 21.5, 20.2, 18.8 | 15.7, 18.2, 20.5 | 1.11 |
| `social.pagerank` | 21.6, 23.3, 23.9 | 17.8, 16.5, 17.6 | 1.32 |
| `prefixed.bfs` | 19.4, 17.8, 17.1 | 15.2, 16.5, 16.4 | 1.08 |
| Total | 85.2, 81.5, 80.0 | 68.3, 72.8, 75.3 | **1.12**, which misses the target of 2 |

The import is faster in every row. The supersteps are 9 to 11% slower, except on `social`.

## Machine losses

PageRank for 200 iterations on 30 separate two-core machines, with default job options and without TLS. The graph is the scoreboard's `prefixed` crawl with
4B edges and seed 1501. A loss cuts a machine off, DataNode included, and a new worker starts 20 s later. Every output had the same hash.

    bin/lorvik-benchmark scoreboard --cluster C --location URI --directory D --edges 4000000000 --seed 1501 --rows prefixed.pagerank --hash-only
    bin/lorvik-benchmark goodput --cluster C --location URI --directory E -- pagerank --input GRAPH --iterations 200

| Seconds; each number is one job or fault | 0.1.0 | `35cf0c2` | Target |
|---|---|---|---|
| Raw files to superstep 0; to the output | 252; 390 | 138; 309, at `54f540e` | 90; half of 0.1.0's |
| Supersteps without logs | 100 | 120 | |
| Failure-free overhead | 23% | 12%, at `dab395e` without its last detector fix | 4% |
| Supersteps with two losses, 60 s apart | 149, 147 | 173 in new JVMs, 152 | |
| Goodput | 67, 68% | 69, 79% | 90% |
| Stall of a loss | 4.4, 4.8, 6.4 | 4.9, 2.4, 1.4 | Median 1.5 |
| Stall of a move | 1.9 to 7.3 | 3.5 to 5.9 | 1 |

**Every target is missed.** The faulted jobs are no faster: goodput and overhead look better because the unlogged job is slower. The columns were measured an hour apart, but in
[a control](goodput.md) directly afterwards, unlogged supersteps 41 to 200 still took **17% longer** than with 0.1.0. A stall is the excess of three
supersteps over the median of the seven before. In each version's second job, the first loss came during the load.

## Figures for release 0.1.0

The rest of this page is for commit `6db640a`, unless it names another. That version took a checkpoint every 10 supersteps, and only `standby` made copies of the topology, before superstep 0.

| Graph | Options of `bin/lorvik-benchmark` |
|---|---|
| Web | `--vertices 10000000 --edges 200000000` |
| R-MAT, without locality | `--model rmat --vertices 8388608 --edges 134217728 --shuffled-ids` |
| Hub, which a third of the vertices link to | `--model hub --vertices 6000000 --edges 120000000` |
| Grid | `--model grid --vertices 4000000 --edges 16000000` |

Their `--seed` values are 951 to 953 on A and 931 to 934 on B, in this order. `sssp` adds `--weighted`. The graphs are all generated; no real graph of this size was timed.

## The cost of a crash

The crash comes 12 supersteps after a checkpoint, and the worker's disk is deleted. The *stall* is the longest time between two completed supersteps
around it, less a normal superstep. Every job's output had the bytes of a failure-free run.

Machine A, 32 workers with one thread, 12 faults per row in three new clusters, times in ms:

| Case | Normal superstep | Stall: median | Worst | Recovery: predicted, actual | Target | Result |
|---|---|---|---|---|---|---|
| PageRank, web | 79 | 278 | 617 | 202, 297 | 2 supersteps or 1 s | Met |
| PageRank, R-MAT | 80 | 282 | 542 | 196, 300 | The same | Met |
| `cdlp`, web | 77 | 280 | 499 | 198, 295 | The same | Met |
| `cdlp`, R-MAT | 56 | 319 | 523 | 181, 317 | The same | Met |
| `sssp`, web | 17 | 162 | 227 | 122, 136 | The same | Met |
| `sssp`, R-MAT | 47 | 209 | 277 | 140, 187 | The same | Met |
| PageRank, web: a silent failure | 80 | 3,891 | 4,174 | 199, 210 | 5 s more | Met |
| A second crash during the recovery | 79 | 288 | 324 | 214, 272 | 2 s | Met |
| Three workers at once | 79 | 312 | 351 | 254, 326 | 2 s | Met |

These rows meet the target through its 1 s floor: the worst stalls of single crashes are 6 to 13 supersteps. A cluster's first recovery is its slowest, and
[on a busy host](#against-the-first-complete-version) it stalled for up to 1.3 s.

    bin/lorvik-benchmark GRAPH --workers 32 --threads 1 --runs 2 --iterations 36 --crashes 4 --reference-edge-limit 0 \
      --algorithm pagerank --fault crash,silent,nested,triple     # sssp adds --crash-checkpoint 0
    bin/lorvik-benchmark GRAPH --workers 32 --threads 1 --runs 4 --iterations 260 --crashes 3 --reference-edge-limit 0 \
      --faults-per-job 6 --replace-workers

| Case | Machine | Measured | Target | Result |
|---|---|---|---|---|
| Superstep time after six crashes, 3 jobs | B | 1.35 times the failure-free job's (1.32–1.46), and 0.91 to 1.26 before the first crash; capacity explains 1.23 | Within 5% of that | **Missed** |
| The same, one job at `fc6aa64` | 30 separate | Mean 1.37, against a job that had relieved its stragglers; capacity explains 1.25 | The same | **Missed** |
| After replacements join | B | 1.24 (1.18–1.30), while [their JVMs compile](moves.md). A move stalls for 321 ms, at worst 454. | 1.05 within two checkpoint intervals | **Missed** |
| The same, one job | 30 separate | Mean 1.13, after three intervals and two moves, whose supersteps took 7.9 and 6.4 s | The same | **Missed** |
| PageRank, 133M edges per machine, 10 crashes | 30 separate | Stall 2.7 supersteps, at worst 4.1. With `standby`: 1.8, at worst 2.1. See `earlier-scaling.md`. | 2 supersteps | **Missed** |
| One nested crash; three at once | 30 separate | 4.1 and 6.6 supersteps. With `standby`: 3.0 and 4.4. | 4 supersteps | **Missed**, except nested with `standby` |
| One silent failure | 30 separate | 5.9 s. With `standby`: 5.1 s. | 2 supersteps and 5 s | Met |
| Time lost in 10 crashes: `planned`, `standby`, `even-scatter`, `one-replacement`, `global-rollback`; medians of three jobs at `6db640a` | 32 separate | 31.0, 31.3, 42, 51 and 65 s. See `earlier-scaling.md`. | `planned` is least | Met; `standby` ties |
| The same at 400 Mbit/s, without `standby`; one job each at `4989785` | 32 separate | 30, 38, 75 and 83 s | The same | Met |
| `oscillators` with 10 s supersteps, 3 crashes each | 128 separate | Median 2.1 s against 130 s with `global-rollback`: 63 times shorter, and 44 at worst. For PageRank, on an earlier commit, it is 5.2. | 60 times | Met by the median |

On the 30 machines, a single crash's recovery took a median of 1.13 times the planner's prediction, and a triple's 2.3. For `oscillators` it was 0.6 to 0.9.
The plot shows each strategy's median crash on the 32 machines, at commit `6db640a`. Its stalls leave out the move that may follow a crash.

![A crash under each recovery strategy](../docs/recovery-timeline.svg)

## Speed against other engines

Lorvik runs four workers with four threads on 16 cores, with logs and a checkpoint every 10 supersteps. No peer has fault tolerance on. A bold
number is the peer's time divided by Lorvik's; then come the median and range of three alternating runs. The C++ peer is the faster of the two.

| Measure | Machine | Web | R-MAT | Hub | Target | Result |
|---|---|---|---|---|---|---|
| PageRank, per iteration of 40, ms | B | **3.7**: 61 (56–70) against libgrape-lite 229 (211–229) | **1.3**: 100 (80–103) against Gemini 133 (123–146) | **3.65**: 36 (34–36) against libgrape-lite 130 (129–131) | 2 | **Missed** on R-MAT, where the ratio [varies](peer-comparison.md#the-same-comparison-two-hours-later) up to 2.2 |
| The same against GraphX¹ | A | **35**: 36 (36–37) against 1,274 (1,164–1,306) | **44**: 67 (60–75) against 2,915 (2,842–3,298) | **37**: 36 (35–38) against 1,348 (1,300–1,423) | 20 | Met |
| The same against Giraph¹ | A | **48**: against 1,725 (1,308–1,737) | **29**: against 1,915 (1,551–1,951) | **50**: against 1,804 (1,609–1,867) | 20 | Met |
| `cdlp`, per round of 10, ms | B | **2.5**: 206 (204–213) against libgrape-lite 522 (482–544) | **2.01**: 107 (95–109) against libgrape-lite 216 (195–223) | **2.5**: 121 (120–125) against libgrape-lite 301 (285–317) | 2 | Met, on R-MAT within the noise |
| `sssp`, all supersteps, ms | B | **1.7**: 1,212 (1,048–1,292) against libgrape-lite 2,049 (1,900–2,073) | **1.4**: 1,058 (976–1,132) against libgrape-lite 1,517 (1,482–1,559) | **2.04**: 712 (708–752) against libgrape-lite 1,453 (1,322–1,518) | 2 | **Missed** on the web graph and R-MAT |
| `bfs`, all supersteps, ms | B | **1.9**: 137 (130–140) against Gemini 260 (249–283) | **1.8**: 70 (63–75) against libgrape-lite 123 (116–135) | **1.8**: 79 (73–88) against Gemini 143 (138–146) | 2 | **Missed** |
| `wcc`, all supersteps, ms | B | **6.9**: 156 (148–159) against libgrape-lite 1,078 (1,065–1,144) | **6.1**: 97 (91–112) against Gemini 596 (561–636) | **3.4**: 158 (144–165) against libgrape-lite 532 (492–549) | 2 | Met |
| `sssp` on the grid, 2,145 supersteps, s² | B | **0.9**: 10.0 (9.6–12.4) against libgrape-lite 9.4 (7.8–10.3) | | | | |
| PageRank on 8 machines, per iteration of 40, ms, at `6db640a` | Separate | **4.3**: 298 (292–322) against libgrape-lite 1,276 (1,211–1,296) | **2.3**: 316 (290–321) against libgrape-lite 720 (692–732) | **4.0**: 185 (180–187) against libgrape-lite 735 (723–776) | 2 | Met; on R-MAT, the first 10 iterations give 1.7 |
| Cached text to first superstep against libgrape-lite, s³ | B | **5.2**: 6.3 (6.1–6.6) against 32.8 (31.7–35.5) | **8.4**: 7.0 (6.9–7.1) against 58.4 (57.5–64.5) | **4.3**: 5.1 (5.1–5.2) against 22.0 (21.3–23.5) | 2 | Met |
| The same against Giraph, estimated¹ ³ | A | **1.91**: 3.8 (3.8–3.8) against 7.3 (7.0–9.4) | **1.95**: 5.9 (5.9–6.3) against 11.5 (10.4–11.8) | **1.92**: 4.0 (3.7–4.0) against 7.6 (7.5–8.5) | 2 | **Missed** |
| Stored graph to first superstep from a cold disk, ms; reading its bytes¹ ³ | A | 323 (319–327); 150 | 603 (573–629); 208 | 320 (309–344); 146 | 2 times the roofline | **Missed**: 2.2 to 2.9 |
| Output to disk, ms; writing its bytes¹ ³ | A | 205 (190–231); 81 | 205 (167–209); 85 | 193 (189–195); 82 | 2 times the roofline | **Missed**: 2.4 to 2.5 |
| Output to memory, ms¹ ³ | A | 134 (127–139) | 128 (125–145) | 144 (139–147) | 2 times that roofline | Met |
| Logs and checkpoints, added to a job of 100 iterations; six pairs⁴ | B | 14% (3–19) | 6% (2–13) | 14% (9–23) | 5% | **Missed** |
| The same with 200 MiB/s disks and HDFS; three pairs at `6db640a` | 8 separate | 21% (16–27); with an interval of 50, at `d29b546`, 8% (4–8) | 13% (2–15) | 21% (14–30) | 5% | **Missed**: checkpoints add 20 to 22% to the [network traffic](message-log.md) |
| 12 bytes per edge divided by the log's size, the first 40 supersteps⁴ | B | 56 | 103 | 54 | 40 | Met |
| Peak `du -sb` of the workers' directories in each quarter of a job with 400 supersteps, MB | B | 731, 819, 819, 819 | | | Flat | Met from the second quarter |
| A worker's peak memory for PageRank, MiB, three jobs; the target's value⁴ | B | 550–580; 627 | 454–474; 470 | 417–436; 436 | 10 bytes per edge plus 150 MiB | **Missed** by up to 1% on R-MAT |
| The same in workers that have built the layout, seven jobs | B | 616–631 | 526–541 | 460–468 | The same | **Missed** by up to 15% |
| An `idle` superstep, 32 workers and 3 coordinators⁵ | B | Mean 4.5 ms: 5.9 in the first tenth, 4.2 in the last. In the cluster's first job 6.4, 11.4 and 4.2. | | | A Raft commit, [6.1 ms](consensus.md) | Met only once compiled |

1. Web and hub graphs of 5M vertices and 100M edges. The peers run 8 iterations in one JVM with 16 threads, and the first is left out.
2. The job's nearly idle first supersteps take 2.4 and 3.0 ms in the two faster runs, so barriers are 50 to 70% of this time. Checkpoints are 12%.
3. `scripts/benchmark-paths DIRECTORY text EDGES`. Giraph's time is until its first iteration ends, less four mean
   supersteps, and includes its start-up. Lorvik's is the import, layout and load in a new cluster that is already running. The rooflines are 16 `dd` processes on the same files.
4. The command under Method, with `--runs 7 --iterations 100 --logging-cost` for the cost, and `--runs 3 --iterations 100` on an existing layout, at `262f9cd`, for the memory.
5. `bin/lorvik-benchmark --vertices 100000 --edges 2000000 --workers 32 --threads 1 --coordinators 3 --algorithm idle --iterations 10000 --runs 2 --crashes 0`

The only real graph is the web crawl cnr-2000. With 3.2M edges it is so small that fixed costs per superstep decide. Times on B, in ms:

| PageRank, per iteration | `cdlp`, per round | `bfs` from vertex 100000 | `wcc` |
|---|---|---|---|
| **2.0**: 3.3 (3.1–3.9) against Gemini 6.5 (6.4–6.6) | **0.9**: 12.1 (10.2–12.8) against libgrape-lite 11.4 (10.8–11.9) | **0.8**: 85 (74–90) against libgrape-lite 64 (55–72) | **0.4**: 65 (53–73) against libgrape-lite 26 (22–33) |

Lorvik's jobs are warm. On B the cluster had run the grid job, and each program on each graph once, or four times for `bfs` and `wcc`. In a process's first job, a PageRank
superstep takes 1.4 to 1.9 times as long. Short jobs lose more to compilation, so **a new cluster's first `bfs` or `sssp` is slower than the peers**. One run each, in ms:

| A new cluster's first and second job | Web | R-MAT | Hub |
|---|---|---|---|
| `bfs` | 801, 507 | 504, 185 | 636, 379 |
| `sssp` | 3,022, 1,734 | 2,299, 1,118 | 2,157, 1,273 |

**Roofline.** A PageRank superstep moves an estimated 1.4 GB through memory on the web graph and 3.2 GB on R-MAT, which is 16 and 36 ms on B. The
measured 61 and 100 ms are 3.8 and 2.8 times that. A superstep on the web graph also sends 67 MB, logs 43 MB and has a barrier of about 2 ms. The
[rooflines of `sssp`, `bfs` and `wcc`](monotone-channels.md) on it are 70, 25 and 25 ms plus barriers.

**Method.** The comparison submits `lorvik run` jobs to one cluster, and adds up their `duration_ms`, superstep 0 included. This command times Lorvik alone, without superstep 0:

    taskset -c 0-15 bin/lorvik-benchmark GRAPH --workers 4 --threads 4 --runs 2 --iterations 40 --crashes 0 --algorithm NAME --directory graphs

Every engine keeps its graph loaded, and they take turns on the same 16 cores. Gemini (`170e7d3`) and libgrape-lite
(`beaa6e8`, its `--opt` programs) are built with `-O3 -march=native`, and run as four processes with huge pages and MPICH over shared
memory. Each gets the [fastest settings](peer-comparison.md) of a short trial per graph and algorithm. Gemini has 32-bit weights. A weighted sum of every run's values must agree with
Lorvik's: exactly for integers, within 1e-12 for libgrape-lite's doubles, 1e-6 for Gemini's distances, and 1e-4 for its ranks, which do not redistribute
dangling rank. GraphX's and Giraph's sums agree within 0.1%, since only Giraph redistributes it. Their drivers need JDK 17, and are only lightly tuned:

    lorvik-benchmarks/peers/run graphx|giraph EDGES ITERATIONS THREADS [GRAPHX_PARTITION_STRATEGY]

### Other paths

Machine B, four workers with four threads, medians of three runs of `scripts/benchmark-paths DIRECTORY other 1`, and of `other 10`. Memory is the largest worker's peak resident set.

| Path | Base size | At that size | At ten times the size |
|---|---|---|---|
| `run pagerank` from the command line, on a running cluster; without one | 10 edges | 1.1 s; 2.7 s | 1.2 s; 3.0 s |
| `generate` of text | 10M edges | 0.40 s, 112 MiB | 2.0 s, 115 MiB |
| `generate --stored-graph` | 10M edges | 1.1 s, 159 MiB | 2.3 s, 209 MiB |
| `import` of one gzip file, which one thread reads | 10M edges | 1.6 s, 159 MiB | 10.1 s, 175 MiB |
| `import` of many gzip files | 10M edges | 0.78 s, 191 MiB | 2.9 s, 335 MiB |
| Ten supersteps with a message per edge and no combiner | 10M edges | 1.9 s, 275 MiB | 7.7 s, 1,324 MiB |
| `job status --json` | 160 partitions | 0.85 s | 0.86 s |

### Against the first complete version

Machine A, the weighted web graph, three alternating runs per series. In the second series the host was busy: the machine's cores waited for it for
397, 167 and 1 s in the runs of `262f9cd`, and for 1, 222 and 15 s in those of `f499f66`. In the first, they waited 58 s in the first run of `f499f66`, and at most 6 s in the others.

| Measure | `f499f66` | `6db640a` | Ratio of medians | `f499f66` | `262f9cd` | Ratio of medians |
|---|---|---|---|---|---|---|
| Stall of a cluster's first crash, ms | 906, 707, 657 | 500, 487, 490 | 1.44 | 614, 1,166, 851 | 1,277, 1,098, 635 | 0.78 |
| PageRank, per superstep of 40, ms | 81, 74, 69 | 57, 52, 48 | 1.42 | 76, 105, 97 | 86, 74, 69 | 1.30 |
| `cdlp`, per round of 40, ms | 293, 224, 216 | 98, 87, 87 | 2.58 | 207, 292, 258 | 115, 106, 96 | 2.44 |
| `sssp` after superstep 0, s | 2.57, 2.50, 2.27 | 1.26, 1.17, 1.10 | 2.14 | 2.28, 2.97, 3.19 | 1.71, 1.55, 1.34 | 1.92 |
| Memory, PageRank, MiB | 652, 618, 630 | 650, 562, 557 | 1.12 | 654, 623, 624 | 636, 562, 567 | 1.10 |
| Memory, `cdlp`, MiB | 1,124, 1,094, 1,107 | 1,015, 961, 978 | 1.13 | 1,130, 1,063, 1,070 | 1,006, 970, 966 | 1.10 |
| Memory, `sssp`, MiB | 1,791, 1,767, 1,775 | 957, 945, 940 | 1.88 | 1,803, 1,727, 1,735 | 956, 961, 948 | 1.81 |

    options="--vertices 10000000 --edges 200000000 --seed 954 --weighted --reference-edge-limit 0 --directory graphs"    # 955 in the second series
    taskset -c 0-15 bin/lorvik-benchmark $options --workers 4 --threads 4 --runs 2 --iterations 40 --crashes 0 \
      --algorithm pagerank --algorithm cdlp --algorithm sssp
    bin/lorvik-benchmark $options --workers 32 --threads 1 --iterations 36 --crashes 1

The algorithms' rows are for their second job. Memory is the largest worker's peak resident set, and includes memory kept from earlier jobs.
Each commit's first run also generates the graph. PageRank and `cdlp` get the [cheaper checks](../docs/benchmark-command.md#checks).

## Whole jobs of `afcb3b6` against `f499f66`

The scoreboard with seed 1613 on 16 cores of machine A, while other rows ran on its other 16. Alternating, checked runs, in seconds. The command's timeout ended the
first round before `afcb3b6` had a result for `social`.

| Row | `f499f66` | `afcb3b6` | Ratio of medians |
|---|---|---|---|
| `prefixed.pagerank` | 20.6, 21.8, 22.5 | 15.2, 14.2, 12.7 | 1.53 |
| `hashed.pagerank` | 34.4, 32.5, 35.6 | 21.2, 20.4, 19.2 | 1.68 |
| `social.pagerank` | 36.8, 33.1, 35.1 | 19.2, 22.4 | 1.69 |
| `prefixed.cdlp` | 39.5, 36.2, 31.6 | 12.2, 12.6, 12.0 | 2.97 |
| `prefixed.wcc` | 14.6, 16.5, 14.8 | 6.3, 6.7, 6.6 | 2.26 |
| `hashed.sssp` | 29.1, 32.5, 30.4 | 17.3, 18.4, 17.1 | 1.76 |
| `cnr-2000.pagerank` | 4.4, 4.2, 4.2 | 3.6, 3.6, 4.0 | 1.17 |
| `cnr-2000.cdlp` | 4.1, 4.4, 4.3 | 4.2, 4.4, 4.2 | 1.02 |
| `cnr-2000.sssp` | 2.6, 2.8, 3.2 | 1.9, 1.6, 2.0 | 1.53 |
| `cnr-2000.wcc` | 2.7, 3.2, 3.0 | 2.0, 2.2, 2.1 | 1.42 |
| `web-Google.pagerank` | 6.8, 7.1, 6.5 | 5.9, 6.2, 5.8 | 1.15 |
| `web-Google.cdlp` | 7.7, 8.2, 7.5 | 6.5, 6.6, 5.9 | 1.18 |
| `web-Google.sssp` | 3.7, 3.6, 3.4 | 2.3, 2.1, 2.0 | 1.67 |
| `web-Google.wcc` | 3.9, 4.1, 3.9 | 2.5, 2.6, 2.4 | 1.56 |
| `roadNet-CA.pagerank` | 5.9, 5.8, 5.5 | 4.5, 4.9, 4.6 | 1.25 |
| `roadNet-CA.cdlp` | 7.3, 7.1, 7.5 | 5.7, 5.9, 6.1 | 1.24 |
| `roadNet-CA.sssp` | 6.7, 7.1, 7.3 | 3.5, 3.5, 3.7 | 2.00 |
| `roadNet-CA.wcc` | 7.9, 8.6, 9.0 | 3.0, 3.3, 3.4 | 2.64 |
| Total | 238 | 138 | **1.73** |

## Faults on one machine at `96df336`

PageRank for 300 iterations with 16 workers and 120M edges, alternating with 0.1.0, and with a killed worker every 6 s. The supersteps took 8.3, 8.6 and 8.4 s without logs, and 8.3, 8.5 and 9.3 s
with them. Seven crashes stalled for a median of 526 ms, or 21.9 supersteps, against 212 ms with 0.1.0, because as many as 40 supersteps were redone. The minimum redo was then scaled with short supersteps.

## Figures for `851b427` and `afcb3b6`

On machine A, unless a section names another. "Current" is `851b427`, and a bold ratio is the other side's median time divided by Lorvik's.

### Whole jobs

[The scoreboard](../docs/benchmark-command.md#the-scoreboard) times a new cluster's first job, from raw files to durable output, with default options. Release 0.1.0 and commit `851b427`
alternate on the same 16 cores, while other rows run on the other 16. Every answer passed its [check](../docs/benchmark-command.md#checks). The tables list every run, in seconds;
most rows have only two.

    taskset -c 0-15 bin/lorvik-benchmark scoreboard --directory scoreboard --seed 1614 --runs 3 --rows REGEX \
      --launcher old=../lorvik-0.1.0/bin/lorvik --launcher new=bin/lorvik \
      --file cnr-2000.tsv.gz=100000 --file web-Google.txt.gz=0 --file roadNet-CA.txt.gz=0

Nine of the 17 generated rows, with 100M edges:

| Row | 0.1.0 | Current | Ratio | Current: until superstep 0 completes | Later supersteps |
|---|---|---|---|---|---|
| `prefixed.pagerank` | 19.8, 17.2, 20.1 | 13.9, 13.0, 14.0 | **1.42** | 6.3 | 6.9 |
| `hashed.pagerank` | 26.8, 25.4, 26.1 | 18.3, 19.4, 19.7 | **1.35** | 11.5 | 7.0 |
| `url.pagerank` | 23.0, 23.3 | 18.0, 19.0 | **1.25** | 10.5 | 6.5 |
| `social.pagerank` | 24.6, 24.9 | 18.3, 23.1 | **1.19** | 8.3 | 11.9 |
| `prefixed.cdlp` | 20.5, 22.4 | 11.6, 12.7 | **1.77** | 7.1 | 4.6 |
| `prefixed.bfs` | 22.3, 21.4, 22.6 | 7.1, 6.7, 6.9 | **3.25** | 5.4 | 1.2 |
| `hashed.sssp` | 23.4, 22.1, 22.3 | 16.8, 16.9, 18.2 | **1.31** | 10.3 | 6.0 |
| `url.wcc` | 19.6, 19.0 | 13.8, 13.4 | **1.42** | 10.9 | 0.7 |
| `road.sssp` | 244.2, 241.5 | 28.7, 28.5 | **8.50** | 6.8 | 20.5 |

Real graphs with 3 to 6M edges, current against 0.1.0:

| Job | cnr-2000 | web-Google | roadNet-CA |
|---|---|---|---|
| `pagerank` | **0.98**: 3.1, 4.5 against 3.2, 4.3 | **0.92**: 5.7, 6.7 against 5.6, 5.8 | **1.08**: 5.8, 6.2 against 6.1, 6.7 |
| `cdlp` | **1.09**: 4.0, 4.2 against 3.9, 5.0 | **0.92**: 7.1, 8.0 against 6.9, 6.9 | **0.88**: 6.4, 7.1 against 5.9, 6.0 |
| `sssp` | **1.20**: 1.6, 1.9 against 2.1, 2.1 | **1.09**: 2.5, 2.7 against 2.7, 3.0 | **1.81**: 3.5, 3.7 against 7.0, 6.0 |
| `bfs` | **1.25**: 1.5, 1.6 against 1.9, 2.0 | **1.05**: 2.8, 2.9 against 2.7, 3.2 | **1.75**: 3.3, 3.7 against 5.8, 6.4 |
| `wcc` | **0.99**: 1.8, 2.1 against 1.9, 2.0 | **1.00**: 2.9, 3.4 against 3.0, 3.3 | **2.00**: 3.2, 3.4 against 6.6, 6.6 |

| Sum of medians | 0.1.0 | Current | Ratio |
|---|---|---|---|
| All 24 rows | 489 | 209 | **2.34** |
| Without `road.sssp` | 247 | 181 | **1.36** |

The total meets its target of 2 only through `road.sssp`. The target that no row is slower is **missed**: `cdlp` on web-Google and roadNet-CA, and PageRank on web-Google,
were slower in both runs.

Against `f499f66`, the first complete version, commit `afcb3b6` is 1.5 to 3.0 times as fast on six generated rows, and 1.0 to 2.6 times on twelve real ones.
[Those runs](#whole-jobs-of-afcb3b6-against-f499f66) include neither `road` nor `url`, whose ids that version refuses.

### Fault tolerance

PageRank on a crawl with 120M edges, with 16 workers on 16 cores and default options. A random worker is killed at a fixed interval, and a new one starts 1 s later.
Each faulted job wrote the bytes of a failure-free one. A [stall](../docs/benchmark-command.md#metrics) is given in normal supersteps.

    bin/lorvik generate crawl --vertices 6000000 --edges 120000000 --ids prefixed --files 16 --compressed --seed 1611 --output text
    taskset -c 0-15 bin/lorvik import --workers 16 --input text --output graph
    goodput="taskset -c 0-15 bin/lorvik-benchmark goodput --launcher new=bin/lorvik --workers 16 --replacement-delay-ms 1000"
    $goodput --directory short --runs 3 --jobs warmup,unlogged,default,faulted,faulted --loss-interval-ms 5000 -- pagerank --input graph --iterations 300
    $goodput --directory long --jobs default,faulted --loss-interval-ms 5000 -- pagerank --input graph --iterations 1800

| Measure | 0.1.0, 300 iterations | `9043a83`, 300 iterations | `851b427`, 1,800 iterations | Target |
|---|---|---|---|---|
| Supersteps without logs, s | 11.9, 8.0, 8.2 | 11.7, 10.2, 10.1 | | |
| With default options, s | 9.2, 8.3, 8.3 | 11.4, 11.5, 11.3 | 66.3 | |
| Overhead: median, worst | 1%, 12% | 12%, 13% | | 5% |
| Stall of a crash: median, worst | 9.0, 18.7 | 6.8, 17.0 | 5.3, 12.6 | 4 |
| The same in ms; number of stalls | 212, 504; 11 | 231, 622; 13 | 187, 544; 14 | |
| Stall of a join: median, worst | 20.8, 26.4 | 5.1, 9.7 | 3.9, 6.4 | 4 |
| The same in ms; number of moves | 534, 676; 7 | 188, 355; 3 | 125, 200; 12 | |

**With 300 iterations, all three targets are missed.** Those jobs also took 37% longer than 0.1.0's, but the columns were not measured side by side, so the machine may explain some of that.
They had few moves, because partitions move only when the rest of the job repays the cost. The long job has converged for most of its supersteps, which flatters its stalls.

### Speed against other engines

A new cluster's first job at commit `afcb3b6`, against Gemini and libgrape-lite on the scoreboard's graphs with 100M edges and seed 1612. The machine has four virtual AMD EPYC cores
(family 26), and every engine runs two processes with two threads. The times are those of alternating runs, in seconds, for the supersteps alone, superstep 0 included.
PageRank and `cdlp` run 40 iterations. Lorvik has its default logs and checkpoints, and the peers run without fault tolerance.

| Row | Lorvik | Gemini | libgrape-lite | Ratio to the faster peer | Target of 2 |
|---|---|---|---|---|---|
| `prefixed.pagerank` | 7.3, 7.4, 7.0 | 9.8, 9.2, 9.9 | 10.3 | **1.35** | Missed |
| `hashed.pagerank` | 6.4, 6.9, 6.1 | 18.7 | 16.2, 16.5, 15.6 | **2.5** | Met |
| `social.pagerank` | 8.7, 9.7, 11.1 | 14.8, 14.1, 15.3 | 15.7 | **1.5** | Missed |
| `prefixed.cdlp` | 10.1, 10.7, 8.2 | Has none | 46.7, 36.9, 34.3 | **3.6** | Met |
| `hashed.cdlp` | 12.5, 15.0, 15.6 | Has none | 80.0, 68.2, 79.2 | **5.3** | Met |
| `prefixed.sssp` | 2.2, 2.4, 3.1 | 3.6 | 2.8, 5.4, 6.6 | **1.5** | Missed |
| `hashed.sssp` | 7.6, 6.8, 8.6 | 5.6 | 3.5, 4.9, 4.2 | **0.54** | Missed |

`hashed.sssp` takes 1,911 supersteps where `prefixed.sssp` takes 87, because [each hop of a chain of pages leaves its partition](eager-delivery.md). `road.sssp` was not compared.

    bin/lorvik cluster start --directory cluster --workers 2
    bin/lorvik run pagerank --iterations 40 --input FILES --output output --cluster cluster
    bin/lorvik job events JOB --json --cluster cluster

The peers get dense ids in the order of the original ones, and use MPICH within the machine. Both ran in the first round, and the faster one in the later two. Gemini has the faster of
active and passive OpenMP waiting, and 64-bit weights, which are all 1 in a crawl. libgrape-lite runs its `--opt` programs on id ranges, which are rebalanced by edges except for `sssp`.
A weighted sum of every run's values agrees with Lorvik's: exactly for `cdlp` and `sssp`, within 1e-12 for libgrape-lite's ranks, and within a relative 1e-6 for Gemini's normalised ranks,
which do not redistribute dangling rank. [The journal](peer-comparison.md) has the peers' tuning.

## Whole jobs of `192e909d`

*Current* is that commit here. Each row had four workers on 8 pinned cores of machine A, in three alternating runs with checked answers.

    taskset -c 0-7 bin/lorvik-benchmark scoreboard --directory scoreboard --seed 2801 --runs 3 --rows REGEX \
      --launcher old=../lorvik-83b555b/bin/lorvik --launcher new=bin/lorvik \
      --file cnr-2000.tsv.gz=100000 --file web-Google.txt.gz=0 --file roadNet-CA.txt.gz=0

### Against `83b555b`

These are 13 of the 26 generated rows, with 100M edges. `unordered` is a `--file` with the shuffled lines of `prefixed`.

| Row | `83b555b` | Current | Ratio |
|---|---|---|---|
| `prefixed.pagerank` | 26.1, 33.5, 48.4 | 18.1, 17.6, 16.4 | **1.37**† |
| `hashed.pagerank` | 33.0, 30.2, 30.9 | 24.7, 24.8, 23.6 | **1.25** |
| `url.pagerank` | 36.5, 38.3, 48.6 | 26.7, 25.6, 24.2 | **1.32**† |
| `unordered.pagerank` | 25.8, 22.9, 25.4 | 19.9, 21.5, 19.7 | **1.28** |
| `hosts.pagerank` | 64.0, 46.2, 48.9 | 43.7, 41.3, 39.0 | **1.12**† |
| `social.pagerank` | 40.8, 36.7, 40.9 | 31.9, 34.6, 29.4 | **1.28** |
| `prefixed.cdlp` | 16.9, 18.5, 19.6 | 11.2, 13.0, 11.7 | **1.58** |
| `prefixed.louvain` | 72.2, 52.4, 50.3 | 25.4, 23.2, 21.0 | **2.26** |
| `weighted.sssp` | 15.6, 14.2, 13.8 | 10.8, 10.6, 9.7 | **1.34** |
| `hashed.sssp` | 20.8, 20.5, 21.9 | 14.6, 13.8, 13.2 | **1.51** |
| `road.sssp` | 40.5, 42.5, 43.1 | 22.0, 23.5, 21.0 | **1.93** |
| `prefixed.bfs` | 10.6, 10.6, 11.1 | 7.2, 7.8, 7.0 | **1.48** |
| `prefixed.wcc` | 10.9, 10.9, 10.9 | 8.0, 9.2, 8.1 | **1.36** |
| `hashed.wcc` | 18.4, 17.8, 17.7 | 13.6, 14.0, 13.2 | **1.31** |
| Sum of medians | 389 | 271 | **1.43**† |

† In some runs the output of `83b555b` took 5 to 25 s instead of 1 or 2, probably because of the shared disk. These ratios count its fastest output in all three runs.

The medians of the phases:

| Row | Until superstep 0 completes: `83b555b` | Current | Ratio | Later supersteps: `83b555b` | Current | Ratio | Output: `83b555b` | Current |
|---|---|---|---|---|---|---|---|---|
| `prefixed.pagerank` | 11.1 | 7.9 | **1.41** | 12.47 | 9.04 | **1.38** | 0.73† | 0.58 |
| `hashed.pagerank` | 17.5 | 13.8 | **1.27** | 12.38 | 9.67 | **1.28** | 0.90 | 0.83 |
| `url.pagerank` | 19.6 | 15.4 | **1.27** | 12.51 | 9.15 | **1.37** | 1.89† | 1.06 |
| `unordered.pagerank` | 12.3 | 10.8 | **1.13** | 12.30 | 8.63 | **1.43** | 0.73 | 0.54 |
| `hosts.pagerank` | 18.4 | 16.9 | **1.09** | 26.42 | 22.90 | **1.15** | 1.41† | 1.47 |
| `social.pagerank` | 14.3 | 13.1 | **1.09** | 23.99 | 18.31 | **1.31** | 0.63 | 0.52 |
| `prefixed.cdlp` | 10.6 | 6.8 | **1.56** | 7.46 | 4.59 | **1.63** | 0.42 | 0.36 |
| `prefixed.louvain` | 10.9 | 7.8 | **1.39** | 38.83 | 14.46 | **2.69** | 2.68 | 0.92 |
| `weighted.sssp` | 10.7 | 8.2 | **1.32** | 2.75 | 1.85 | **1.49** | 0.74 | 0.61 |
| `hashed.sssp` | 14.5 | 11.6 | **1.25** | 5.95 | 1.49 | **3.99** | 0.61 | 0.66 |
| `road.sssp` | 8.0 | 8.1 | **0.99** | 33.46 | 12.61 | **2.65** | 1.49 | 1.37 |
| `prefixed.bfs` | 8.6 | 6.1 | **1.42** | 1.88 | 0.74 | **2.54** | 0.39 | 0.37 |
| `prefixed.wcc` | 9.7 | 7.2 | **1.35** | 0.77 | 0.47 | **1.64** | 0.48 | 0.50 |
| `hashed.wcc` | 16.1 | 12.4 | **1.30** | 0.92 | 0.47 | **1.96** | 0.74 | 0.61 |

PageRank converges, so its first 40 supersteps are the slowest. On `prefixed` their mean is 70, 65 and 56 ms, against 104, 89 and 87. The 200 supersteps send 0.8 GB instead of 4.9.
`louvain` reaches a modularity of 0.89954, against 0.89959.

Real graphs with 3 to 6M edges, current against `83b555b`:

| Job | cnr-2000 | web-Google | roadNet-CA |
|---|---|---|---|
| `pagerank` | **1.09**: 5.5, 5.1, 4.8 against 5.5, 5.7, 5.1 | **1.03**: 8.4, 7.4, 8.0 against 8.2, 8.8, 8.2 | **1.11**: 7.5, 6.9, 7.1 against 8.0, 8.7, 7.3 |
| `cdlp` | **1.04**: 5.9, 5.6, 5.5 against 5.8, 6.2, 5.8 | **1.12**: 10.8, 10.1, 10.3 against 11.7, 11.5, 11.0 | **1.15**: 10.1, 9.2, 9.3 against 10.7, 10.7, 10.6 |
| `louvain` | **1.38**: 5.8, 4.8, 4.6 against 7.2, 6.6, 6.5 | **1.18**: 12.6, 12.1, 11.4 against 16.7, 14.2, 13.2 | **1.21**: 10.1, 9.7, 9.1 against 14.0, 11.6, 10.9 |
| `sssp` | **0.96**: 2.8, 2.5, 2.6 against 2.6, 2.5, 2.5 | **1.01**: 2.9, 3.0, 2.9 against 2.9, 3.0, 2.8 | **0.94**: 5.0, 4.6, 4.7 against 4.0, 4.5, 4.4 |
| `bfs` | **0.85**: 2.4, 2.5, 2.3 against 2.2, 2.0, 2.0 | **1.03**: 2.7, 2.5, 2.4 against 2.9, 2.5, 2.6 | **0.89**: 4.8, 4.1, 4.2 against 4.5, 3.6, 3.7 |
| `wcc` | **1.07**: 2.7, 2.3, 2.4 against 2.6, 2.6, 2.4 | **1.10**: 3.2, 2.9, 3.0 against 3.5, 3.1, 3.3 | **1.00**: 4.2, 4.0, 3.5 against 4.0, 4.0, 4.1 |

**`bfs` on cnr-2000 and roadNet-CA, and `sssp` on roadNet-CA, were slower in all three runs**, by a median of 0.3 to 0.5 s. PageRank on web-Google varies: commit `4062311c` was 7% slower than `83b555b` in an earlier series.

### Against `f499f66`

The same inputs in another series, on a busier host. `f499f66` refuses the ids of `url`.

| Row | `f499f66` | Current | Ratio |
|---|---|---|---|
| `prefixed.pagerank` | 37.8, 35.6, 36.9 | 18.3, 20.7, 22.0 | **1.78** |
| `hashed.pagerank` | 59.7, 55.7, 54.2 | 26.7, 29.2, 28.5 | **1.95** |
| `social.pagerank` | 59.5, 51.9, 54.3 | 36.9, 42.7, 35.4 | **1.47** |
| `prefixed.cdlp` | 86.3, 57.1, 76.7 | 15.7, 18.4, 19.7 | **4.17** |
| `weighted.sssp` | 33.8, 36.5, 37.5 | 12.3, 12.7, 10.9 | **2.96** |
| `prefixed.bfs` | 28.5, 27.0, 27.2 | 6.2, 7.4, 6.7 | **4.09** |
| `prefixed.wcc` | 26.6, 26.1, 20.9 | 10.9, 10.8, 9.2 | **2.42** |

## Fault tolerance of `192e909d` and `a811fbef`

The overhead and the crashes ran on machine A.

### Overhead

The time of PageRank's supersteps at commit `192e909d` on a warm cluster, without logs and checkpoints and with the defaults, for 100M edges. The versions alternate, and other jobs run on the remaining cores.

    bin/lorvik import --input scoreboard/hashed-e100000000-s2801 --output graph
    taskset -c 0-7 bin/lorvik-benchmark goodput --directory short --runs 3 \
      --jobs warmup,warmup,unlogged,default,default,unlogged,unlogged,default -- pagerank --input graph --iterations 40

| 40 iterations, 4 workers on 8 cores; the mean of each run's three jobs | Without logs | Defaults | Overhead |
|---|---|---|---|
| `83b555b` | 2.02, 1.98, 1.86 | 2.56, 2.43, 2.44 | 26%, 23%, 31% |
| `192e909d` | 1.69, 1.48, 1.52 | 1.83, 1.79, 1.71 | 8%, 21%, 13% |

### Crashes

Commit `a811fbef`, with 16 workers on 16 cores and a crawl of 100M edges with prefixed ids and seed 2705. A random worker is killed every 3 or 5 s, and a new one starts 1 s later.
Each version ran on six clusters, alternately. Every faulted job wrote the bytes of a failure-free one. [The benchmark command](../docs/benchmark-command.md#metrics) defines a stall.

    taskset -c 0-15 bin/lorvik-benchmark goodput --directory crashes --runs 3 --workers 16 --replacement-delay-ms 1000 --loss-interval-ms 3000 \
      --jobs warmup,unlogged,default,faulted,faulted,faulted -- pagerank --input graph --iterations 300

| Median, and range | `83b555b` | `a811fbef` |
|---|---|---|
| 300 supersteps without logs | 11.7 (10.7 to 13.0) | 7.8 (7.3 to 8.8) |
| With default options | 12.4 (11.2 to 12.8) | 8.0 (7.4 to 9.5) |
| Overhead | 3% (-2 to 5%) | 4% (-3 to 9%) |
| Stall of a crash, ms; 45 and 35 crashes | 448 (129 to 959) | 343 (146 to 908) |
| The same in normal supersteps | 11.6 (3.2 to 24.1) | 13.1 (4.7 to 36.7) |

A killed process is detected sooner than a lost machine, and on one machine the network is memory. [Scaling](../docs/scaling.md) has the stalls on separate machines.

### Fault scenarios of earlier commits

These ran on an overloaded machine with 32 Intel Xeon cores, once each unless several figures are listed. Its load lengthens the start of a process. The promises held in every run.

| Arguments | Supersteps lost | Result | Target |
|---|---|---|---|
| `restart workers=6 superstep_ms=1000 checkpoint_interval=12 fault_superstep=10 stagger_seconds=3` | 27.2, 38.2, 30.7 | All six workers end with a share | 27 lost: **missed** |
| `restart workers=6 superstep_ms=2000 checkpoint_interval=12 fault_superstep=10 signal_name=SIGTERM` | 7.6 | Nothing is redone | Met |
| `rolling_restart workers=4 superstep_ms=20000 iterations=9 fault_superstep=2 restarts_coordinators=false` | 1.6 | All four end with a share | Met |
| `spot_notice superstep_ms=13000 iterations=10 fault_superstep=2` | 0.8 | Nothing is redone | Met |
| `slow_worker workers=12 period_seconds=0.5 iterations=40 fault_superstep=15` | 6.1, 12.5 | Relieved after 2 and 3 supersteps | Within 6: met |
| `import_faults storage=s3 workers=5 coordinators=3 memory=512M` | | A loss repeats 4 tasks, three losses 5, and a leader change none | No restart: met |
