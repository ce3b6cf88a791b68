package org.lorvik.engine.preparation.order;

import java.io.IOException;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.proto.ClusteringState;

/**
 * Cuts the sources, ordered by sort key, into partitions with equal sums of out-edges and sources.
 * A large cluster spans several partitions.
 */
final class PartitionBounds {
  private static final long SAMPLES_PER_PARTITION = 64;
  private static final int MIN_SAMPLE_COUNT = 1 << 16;
  private static final int MAX_SAMPLE_COUNT = 1 << 22;

  /** The high and the low bits of the sort key of each partition's first source. */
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

  /** Sets the bounds to quantiles of {@code samples}, which are records (high bits, low bits). */
  static void chooseBounds(RecordSorter samples, ClusteringState.Builder state) throws IOException {
    long sampleCount = samples.getRecordCount();
    long[] position = {0};
    samples.scanRecords(
        (highBits, lowBits, _) -> {
          long partition = position[0]++ * state.getPartitionCount() / sampleCount;
          while (state.getFirstKeysCount() <= 2 * partition) {
            state.addFirstKeys(highBits).addFirstKeys(lowBits);
          }
        });
    // A source with the edges of several partitions makes their bounds equal.
    for (int index = 2; index < state.getFirstKeysCount(); index += 2) {
      if (state.getFirstKeys(index) == state.getFirstKeys(index - 2)
          && state.getFirstKeys(index + 1) == state.getFirstKeys(index - 1)) {
        state.addEmptyPartitions(index / 2 - 1);
      }
    }
  }

  /**
   * Replaces the key of each record (any key, high bits, low bits) by the last partition whose
   * bound is at most that sort key, or else by 0.
   */
  void findPartitions(RecordBatch batch) {
    batch.fillKeys(0, batch.count, 0);
    // The binary searches advance together, so that their latencies overlap.
    for (int length = bounds.length / 2; length > 1; length -= length >>> 1) {
      advanceSearches(batch, length >>> 1);
    }
  }

  private void advanceSearches(RecordBatch batch, int distance) {
    for (int index = 0; index < batch.count; index++) {
      int bound = 2 * ((int) batch.keys[index] + distance);
      long highBits = batch.values[index];
      // The sign bit is that of the difference with its overflow corrected.
      long difference = highBits - bounds[bound];
      long order = difference ^ ((highBits ^ bounds[bound]) & (difference ^ highBits));
      if (difference == 0) {
        order = Long.compare(batch.weights[index], bounds[bound + 1]);
      }
      batch.keys[index] += distance & ~(order >> 63);
    }
  }
}
