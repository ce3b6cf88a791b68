package org.lorvik.engine.preparation.layout;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The vertices that may receive counted partials: those of the partitions that {@link HubSampler}
 * chose.
 */
final class HubTargets {
  // A hub's row keeps fewer direct senders than this from each other partition.
  private static final int MIN_SOURCE_COUNT = 32;

  private final NavigableMap<Long, Long> endIndexesByFirst = new TreeMap<>();

  HubTargets(long[] firstIndexes, List<Integer> partitions) {
    partitions.forEach(each -> endIndexesByFirst.put(firstIndexes[each], firstIndexes[each + 1]));
  }

  /** Returns how many of a partition's {@code vertexCount} vertices must share a partial. */
  static int getMinSourceCount(int vertexCount) {
    return Math.clamp(vertexCount / MIN_SOURCE_COUNT, 2, MIN_SOURCE_COUNT);
  }

  boolean isEmpty() {
    return endIndexesByFirst.isEmpty();
  }

  boolean containsIndex(long target) {
    Map.Entry<Long, Long> range = endIndexesByFirst.floorEntry(target);
    return range != null && target < range.getValue();
  }
}
