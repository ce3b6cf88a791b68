package org.lorvik.engine.preparation.order;

import org.lorvik.formats.generator.SplitMix;

/** A <i>priority</i> is a hash of a rank, followed by the rank. The smallest one wins a tie. */
final class Priorities {
  static final int RANK_BITS = 38;
  static final int BIT_COUNT = 59;

  /** Marks an unused entry, and exceeds every priority. */
  static final long NONE = Long.MAX_VALUE;

  private static final long RANK_MASK = (1L << RANK_BITS) - 1;

  private Priorities() {}

  static long getPriority(long rank) {
    return (SplitMix.mixBits(~rank) >>> (Long.SIZE - BIT_COUNT) & ~RANK_MASK) | rank;
  }

  static long getRank(long priority) {
    return priority & RANK_MASK;
  }

  static void convertRanks(long[] ranks, int count) {
    for (int index = 0; index < count; index++) {
      ranks[index] = getPriority(ranks[index]);
    }
  }
}
