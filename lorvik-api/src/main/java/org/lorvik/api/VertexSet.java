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
    return new VertexSet() {
      @Override
      public boolean containsId(long id) {
        return Arrays.binarySearch(sortedIds, id) >= 0;
      }

      @Override
      public int getSize() {
        return sortedIds.length;
      }
    };
  }
}
