# Off-heap access and the JIT compiler

All timings are medians of PageRank supersteps with 200M edges on 4 workers with 4 threads, on a loaded machine. The disassembly and the profiles
decided; the timings are a guide.

## Bounds checks

`NativeMemory` first used one constant segment over the whole address space, on the guess that its bounds check would vanish. It did not. The
compiler kept a compare per access and, worse, tried to eliminate the checks with a prologue of about 100 instructions before each loop. Slices
average a few iterations, so the kernel, of 2,198 instructions, ran at about 1 ns per edge.

The segment now starts 2^61 bytes before address 0, and the address is masked. For any int index the offset is then provably in range, and the
constants fold away. Together with one memory arena on huge pages and a branch-free read of the combined message: 83 to 58 ms.

## Inlining

An access is several hundred bytes of bytecode and about ten calls deep.

| Attempt | Result |
|---|---|
| Eight lanes in eight local variables, in one method | Exceeded the inlining size limit: the weighted kernel called `getDouble` per edge |
| Lanes in an array, with a loop of eight | Inlined once and unrolled; less code |
| The same, as it then ran in some processes | Inlined into the partition loop, past the limits. `maxAlignMask` was 24% of the profile, and supersteps took 126 ms instead of 60. |
| **A method handle that is no constant, before each hot loop** (`CompilationBarrier`) | Each loop compiles alone. The slow case has not been seen since. |

`-XX:-ClipInlining` lifts the size limit for users' programs, whose `computeVertex` may have many accesses. It did not change the compiler's time.

## sun.misc.Unsafe

The guess was that the segment API makes warm-up slow, and with it the first recovery of a process. CPU time of one of 8 workers, for a job of 36
supersteps with one crash:

| Access | C2 compiler, whole job | C2, during recovery | Compute thread, during recovery |
|---|---|---|---|
| Segment, `-XX:-ClipInlining` | 3,418 ms | 391 ms | 339 ms |
| Segment | 3,228 ms | 334 ms | 318 ms |
| `Unsafe` | 3,969 ms | 515 ms | 381 ms |

No gain, so the supported API stays. The compiler is busy for seconds whatever the access, and a worker's first replay runs partly interpreted. A
training run with a crash for the AOT cache is the untried next step.

## The gather's lanes, again

The array of lanes cost a load and a store per edge. With `-XX:-ClipInlining`, eight local variables fit, but only just: the compiler stops inlining
at 18,000 nodes (`NodeCountInliningCutoff`), which is 20 to 26 off-heap accesses. CPU ms per superstep in the kernel, web graph, from profiles of
concurrent runs on a loaded machine:

| Kernel | ms |
|---|---|
| Lanes in an array | 182 |
| Local variables, and eight separate result stores, of which three or four stayed calls | 143 to 155 |
| **Local variables, one loop for the results, and the initial fill outside the method** | 120 |
| The same with `Unsafe`, or with constant `VarHandle`s | 122 and 130 |

The weighted kernel has eight more accesses and was not profiled again. Vector API gathers were not tried. In a whole cluster of 4 workers, the
compute threads' CPU time fell only from 609-660 to 579-595 ms per superstep, and the C2 compiler still used 140 to 150 ms per superstep between supersteps
20 and 100, up from 104 to 119, spread over hundreds of methods.

## The vertex loop

In `sssp` and `bfs`, `getValue`, `setValue` and even `getOutDegree` stayed calls. The probable cause is that superstep 0 supplies millions of profile counts before any other
branch has run. `CompileCommand=inline` for `VertexCursor` cut the loop's samples from 2,400 to 1,900. `computeVertex` then became too large to inline, so it has that command too.

The pattern also covered the cursor's constructor, and C2 then spent 2.1 s on four compilations of `PartitionRunner.runSuperstep`, with the hot loops queued behind it.
Excluding the constructor made that 0.17 s. Together with unpacked frontiers, a new cluster's first `bfs` jobs on the web graph went from 1,156, 717 and 532 ms to 948, 451 and 419.

## A cluster's first job

On a two-core machine, superstep 1 of a new process took 5 to 6 s instead of 1. The single C2 thread was busy with library code, and off-heap loops run many times slower until it reaches them.
The variants below ran PageRank for 200 iterations from raw files with 20M edges, on two workers with one thread. Each ran once on every machine of a series, in rotating order.
The figures are geometric means in seconds, over the 26 and 15 two-core machines that had completed all variants.

| Variant | To superstep 0 | Supersteps | Job |
|---|---|---|---|
| First series: defaults | 11.3 | 12.6 | 24.6 |
| C2 only after 100,000 invocations | 11.0 | 12.9 | 24.5 |
| Also C1 only after 1,500 | 10.6 | 13.7 | 25.0 |
| C2 only after 1,000,000 | 11.1 | 13.5 | 25.3 |
| No loop unrolling, predication or unswitching | 11.0 | 12.6 | 24.3 |
| `malloc` keeps freed memory | 11.3 | 12.7 | 24.7 |
| Second series: defaults | 9.0 | 9.9 | 19.5 |
| `sun.misc.Unsafe` | 8.2 | 9.7 | 18.5 |
| **Method profiles in the AOT cache** | 8.4 | 9.0 | 17.9 |

The guess that higher thresholds would shorten the job was wrong, although they cut C2's CPU time during a recovery from 350-500 to 55-105 ms. `Unsafe` gains 5%, but is deprecated for removal.

The profiles were kept. Five scoreboard rows with 100M edges on 16 cores took 80.7, 80.0 and 76.8 s with them, and 93.5, 87.1 and 87.2 s without, in alternating runs with equal hashes.
The training has no URLs and no R-MAT graph, and those two rows gained only 3 to 4%. Creating the cache takes about 25 s instead of 10.

## A trap that never recompiles

In the comparison with the peers, `sssp` took 2,173, 1,504 and 1,278 ms on the three graphs, although a new cluster's second job took 1,243, 981 and 1,062. We first blamed cache
lines shared by four threads, and then the placement. But the profiled worker was idle most of the time, and another spent 37% of its samples in the interpreter.

That cluster had begun with the grid, where no vertex lacks out-edges. `-Xlog:deoptimization=debug` showed 8,863 traps in one job at one branch of `computeVertex`, with the action
`none`: C2 had given up recompiling, so each partition entered the compiled loop and fell out of it. The probable cause is that its limit counts the recompilations of every inlined method,
and each off-heap access inlines about ten.

With `-XX:PerMethodRecompilationCutoff=-1`, a cluster that also began with the grid took 1,057, 729 and 614 ms and logged no such trap. The fault had hit one worker of four, so one
clean run is weak evidence that the flag removes it.
