package org.lorvik.engine.preparation.order;

import java.util.Arrays;

/**
 * The smallest distinct labels among some vertices: at least {@link #MIN_SIZE} if there are as
 * many, and more for a long row. The sample of a union is the sample of its parts' samples.
 */
final class NeighborSample {
  static final int MAX_SIZE = 8;
  private static final int MIN_SIZE = 5;
  private static final long EXTRA_LABEL_LIMIT = VertexKeys.MASK / 6;
  private static final long NO_LABEL = Long.MAX_VALUE;

  /** Ascending, and then {@link #NO_LABEL}. */
  final long[] labels = new long[MAX_SIZE];

  NeighborSample() {
    clearLabels();
  }

  void clearLabels() {
    Arrays.fill(labels, NO_LABEL);
  }

  /** Inserts {@code label} without a branch, because comparisons of hashes are unpredictable. */
  void addLabel(long label) {
    long[] sample = labels;
    long carried = label;
    for (int index = 0; index < MAX_SIZE; index++) {
      long present = sample[index];
      sample[index] = Math.min(present, carried);
      // A duplicate becomes NO_LABEL.
      carried = Math.max(present, carried) | ((present ^ carried) - 1 >> 63) >>> 1;
    }
  }

  int getSize() {
    int size = 0;
    for (int index = 0; index < MAX_SIZE; index++) {
      size += (int) ((labels[index] - (index < MIN_SIZE ? NO_LABEL : EXTRA_LABEL_LIMIT)) >>> 63);
    }
    return size;
  }
}
