package org.lorvik.engine.preparation.derived.update;

import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.preparation.derived.scan.DerivationTask;
import org.lorvik.engine.preparation.derived.scan.SortedIds;

/**
 * Consecutive vertices of one of an update's graphs, by ascending key. An absent graph has none.
 */
final class MergeInput implements AutoCloseable {
  private final @Nullable SortedIds ids;
  private final long vertexCount;
  private final long firstLookupKey;
  private long rank;
  private long endRank;

  MergeInput(DerivationTask task, int graph) {
    ids = task.hasGraph(graph) ? new SortedIds(task.getGraph(graph)) : null;
    vertexCount = task.hasGraph(graph) ? task.getGraph(graph).getVertexCount() : 0;
    firstLookupKey = task.getFirstKey(graph);
  }

  void selectRanks(long first, long end) {
    rank = first;
    endRank = end;
  }

  /**
   * Selects the keys from the first of {@code other} up to the one after its last, so that the
   * tasks cover all keys.
   */
  void selectKeysOf(MergeInput other) throws IOException {
    if (ids != null) {
      selectRanks(findBound(other, other.rank), findBound(other, other.endRank));
    }
  }

  boolean hasVertex() {
    return rank < endRank;
  }

  void skipVertex() {
    rank++;
  }

  byte[] getKey() throws IOException {
    return getIds().getKey(rank);
  }

  /** Compares the current key with {@code key}. After the last vertex, the result is positive. */
  int compareKey(byte[] key) throws IOException {
    return hasVertex() ? Arrays.compareUnsigned(getKey(), key) : 1;
  }

  long getIndex() throws IOException {
    return getIds().getIndex(rank);
  }

  long getLookupKey() throws IOException {
    return firstLookupKey + getIndex();
  }

  int getOutDegree() throws IOException {
    return getIds().getOutDegree(rank);
  }

  @Override
  public void close() {
    if (ids != null) {
      ids.close();
    }
  }

  private long findBound(MergeInput other, long otherRank) throws IOException {
    if (otherRank == 0) {
      return 0;
    }
    return otherRank == other.vertexCount
        ? vertexCount
        : getIds().countKeysBelow(other.getIds().getKey(otherRank));
  }

  private SortedIds getIds() {
    return Objects.requireNonNull(ids);
  }
}
