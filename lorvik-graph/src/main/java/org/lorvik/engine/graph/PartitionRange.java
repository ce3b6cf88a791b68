package org.lorvik.engine.graph;

import java.util.stream.IntStream;
import org.lorvik.engine.proto.ShardAssignment;

/** The partitions from {@code first} up to, but not including, {@code end}. */
public record PartitionRange(int first, int end) {
  /** Returns the partitions of {@code shard}. */
  public static PartitionRange of(ShardAssignment shard) {
    return new PartitionRange(
        shard.getFirstPartition(), shard.getFirstPartition() + shard.getPartitionCount());
  }

  public boolean containsPartition(int partition) {
    return partition >= first && partition < end;
  }

  public IntStream streamPartitions() {
    return IntStream.range(first, end);
  }
}
