package org.lorvik.engine.preparation.order;

import java.io.IOException;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.proto.ClusteringState;

/**
 * Cuts the sources, ordered by sort key and then by id, into partitions with equal sums of
 * out-edges and sources. A large cluster spans several partitions.
 */
final class PartitionBounds {
  private static final long SAMPLES_PER_PARTITION = 64;
  private static final int MIN_SAMPLE_COUNT = 1 << 16;
  private static final int MAX_SAMPLE_COUNT = 1 << 22;

  /** The sort key and the id of each partition's first source. */
  private final long[] bounds;

  PartitionBounds(ClusteringState state) {
    bounds = state.getFirstKeysList().stream().mapToLong(Long::longValue).toArray();
  }

  /** Returns the limit of the uniform sample of the edges and the sources. */
  static long getSampleLimit(ClusteringState state) {
    long sampleCount =
        Math.clamp(
            state.getPartitionCount() * SAMPLES_PER_PARTITION, MIN_SAMPLE_COUNT, MAX_SAMPLE_COUNT);
    return VertexKeys.getLimit(sampleCount, state.getEdgeCount());
  }

  /** Sets the bounds to quantiles of {@code samples}, which are records (sort key, source id). */
  static void chooseBounds(RecordSorter samples, ClusteringState.Builder state) throws IOException {
    long sampleCount = samples.getRecordCount();
    long[] position = {0};
    samples.scanRecords(
        (sortKey, id, _) -> {
          long partition = position[0]++ * state.getPartitionCount() / sampleCount;
          while (state.getFirstKeysCount() <= 2 * partition) {
            state.addFirstKeys(sortKey).addFirstKeys(id);
          }
        });
    // A source with the edges of several partitions makes their bounds equal.
    for (int index = 2; index < state.getFirstKeysCount(); index += 2) {
      if (state.getFirstKeys(index + 1) == state.getFirstKeys(index - 1)) {
        state.addEmptyPartitions(index / 2 - 1);
      }
    }
  }

  /** Returns the last partition whose bound is at most the given source, or else 0. */
  int findPartition(long sortKey, long id) {
    int partition = 0;
    for (int length = bounds.length / 2; length > 1; ) {
      int half = length >>> 1;
      int bound = 2 * (partition + half);
      boolean isReached =
          bounds[bound] == sortKey ? bounds[bound + 1] <= id : bounds[bound] < sortKey;
      partition += isReached ? half : 0;
      length -= half;
    }
    return partition;
  }
}
