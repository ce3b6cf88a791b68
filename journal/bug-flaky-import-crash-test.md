# `survivesCrashDuringImport` failed under load

CI showed a second `worker_lost` with 8 partitions. The test assumed that a stopped worker keeps the import from ending, so that both kills hit the import. A sleep of 20 s before the kills showed two reasons why it did not:

- The heartbeat timeout evicts the stopped worker (`pagerank`).
- The `bfs` graph has fewer tasks than workers, so the stopped worker got none. This remained after our first fix, which was only the timeout.

The product was right in both cases. The test is now `ImportCrashTest`, with the same graphs, faults and assertions. Its cluster never evicts for silence, comment lines raise the input's task count, and it asserts that count.
It passes with the sleep. There is no cost.
