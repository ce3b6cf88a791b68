# `louvain` fails on workers that hold little more than one partition (open)

**Found by** a model tester, with `memory/louvain_exceeds_worker`: 3M weighted R-MAT edges in 64 partitions, on two workers of 16M.

**Cause.** `NodePlacement` gathers the second level in few partitions, by a limit on the *mean* group. The job fails in superstep 82, when `received_rows` grows from 5.6 to 8.3 MB and needs both buffers.
That is only the first obstacle. On workers of 512M, the largest partition of that level had:

| Array | Elements | MB, without unused capacity |
|---|---|---|
| Received partial rows | 1,846,370 words | 14.8 |
| Their slots, a scratch array | 923,185 | 3.7 |
| The level's neighbours and weights | 619,940 edges | 7.4 |

`Contraction.buildGraph` pins all three, which is 26 MB. The level alone would fit.

**Options.** These were judged from the sizes above. None was built.

| Option | Verdict |
|---|---|
| Grow an array to its exact size, or copy it through the spill file | Only moves the failure to `buildGraph` |
| Store a slot in place of each key, and drop the scratch array | 12 bytes per entry still make 18 MB with the level, and a checkpoint of an earlier release has the old rows |
| Smaller groups, or groups by their real size | The placement decides which moves are concurrent, so the output changes. It must not depend on the memory either |
| Merge the rows as they arrive | A node's rows are summed in reverse order of arrival, which also orders its neighbours. The output changes |
| Keep the rows in several arrays by node range, and build one range per superstep | Keeps the output, if the keys are interned in order of arrival. It needs new arrays and a new phase, beside the old ones for unfinished jobs, and a growth of the level's arrays that does not pin two copies |
| Partition arrays whose pages are pinned one at a time | Fixes the whole kind, for users' programs too. It changes `NativeArray`, whose single address every access relies on for its speed |

**A fix needs** one of the last two. Until then, raise `--worker-memory`.
