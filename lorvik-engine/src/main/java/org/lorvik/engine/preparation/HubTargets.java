package org.lorvik.engine.preparation;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.proto.EdgeDirection;

/**
 * Chooses the counted partials of a layout. A partial costs a sort in every superstep, so only
 * partitions that would receive far more messages than the others get any.
 */
final class HubTargets {
  private static final int MAX_DIRECT_LOAD_FACTOR = 2;
  // A hub's row keeps fewer direct senders than this from each other partition.
  private static final int MIN_SOURCE_COUNT = 32;

  private final long[] firstIndexes;
  private final long[] messageCounts;
  private final long maxDirectMessageCount;
  private final boolean isEmpty;

  HubTargets(StoredGraph graph, EdgeDirection direction) {
    EdgeDirection reverse =
        switch (direction) {
          case OUT -> EdgeDirection.IN;
          case IN -> EdgeDirection.OUT;
          default -> direction;
        };
    firstIndexes = graph.getFirstVertexIndexes();
    messageCounts =
        IntStream.range(0, graph.getPartitionCount())
            .mapToLong(partition -> PartitionEdges.countEdges(graph, partition, reverse))
            .toArray();
    maxDirectMessageCount =
        MAX_DIRECT_LOAD_FACTOR * Arrays.stream(messageCounts).sum() / messageCounts.length;
    isEmpty = Arrays.stream(messageCounts).max().orElseThrow() <= maxDirectMessageCount;
  }

  /** Returns how many of a partition's {@code vertexCount} vertices must share a partial. */
  static int getMinSourceCount(int vertexCount) {
    return Math.clamp(vertexCount / MIN_SOURCE_COUNT, 2, MIN_SOURCE_COUNT);
  }

  boolean isEmpty() {
    return isEmpty;
  }

  /** Returns whether the partition of {@code target} receives partials. */
  boolean containsIndex(long target) {
    int position = Arrays.binarySearch(firstIndexes, target);
    int partition = position < 0 ? -position - 2 : position;
    // Empty partitions repeat a bound.
    while (firstIndexes[partition + 1] <= target) {
      partition++;
    }
    return messageCounts[partition] > maxDirectMessageCount;
  }
}
