package org.lorvik.api;

import java.util.Arrays;
import java.util.stream.LongStream;

/** Vertices that the user named. Valid after the program's constructor has returned. */
public interface VertexSet {
  /** Returns whether the set has the vertex for which {@link Vertex#getId} returns {@code id}. */
  boolean containsId(long id);

  /** Returns the number of distinct vertices. */
  int getSize();

  /** Returns the set of {@code ids}, which may repeat. */
  static VertexSet forIds(LongStream ids) {
    long[] sortedIds = ids.sorted().distinct().toArray();
    long minId = Arrays.stream(sortedIds).min().orElse(0);
    long maxId = Arrays.stream(sortedIds).max().orElse(0);
    return new VertexSet() {
      @Override
      public boolean containsId(long id) {
        return id >= minId && id <= maxId && Arrays.binarySearch(sortedIds, id) >= 0;
      }

      @Override
      public int getSize() {
        return sortedIds.length;
      }
    };
  }
}
