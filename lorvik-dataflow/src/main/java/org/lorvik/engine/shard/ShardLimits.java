package org.lorvik.engine.shard;

import java.util.List;
import org.lorvik.engine.exchange.ShardChannel;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.graph.SectionTable;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.ShardAssignment;

/** Refuses a shard whose vertices, export slots or ghosts cannot be indexed by int. */
final class ShardLimits {
  private ShardLimits() {}

  static void checkShard(StoredGraph graph, List<ShardChannel> channels, ShardAssignment shard) {
    SectionTable vertices = graph.getAdjacencyTable(EdgeDirection.OUT);
    checkCount(vertices, SectionKind.DEGREES, "vertices", shard);
    for (ShardChannel channel : channels) {
      channel.checkCounts((table, kind, name) -> checkCount(table, kind, name, shard));
    }
  }

  static void checkCount(SectionTable table, SectionKind kind, String name, ShardAssignment shard) {
    PartitionRange range = PartitionRange.of(shard);
    long count = table.sumElementCounts(kind, range);
    if (count >= Integer.MAX_VALUE) {
      throw new JobFailedException(
          ("one worker would load partitions %d to %d with %d %s, but the limit is %d;"
                  + " start more workers, also on the same machines")
              .formatted(range.first(), range.end() - 1, count, name, Integer.MAX_VALUE - 1));
    }
  }
}
