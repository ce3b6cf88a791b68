# The main job on 64 and 300 machines

## The questions

1. Which code takes the CPU time of the import and of a superstep on 64 two-core machines, and why does a sent byte cost 15 ns there, against 6.6 on one stream?
   One host has neither their tunnels nor their stolen time, and 16 machines have half of the remote copies per vertex.
2. What does each resulting change gain alone, and what do all gain against `950fe023` on the same machines?
3. Where does the time go afterwards at the brief's size, with three losses?
4. What limits the job on 300 machines once those changes are in? Its supersteps were three times as long as on 64 with the same load, and no run there has had a profile.

## Where the time goes

PageRank for 200 iterations from zstd text with hashed ids, with 134M edges per two-core machine, HDFS, TLS and an AOT cache. Each machine's counters were sampled every 40 ms, or 80 on the 300. One run per column.
The first two share their machines. The third is `4ff737b2`, which had four changes that were later reverted, and it lost three machines.

| | `950fe023`, 64 | `5d372880`, 64 | `4ff737b2`, 300 |
|---|---|---|---|
| **The job, s**; the limit is about 120 | 475 | **353** | **713** |
| Its running and stolen time, spread over both cores | 258 | 207 | 320 |
| **To superstep 0, s**; the limit is 37 | 203 | 157 | 293 |
| Half, 90% and all of the machines have ended a stage, summed over the stages and the load | 139, 166, 203 | 105, 126, 157 | 172, 202, 293 |
| Up to the 90%: user, system, idle, stolen | 34, 25, 32, 9% | 39, 24, 27, 10% | 28, 22, 39, 11% |
| **Supersteps, s**; the limit is 75 | 256 | 181 | 404 |
| Of which moves; checkpoints; recoveries | 26; 4; 2 | 5; 9; 0 | 20; 15; 11 |
| Median of supersteps 1 to 40: half, 90% and all have sent, ms | 535, 705, 1,135 | 445, 570, 720 | 725, 1,175, 1,610 |
| Half, 90% and all have computed | 1,470, 1,625, 1,795 | 985, 1,080, 1,265 | 2,005, 2,250, 2,925 |
| Up to the 90%: compute threads, other CPU time, idle, stolen | 16, 27, 44, 12% | 24, 30, 33, 13% | 14, 30, 44, 13% |
| Stolen ms in such a superstep: the last sender, the median machine | 1,407, 263 | 811, 183 | 1,608, 390 |
| The last sender's bytes, against the median | 78% | 59% | 76% |
| **Output, s**; the limit is 7 | 16 | 14 | 16 |
| Half, 90% and all have ended it | 7, 8, 16 | 8, 9, 14 | 9, 11, 16 |
| Up to the 90%: user, system, idle, stolen | 26, 36, 21, 16% | 23, 35, 25, 17% | 19, 32, 35, 14% |
| GB sent per machine: import, supersteps, output | 4.6, 5.8, 0.7 | 3.8, 3.1, 0.7 | 4.2, 4.7, 0.7 |

A machine has ended a stage at 95% of its user time there, a part of a superstep at 90% of its bytes or compute time, and the output at 95% of its bytes. "All" is the phase's end, except in the supersteps.
The disks were 1 to 4% busy, and 6 to 12% in the output. The limit is an earlier estimate for two cores with 11% stolen: 235 ns per imported edge, 310 ms of computing per superstep, 4 s of formatting, and 15 ns for each of 7.7 GB.

**The last senders had four to five times the median's stolen time, and fewer bytes.** Idle machines waited for them.

## Each change

These single runs shared a quieter set of 64 machines, where `70285fe0` took 276 s. Changes of different phases shared a run. Equal work varied by 14% in wall time and 4% in CPU time, and all 200-iteration outputs had one checksum.

| Change | Phase | Core-seconds per machine | Seconds |
|---|---|---|---|
| [The import's loops and writes](import-cpu.md) | To superstep 0 | 151 to 134 | 134 to 116 |
| [Freed memory](freed-memory.md), after those | To superstep 0 | 135 to 125 | 118 to 111 |
| [Residuals](predicted-differences.md) and [the wide kernel](dense-superstep-profile.md) | Supersteps | 135 to 123 | 132 to 130 |
| [The steal discount](first-placement.md), after those, with a balancer that was then reverted | Supersteps | 123 to 122 | 130 to 123 |
| [Keyframes for new shards](move-keyframes.md) | A move | | 3.8 to 4.3: no gain shown |

Against `950fe023`, **most of the gain is older than these changes**: fewer moves, and the import's shared requests and delay scheduling. That is an inference from two sets of machines, since `70285fe0` did not run on the second.
[A forecast of each stage, background reads](stage-scheduling.md), [favored replicas](output-replicas.md) and four waves of tasks gained nothing, and were reverted.

## Wrong guesses

| Guess | Measurement |
|---|---|
| Fewer and larger writes would halve a byte's cost | The CPU time outside the worker and the DataNode, mostly the tunnel's, is 7.7 ns per sent byte, about as on one stream. The network thread takes 2.7 ns. |
| The shuffle's copies matter | They take about 1.5 of the import's 151 core-seconds. Not changed. |
| Flow control delays superstep 1 | Half of the machines have sent after 1.6 s of 4.3, and then wait for one with half of its time stolen |
| The cache's training lacks the paths between hosts, so they stay in C1 | C1's code and the interpreter take 4 to 6 core-seconds per phase. The compilers themselves take 18 per job. |

## What stands in the way

- **The targets are missed**: 353 s against 240 on 64 machines, and 713 against 400 on 300. The new builds evicted no running machine; `950fe023` evicted one in three jobs.
- **The CPU time.** Even without any waiting, the job would take 207 s on these 64 machines and 320 on the 300. It is spread over zstd, about a hundred loops of the import, the gather kernel and the tunnel.
- **Stolen time that moves.** On 300 machines, the slowest one of each 10 s ran 4.7 times slower than without it. Leaving out the 3% that were worst in the import gives 3.0, and leaving out 20% gives 2.6, so the others take turns.
  A move costs 4 to 10 s, and on 64 machines such a period lasts 10 to 30. Only computing each partition twice would hide them.
- **The machines themselves.** With equal loads, a converged superstep took the compute threads about 290 ms on the quiet 64, and 530 on the 300. `950fe023` did not run on those 300, so that size has no ratio.

Not built: giving the worst 3% no partitions or tasks at all. The worst already get half of a share or less, so the gain is smaller than those factors suggest, and one more run at that size could not have shown it.
