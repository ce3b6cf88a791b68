package org.lorvik.engine.preparation.derived.update;

import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.preparation.derived.scan.DerivationTask;
import org.lorvik.engine.preparation.derived.scan.SortedIds;
import org.lorvik.engine.preparation.sort.RecordBatch;

/**
 * Consecutive vertices of one of an update's graphs, by ascending id, in batches. An absent graph
 * has none.
 */
final class MergeInput implements AutoCloseable {
  private static final int MAX_BATCH_BYTES = 256 << 10;

  /**
   * Per vertex of the batch: the 64 bits of an integer id, its index, and its out-degree in id
   * order.
   */
  final RecordBatch batch = new RecordBatch();

  final long firstLookupKey;

  /** The batch's ids if they are strings. */
  final byte[][] strings = new byte[RecordBatch.CAPACITY][];

  int position;

  private final @Nullable SortedIds ids;
  private final long vertexCount;
  final boolean hasStringIds;
  private final boolean isUnsigned;

  /** The rank after the batch. */
  private long rank;

  private long endRank;

  MergeInput(DerivationTask task, int graph) {
    ids = task.hasGraph(graph) ? new SortedIds(task.getGraph(graph)) : null;
    vertexCount = task.hasGraph(graph) ? task.getGraph(graph).getVertexCount() : 0;
    isUnsigned = task.hasGraph(graph) && task.getGraph(graph).getProperties().getUnsignedIds();
    hasStringIds = task.getGraph().getDictionary() != null;
    firstLookupKey = task.getFirstKey(graph);
  }

  void selectRanks(long first, long end) {
    rank = first;
    endRank = end;
  }

  /**
   * Selects the ids from the first of {@code other} up to the one after its last, so that the tasks
   * cover all ids.
   */
  void selectIdsOf(MergeInput other) throws IOException {
    if (ids != null) {
      selectRanks(findBound(other, other.rank), findBound(other, other.endRank));
    }
  }

  boolean hasVertex() {
    return position < batch.count;
  }

  boolean needsBatch() {
    return position == batch.count && rank < endRank;
  }

  /** Loads the next batch if this one is consumed. */
  void loadBatch() throws IOException {
    if (!needsBatch()) {
      return;
    }
    getIds().readVertices(rank, endRank, batch);
    if (hasStringIds) {
      int count = 0;
      for (int byteCount = 0; count < batch.count && byteCount < MAX_BATCH_BYTES; count++) {
        strings[count] = getIds().getKey(rank + count);
        byteCount += strings[count].length;
      }
      batch.count = count;
      Arrays.fill(strings, count, strings.length, new byte[0]);
    }
    batch.addToColumn(batch.keys, isUnsigned ? Long.MIN_VALUE : 0);
    rank += batch.count;
    position = 0;
  }

  /** Compares the current ids of two inputs that both have a vertex. */
  int compareIds(MergeInput other) {
    if (hasStringIds) {
      return Arrays.compareUnsigned(strings[position], other.strings[other.position]);
    }
    long bits = batch.keys[position];
    long otherBits = other.batch.keys[other.position];
    int signOrder = Boolean.compare(isUnsigned || bits >= 0, other.isUnsigned || otherBits >= 0);
    return signOrder != 0 ? signOrder : Long.compareUnsigned(bits, otherBits);
  }

  long getIndex() {
    return batch.values[position];
  }

  int getOutDegree() {
    return (int) batch.weights[position];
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
