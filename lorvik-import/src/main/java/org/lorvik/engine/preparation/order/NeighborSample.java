package org.lorvik.engine.preparation.order;

/**
 * A sample of a set of labels. The labels' low bits divide them into bins, and the sample has the
 * smallest of the bins' minima: {@link #MIN_SIZE} if there are as many, and more for a large set.
 * The sample of a union is the sample of its parts' samples.
 */
final class NeighborSample {
  static final int MAX_SIZE = 8;
  private static final int MIN_SIZE = 6;
  private static final long EXTRA_LABEL_LIMIT = VertexKeys.MASK / 4;
  private static final long NO_LABEL = Long.MAX_VALUE;

  /** The minimum of each bin, until {@link #selectLabels} sorts them. */
  final long[] labels = new long[MAX_SIZE];

  NeighborSample() {
    clearLabels();
  }

  void clearLabels() {
    for (int bin = 0; bin < MAX_SIZE; bin++) {
      labels[bin] = NO_LABEL;
    }
  }

  void addLabel(long label) {
    int bin = (int) label & (MAX_SIZE - 1);
    labels[bin] = Math.min(labels[bin], label);
  }

  /** Moves the sample to the front of the labels, in ascending order, and returns its size. */
  int selectLabels() {
    // A sorting network has no unpredictable branches.
    sortFour(0);
    sortFour(4);
    sortPair(0, 4);
    sortPair(1, 5);
    sortPair(2, 6);
    sortPair(3, 7);
    sortPair(2, 4);
    sortPair(3, 5);
    sortPair(1, 2);
    sortPair(3, 4);
    sortPair(5, 6);
    int size = 0;
    for (int index = 0; index < MAX_SIZE; index++) {
      size += (int) ((labels[index] - (index < MIN_SIZE ? NO_LABEL : EXTRA_LABEL_LIMIT)) >>> 63);
    }
    return size;
  }

  private void sortFour(int first) {
    sortPair(first, first + 1);
    sortPair(first + 2, first + 3);
    sortPair(first, first + 2);
    sortPair(first + 1, first + 3);
    sortPair(first + 1, first + 2);
  }

  private void sortPair(int left, int right) {
    long min = Math.min(labels[left], labels[right]);
    labels[right] = Math.max(labels[left], labels[right]);
    labels[left] = min;
  }
}
