# The first load and the import's local copies

## Problem

On 64 two-core machines, the load before superstep 0 took 9.3 s. All cores were busy for the first 4 s, in which each machine sent 275 MB. The rest was one machine with half of its time stolen.

The import [keeps copies](resident-import.md) of the sections that a worker writes, and gave each worker the tasks of its future partitions, by its thread count. But the first placement follows [the measured speeds](load-balancing.md).
Its ranges are consecutive, so the differences add up: they were shifted by up to 2.3 shares, and at most 22% of the partitions were on the worker that was meant to write them. The others came from HDFS.

## Options

| Option | Verdict |
|---|---|
| Divide those tasks by the speeds that are known when their first stage starts | Built in `a1cfc47d` and `761dcfac`, and reverted with [the forecast](stage-scheduling.md). Slow workers also start with fewer tasks. |
| **Order the first placement by the tasks' workers** | [Chosen](first-placement.md) |
| Also ignore the later stages' speeds | Rejected. Both divisions would agree exactly, but every superstep would pay for the older estimate, and an import in id order has no speeds by then. |
| Keep each range at its writer, and give the surplus to fast workers as second shards | Rejected. A small shard [receives more per partition](moves.md#supersteps-after-crashes) in every superstep. |

## Result

Six workers in network namespaces with a DataNode each, of which four shared two cores, imported and ranked a hashed crawl of 160M edges. One run each, with equal outputs.

| | By threads | By speed |
|---|---|---|
| Sent during the load, MB | 124 | 90 |
| CPU time of the load, with the DataNodes, s | 10.6 | 10.0 |
| Sent during the import, MB | 3,228 | 3,300 |
| Import and load, s | 58.3 | 58.9 |

**That shows no gain in time.** Six workers drift little, half of their reads find a local replica anyway, and a byte is cheap on one host.

A model with the engine's estimator, speeds that deviate by 20%, as much noise per stage, and 11 of 17 stages known, projects these shares of local partitions. It omits stolen tasks, and its mean for 64 workers is far above the measured 22%.

| Workers | By threads | By speed |
|---|---|---|
| 64 | 68% | 89% |
| 300 | 40% | 82% |

With that division and the workers' order, the load on 64 machines sent 165 and 171 MB per machine instead of 265, and took 6.8 and 6.3 s instead of 7.7.

## What remains

Superstep 1 took 4.3 s instead of 1. Its profile has no single cause: the JIT compilers, the first touch of the staged values and the frames, whole values, and the same slow machine.
