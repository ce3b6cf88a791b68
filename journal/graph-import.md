# Graph import and layouts

## Problem

Text must become partitions whose bytes depend only on the edges, in bounded memory, with retried tasks and nothing per pair of partitions.
The goals were 200M edges in about 10 s on 16 threads (800 ns of CPU per edge) and 1B edges in about 25 GB.

Timings are only a guide: 5 threads on a shared 32-core machine with a load average of 10 to 16, 3M vertices and 60M edges, text to the
`out-combined` layout, with the input in the page cache. The same build varied by up to 70%. The timed runs' edge and vertex totals were looked at, but not their layouts.

`preparation-at-scale.md` has the later changes: one shuffle for small ids, none for generated graphs, and two levels between many tasks.

## Design

| Choice | Alternative (reasoned, not built) | Why |
|---|---|---|
| Shuffle through storage | Supersteps on the message log | No checkpoint or log protocol for import; a retry only rereads files |
| Tasks write sorted runs with a block index | Parse, sample, then scatter into buckets | Readers select key ranges later, so the bounds need not be known while parsing: one pass fewer |
| Shuffle by target, then by source | Shuffle by source, and look targets up in the whole id map | The map has 16 GB at 2B sparse ids. It would save a shuffle for small graphs, as a second code path |
| One external sorter for shuffles and for work within a partition | Sort a partition in memory | A hub's partition would need 32 bytes per edge |
| Targets bit-packed | 4 bytes, or delta coding | 22 bits at 3M vertices, with random access and no decoding on load |
| Provisional slot numbers from an upper bound | A stage that counts slots first | One stage fewer; receivers convert ascending slots in one scan |
| In-edges only on demand | Always | PageRank does not read them |
| Task count at most √(edges / 16,384) | A fixed multiple of the threads | Reads grow with the square of the task count |

Task 0 of a stage deletes the runs that the previous stage read. Deleting them in the planning step before it is unsafe, since a new leader may repeat the
previous stage. Deleting them one planning step later keeps two shuffles beside the final files: about 36 instead of 26 bytes per weighted edge, summed from measured sizes.

The edge sample keeps hashes below a limit that falls with the edge count, so each task keeps a superset without knowing the total. Vertices use the 16,384
smallest hashes instead, because a count of vertex lines would depend on duplicates. With 128 edge samples per partition, costs on `web` ranged from
29,498 to 64,095 around a mean of 49,645. On `rmat` they ranged from 0 to 151,240; a vertex is never split.

## Tuning

CPU seconds of all tasks. One run each, in sequence; the last three rows each change the second.

| Variant | web | rmat |
|---|---|---|
| Sort buffers as large as task memory (512 MB) | 34.6 | 46.1 |
| Buffers of 32 MB, and ids decoded by address instead of through a `MemorySegment` | 26.3 | 37.8 |
| Insertion sort up to 16 records instead of 40 | 26.9 | 35.2 |
| No most-significant-digit pass above 32,768 records | 25.9 | 33.5 |
| That pass with 6 bits instead of 8 | 25.2 | 37.4 |

The second row has two changes that were not timed apart. Id decoding was 4% of the profile on `web`, and system time for large buffers 3 to 7 s in each of two stages.
Peak off-heap memory fell from 1.9 GB to 0.3 GB. The other differences are within the noise. We kept 24 records, and that pass above 2^20 records.

Two alternating rounds:

| Variant | web | rmat |
|---|---|---|
| First version | 25.9, 43.6 | 43.6, 49.2 |
| Final | 21.0, 30.4 | 38.1, 39.3 |
| Final, with the first shuffle sorted by key only | 22.5, 31.0 | 42.3, 41.9 |

Wrong guesses: that the largest possible runs are best, that cache-sized radix passes pay at a million records, and that skipping the sort of ties saves time.

The final version takes 350 to 660 ns of CPU per edge. Projected to 200M edges on 16 threads that is 4.4 to 8.2 s, plus whatever part of writing 1.2 GB durably does not overlap.
Sorting was 40 to 50% of the first version's profile. Untried: 8-byte records when key and value fit, and building exports in the adjacency stage to overlap its fsync.

## Skew

9M vertices, 12M edges, a hub with 3M in-neighbours, and 16 MB for each of 5 tasks: the sampled off-heap peak was 75 MB, for `out-combined` and for `both-plain`.

## Cleanup

Rejected attempts left their files in `layouts/`. Deleting the files that the manifest does not name is unsafe: after a failover a stage can run again,
while another job already reads the first result, and a late planning step can still publish it. So attempts write to a staging directory, the planning step
moves the accepted files before it writes the manifest, and nothing shared is ever deleted. The coordinator deletes the last runs once the graph is committed.

## Partition costs

Out-edges plus vertices ignored what a hub receives. The cost is now the layout's entries, plus 4 for each vertex, import and export slot.
The factor 4 is a guess, not a measurement, and the entries of partials are estimated from their section's size.

## Unwritable output

Storage reports a missing bucket and an outage with the same exception type, so the first planning step cannot classify a failed probe of the output by itself.
It fails the job if the probe fails 3 times while the cluster's own storage accepts writes. An outage of only the output's storage at that moment fails the job too, before any work.
The simulator later found a job that failed when storage dropped requests at random, and five probes of the output failed with one successful probe elsewhere after each. It now takes eight successes after each failure.
