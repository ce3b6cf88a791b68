package org.lorvik.engine.shard;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.proto.ShardAssignment;

/** The partitions of dropped shards, which new shards take instead of reading them. */
final class ReusablePartitions implements AutoCloseable {
  /** A partition, which owns its topology here, and the last superstep that it completed. */
  record Entry(Partition partition, int superstep) {}

  private final List<ShardAssignment> successors;
  private final Map<Integer, Entry> entries = new HashMap<>();

  ReusablePartitions(List<ShardAssignment> successors) {
    this.successors = successors;
  }

  /** Keeps the partition if a successor has it, and frees it otherwise. */
  void addPartition(Partition partition, int superstep) {
    int id = partition.getTopology().getPartition();
    if (successors.stream().anyMatch(shard -> PartitionRange.of(shard).containsPartition(id))) {
      entries.put(id, new Entry(partition, superstep));
    } else {
      freePartition(partition);
    }
  }

  @Nullable Entry takeEntry(int id) {
    return entries.remove(id);
  }

  @Override
  public void close() {
    entries.values().forEach(entry -> freePartition(entry.partition()));
    entries.clear();
  }

  private static void freePartition(Partition partition) {
    partition.close();
    partition.getTopology().close();
  }
}
