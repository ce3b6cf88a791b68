# The histories of residuals failed a job that fitted without them

**Found by** a model tester. A program with 12 always-dense channels, on 64M workers with a spill budget of 4M, failed with `MEMORY_LIMIT_EXCEEDED` only if it sent residuals.

**Cause.** Each inbox compared its own need with the free memory, before any values or histories were allocated, so all channels and shards counted the same bytes. Senders did likewise.

**Fix.** `ResidualPolicy` adds the placement's estimate of all the worker's shards to the histories of all channels. Subscribers need that to fit in half of the memory, and senders in three quarters.

The decision belonged to the inbox, but exporters keep the first subscription of a shard id. An inbox that was built again with the same id could decline, and then fail with "received residuals without requesting them".
That was found by reading, and shown only in a unit test. The decision now belongs to the shard id, for as long as the worker has the job. A worker that resets the job loses its shards.

**Not fixed.** A subscription still cannot be withdrawn. A worker that later gets over twice its share keeps the earlier shards' received histories, at most about a sixth of its memory, and may spill them. The estimate omits point-to-point messages.
A withdrawal must replace the subscription at every exporter, and drop the retained residuals, in one epoch change.

**Cost.** A worker near half of its memory now declines residuals; not timed. **Tests.** `ResidualPolicyTest`, `memory/residual_history_exceeds_memory`.
