# Reusing freed memory

## Problem

[On 64 virtual machines](sixty-four-machines.md), page faults took 8.9 of the 110 core-seconds that a worker spent in the import, and a quarter of its CPU time in the load and superstep 1.
Each task allocates its sort buffers anew, and glibc maps and unmaps blocks of that size. These guests return free pages to their host, so a fault also needs the host.

An [earlier trial](jit-compilation.md#a-clusters-first-job) of the same idea gained nothing. It had 10M edges per worker, whose buffers are below glibc's threshold.

## Options

| Option | Outcome |
|---|---|
| The manager's cache of free blocks | Not built. It matches capacities, so a later stage or the graph could not use the pages, and it rounds sizes up. |
| Only `mmap_max=0` and no trimming | The measurement below. Freed pages would stay resident beside a full memory limit. |
| **The same, with `malloc_trim` once freed and live bytes could exceed the limit** | Chosen. The count ignores reuse, so it trims too early and never too late. |

One run each on the 64 machines, with the other import changes. Core-seconds are means per machine.

| | glibc's defaults | Freed memory stays |
|---|---|---|
| The worker's system time to superstep 0 | 26.7 | 19.1 |
| The machine's CPU time | 134.6 | 125.2 |
| Seconds to superstep 0 | 118.2 | 110.5 |
| Superstep 1, seconds | 4.7 | 3.1 |

Workers with less than 1 GiB in a local cluster keep glibc's defaults, because a thousand of them share one machine.
