# Journal

Each entry records one design decision: the problem, the options with their numbers, and the choice. It describes the code at its time; [docs/](../docs) describes today's.
[bugs/](bugs) has one report per bug.

## Input and output

- [Reading only committed files](committed-files.md)
- [Graph generators](graph-generators.md)
- [Reading tables by fixed rules](input-contract.md)
- [Rules instead of guesses in the text readers](input-evidence.md)
- [Filtering an input while it is imported](input-filters.md)
- [Input readers](input-readers.md)
- [An input is one version](input-versions.md)
- [Output files](output-files.md)
- [Output ownership](output-ownership.md)
- [The output's replicas, and the end of a job](output-replicas.md)
- [Parquet input: memory and table directories](parquet-input.md)
- [Listing and skipping partition directories](partition-listing.md)
- [Three inputs that were silently ignored](program-inputs.md)
- [String ids](string-ids.md)
- [Unsigned 64-bit ids](unsigned-ids.md)
- [Joining tables to the vertices](vertex-values.md)
- [The time from the last superstep to the output](output-speed.md)

## Import and stored graphs

- [Graph import and layouts](graph-import.md)
- [Import in batches](import-batches.md)
- [Resolving each distinct id once per chunk](import-chunks.md)
- [Repeating only the lost tasks of an import](import-recovery.md)
- [Shuffling by source before resolving ids](import-source-shuffle.md)
- [Layouts without sorts, and packed](layout-stages.md)
- [Shuffle files on the workers' disks](local-shuffle.md)
- [Generating, importing and laying out 40 billion edges](preparation-at-scale.md)
- [Ids in a clustered graph](vertex-ids.md)
- [A vertex order from the edges](vertex-order.md)
- [Importing by rows](import-by-rows.md)
- [Clustering before the ids are numbered](clustering-by-rows.md)
- [Keeping a partition on its worker during the import](resident-import.md)
- [The first load and the import's local copies](load-locality.md)
- [Clustering by votes over small samples](clustering-by-samples.md)
- [Derived graphs](derived-graphs.md)
- [The import on 300 machines](import-at-300-machines.md)
- [The import's CPU time and bytes](import-cpu.md)
- [Scheduling a stage's tasks on unequal machines](stage-scheduling.md)

## Storage

- [Hadoop connectors are read-only](hadoop-connectors.md)
- [Permanent storage errors](permanent-storage-errors.md)
- [Retrying throttled S3 requests](s3-throttling.md)
- [Storage backends](storage-backends.md)

## Supersteps and algorithms

- [Bundles that travel with reports and commands](attached-bundles.md)
- [Variable-length messages and vertex state](bytes-values.md)
- [Channel kinds](channel-kinds.md)
- [Following paths within a partition](eager-delivery.md)
- [Sending while a superstep computes](early-delivery.md)
- [Getting received values to the partitions](import-staging.md)
- [Off-heap access and the JIT compiler](jit-compilation.md)
- [Label propagation in proportion to its changes](label-propagation-changes.md)
- [The most frequent label](label-propagation-mode.md)
- [Louvain: phases in one job, on partition arrays](louvain.md)
- [Monotone channels](monotone-channels.md)
- [The bits of a NaN](nan-bits.md)
- [Bitmaps for searches](search-bitmaps.md)
- [Imports that many partitions read](shared-imports.md)
- [When a vertex sends its distance](shortest-paths-window.md)
- [The fixed cost of a superstep](superstep-fixed-cost.md)
- [One rule for supersteps and redo](superstep-protocol.md)
- [Making the AOT cache's profiles count](aot-profiles.md)
- [Batch programs](batch-programs.md)
- [Shortening the end of a search](chain-shortcuts.md)
- [Label propagation: exact changes and a sparse history](label-propagation-history.md)
- [Louvain: clusters within partitions](louvain-clusters.md)
- [Fewer bits per value](message-precision.md)
- [A search's filters on many workers](search-filters.md)
- [Shared rows](shared-rows.md)
- [Fewer instructions per PageRank superstep](superstep-instructions.md)
- [Predicted differences](predicted-differences.md)
- [A dense superstep's CPU time at the main job's shape](dense-superstep-profile.md)
- [Vector channels](vector-channels.md)
- [Harmonic centrality in passes](hyperball.md)
- [PageRank for many topics](topic-ranks.md)
- [Predecessors](predecessors.md)
- [Strongly connected components](strong-components.md)
- [Why a superstep is slow on 300 machines](supersteps-at-scale.md)
- [The targets of the other algorithms](algorithm-targets.md)

## Memory

- [Memory at ten times each script's size](memory-at-ten-times.md)
- [An adopter that runs out of memory](memory-overdraft.md), superseded by [the buffer manager](buffer-manager.md)
- [Placement beyond memory](memory-placement.md)
- [One budget per process](process-budget.md)
- [Point-to-point messages: copies and spilling](point-to-point-memory.md)
- [Evictable channels](evictable-channels.md)
- [Packed rows, and the rest of PageRank's memory](packed-rows.md)
- [Memory at the harder target's size](memory-at-full-size.md)
- [Reusing freed memory](freed-memory.md)

## Network and security

- [Encryption by default](default-encryption.md)
- [TLS on the HTTP API](http-tls.md)
- [Flow control and acknowledgements between workers](link-flow-control.md)
- [Routing frames among many workers](routing.md)
- [Transport](transport.md)

## Logs, checkpoints, recovery and moves

- [The adopter map, and the speed of a redo](adopter-map.md)
- [The checkpoint after a recovery](checkpoint-after-recovery.md)
- [When to take a checkpoint](checkpoint-trigger.md)
- [Differential checkpoints](differential-checkpoints.md)
- [Incremental peer checkpoints](incremental-peer-checkpoints.md)
- [Shares in proportion to speed](load-balancing.md)
- [The message log and the page cache](log-page-cache.md)
- [The message log's encoding](message-log.md)
- [A shorter barrier for moves](move-barrier.md)
- [The time that a crash costs after its stall](moves.md)
- [Checkpoints on peers](peer-checkpoints.md)
- [Keeping the previous checkpoint](previous-checkpoint.md)
- [Where recovery differs from the three papers](prior-work.md)
- [The path of a recovery](recovery-path.md)
- [Where the lost partitions go](recovery-placement.md)
- [Loading on suspicion](speculative-loads.md)
- [Standby copies of the topology](standby-copies.md)
- [Failure domains](failure-domains.md)
- [A notice is a checkpoint](notices.md)
- [Moves by pre-copy](precopy.md)
- [Whole values only for new shards](move-keyframes.md)
- [A recovery that does not wait for storage](replay-shards.md)
- [Workers that join during a recovery share it](shared-recovery.md)
- [The leader's bytes for an epoch](epoch-messages.md)
- [A move must already have paid](move-evidence.md)
- [The first placement, and what a balancer can gain](first-placement.md)

## Coordinator and failures

- [Blocking calls and retry loops](blocking-calls.md)
- [Consensus on Ratis](consensus.md)
- [Detecting a dead machine](dead-machines.md)
- [False evictions on busy machines](failure-detection.md)
- [One component decides about failures](failure-handler.md)
- [Failures that a program catches](hidden-failures.md)
- [Infinite loops in users' programs](infinite-loops.md)
- [What can make a job FAILED](job-failure-audit.md)
- [Bounding a coordinator's memory](job-history.md)
- [Sharing the workers between jobs](job-scheduling.md)
- [A job's states and error codes](job-state-machine.md)
- [Where a jar's master runs](master-process.md)
- [The metadata version](metadata-version.md)
- [Processes of different versions](mixed-versions.md)
- [Keeping overloaded workers in the cluster](overloaded-workers.md)
- [Checking a program at submission](submission-checks.md)
- [Starved hosts](starved-hosts.md)

## Tests and tools

- [Bounds checks on native memory in tests](bounds-checks.md)
- [The duration of `mvn verify`](build-time.md)
- [What the checkers excuse](checker-exceptions.md)
- [The dashboard's authentication, failover and rendering](dashboard.md)
- [The cost of the end-to-end tests](end-to-end-test-cost.md)
- [The engine's modules](engine-modules.md)
- [Library contracts](library-contracts.md)
- [Starting and stopping the processes of a local cluster](local-cluster-processes.md)
- [One harness for the process tests](process-test-harness.md)
- [The promise check of release 0.2](promise-check-0.2.md)
- [The promise check](promise-check.md)
- [TLS in the Python client](python-client.md)
- [The seeded simulator](simulator.md)
- [Start-up time of the command line and of local clusters](start-up-time.md)
- [The test kit](test-kit.md)
- [The promise check with spilling, domains and shared clusters](promise-check-shared-clusters.md)

## Suspected bugs and their verdicts

- [Weaknesses that earlier notes left unsettled](earlier-entries.md)
- [A failed directory fsync is retried](lead-directory-sync-retry.md)
- [A machine that is silent for 400 ms is evicted](lead-short-host-silence.md)
- [A lone text line among integer files](lead-text-line-among-integer-files.md)
- [Refuted: a vertex-id value of -1 on an unsigned graph](lead-unsigned-vertex-id-value.md)
- [Verdicts on leads](lead-verdicts.md)
- [Suspected bugs without a test](leads.md)
- [Where the manual promised less than the requirements](weaker-promises.md)
- [Saving shards without a barrier](saved-shards.md)
- [Twelve contradictions between the documents](contradictions.md)
- [Running every test after many fixes at once](whole-suite.md)
- [Final checks of the bug round](final-checks.md)

## Measurements and history

- [The cost of the bug fixes since 594b93c](correctness-cost.md)
- [What the fixes since `950fe023` cost on one machine](cost-of-fixes.md)
- [What faults cost at `5a6f53c0`](fault-costs.md)
- [Earlier benchmarks](earlier-benchmarks.md)
- [Crashes and peers on separate machines, up to release 0.1.0](earlier-scaling.md)
- [Scaling of the earlier releases](scaling-of-earlier-releases.md)
- [The first complete version](first-complete-version.md)
- [Goodput on 30 machines](goodput.md)
- [1,000 workers on one machine](many-local-workers.md)
- [Comparing with other engines](peer-comparison.md)
- [Running on separate machines](separate-machines.md)
- [The new exchange, import and recovery on sixteen machines](sixteen-machines.md)
- [The brief's size and the harder target](full-size.md)
- [The main job on 64 and 300 machines](sixty-four-machines.md)
