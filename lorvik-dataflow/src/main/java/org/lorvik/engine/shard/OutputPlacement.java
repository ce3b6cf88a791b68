package org.lorvik.engine.shard;

import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.storage.ReplicaHint;

/**
 * Assigns output files to writers, and their replicas to hosts. A file whose first row has rank r
 * goes to the shard with vertex index r, so each shard gets about as many rows as it has. In id
 * order, they are mostly its own. Each further replica rotates r by a fixed share of the vertices,
 * so a host stores replicas in proportion to its rows too.
 */
final class OutputPlacement {
  private static final int REPLICA_COUNT = 3;

  private final NavigableMap<Long, ShardAssignment> shardsByFirstIndex = new TreeMap<>();
  private final long vertexCount;
  private final Function<ShardAssignment, String> hostByShard;
  private final Set<String> hosts;

  /**
   * @param firstIndexes each partition's first vertex index, followed by the vertex count
   * @param shards all shards in partition order
   */
  OutputPlacement(
      long[] firstIndexes,
      List<ShardAssignment> shards,
      Function<ShardAssignment, String> hostByShard) {
    this.hostByShard = hostByShard;
    vertexCount = firstIndexes[firstIndexes.length - 1];
    shards.forEach(shard -> shardsByFirstIndex.put(firstIndexes[shard.getFirstPartition()], shard));
    hosts = shards.stream().map(hostByShard).collect(Collectors.toUnmodifiableSet());
  }

  ShardAssignment findWriter(long firstRank) {
    return Objects.requireNonNull(shardsByFirstIndex.floorEntry(firstRank)).getValue();
  }

  ReplicaHint createReplicaHint(long firstRank) {
    return new ReplicaHint(
        IntStream.range(0, REPLICA_COUNT)
            .mapToObj(
                replica ->
                    findWriter((firstRank + vertexCount * replica / REPLICA_COUNT) % vertexCount))
            .map(hostByShard)
            .toList(),
        hosts);
  }
}
