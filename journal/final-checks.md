# Final checks of the bug round

**Question.** After the last fixes, do 20,000 new seeds pass, and all process tests? How many local workers fit into 62 GiB, and do they lose 5% with equal bytes and no other eviction?

The seeds take half an hour of 8 cores, the process tests ten hours in all, and the workers more than 32 GiB. The smallest cluster that answers this is one machine with 32 cores.

## Result

| Check | Commit | Result |
|---|---|---|
| 20,000 new seeds | `0f7b9c09` | Three failed: two for [a repaired link](bugs/repaired-link-evicts-worker.md), one for [the simulator's timeout](lead-verdicts.md) |
| 20,000 further seeds | `8d8bf315` | All passed |
| 400 local workers, 20 killed in superstep 5 of 10; 50M vertices and 1B edges | `0f7b9c09` | 71 s, no other eviction, and the checksum of a failure-free job on two workers. 11 of 62 GiB remained, so 1,000 do not fit. |
| A stored graph, unfinished jobs and jars of the four releases | `5a6f53c0` | 41 of 41 checks for each |
| A model's record of 57 jobs under 36 faults, checked against the promises | `5a6f53c0` | No wrong value. It led to [one bug](bugs/notices-with-overtaken-jobs.md). |

Git's union merge of the README restored removed rows of the known issues three times. The runner's comparison with the manifest found it.
