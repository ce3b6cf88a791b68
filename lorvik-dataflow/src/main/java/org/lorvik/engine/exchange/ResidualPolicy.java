package org.lorvik.engine.exchange;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.lorvik.engine.graph.PartitionMemory;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.proto.ShardAssignment;

/**
 * Decides whether one worker keeps the optional histories of residuals. They are allocated
 * supersteps later, so it uses the estimated memory of all shards and channels. Thread-safe.
 */
public final class ResidualPolicy {
  private final PartitionMemory partitionMemory;
  private final List<ShardChannel> channels;
  private final BufferManager manager;
  // Exporters keep the first subscription of a shard id, even if its inboxes are built again.
  private final Set<Integer> acceptingShardIds = ConcurrentHashMap.newKeySet();
  private volatile boolean canSendResiduals;

  ResidualPolicy(
      PartitionMemory partitionMemory, List<ShardChannel> channels, BufferManager manager) {
    this.partitionMemory = partitionMemory;
    this.channels = channels;
    this.manager = manager;
  }

  /** Lets {@code ownShards} send residuals if a quarter of the memory stays free. */
  public void setOwnShards(List<ShardAssignment> ownShards) {
    canSendResiduals = estimateBytes(ownShards) <= manager.getLimitBytes() / 4 * 3;
  }

  public boolean canSendResiduals() {
    return canSendResiduals;
  }

  /**
   * Makes {@code shardId} accept residuals if {@code ownShards} need at most half of the memory,
   * and at most half is in use, by any job. A subscription cannot be withdrawn.
   */
  void requestResiduals(int shardId, List<ShardAssignment> ownShards) {
    if (Math.max(manager.getUsedBytes(), estimateBytes(ownShards)) <= manager.getLimitBytes() / 2) {
      acceptingShardIds.add(shardId);
    }
  }

  boolean acceptsResiduals(int shardId) {
    return acceptingShardIds.contains(shardId);
  }

  /** Returns the memory of {@code shards} with the histories of both directions. */
  private long estimateBytes(List<ShardAssignment> shards) {
    long bytes = 0;
    for (ShardAssignment shard : shards) {
      PartitionRange range = PartitionRange.of(shard);
      for (int partition = range.first(); partition < range.end(); partition++) {
        bytes += partitionMemory.estimateBytes(partition);
      }
      for (ShardChannel channel : channels) {
        bytes += channel.estimateResidualBytes(range);
      }
    }
    return bytes;
  }
}
