package org.lorvik.engine.preparation.order;

import java.math.BigInteger;
import org.lorvik.formats.generator.SplitMix;

/**
 * A <i>label</i> is a hash that stands for a vertex, or for the cluster that is named after it. The
 * smallest label wins every choice, so the chosen ones are small. A <i>key</i> is a bijection of a
 * label that is uniform again, and tasks own ranges of keys. A collision only costs locality.
 */
final class VertexKeys {
  static final int BIT_COUNT = 36;
  static final long MASK = (1L << BIT_COUNT) - 1;
  private static final long ODD_MULTIPLIER = 0x9e3779b97L;

  private static final long INVERSE_MULTIPLIER =
      BigInteger.valueOf(ODD_MULTIPLIER).modInverse(BigInteger.valueOf(MASK + 1)).longValue();

  private VertexKeys() {}

  /** A bijection. */
  static long hashId(long id) {
    return SplitMix.mixBits(~id);
  }

  static long createLabel(long id) {
    return hashId(id) >>> (Long.SIZE - BIT_COUNT);
  }

  static long getKey(long label) {
    return label * ODD_MULTIPLIER & MASK;
  }

  static long getLabel(long key) {
    return key * INVERSE_MULTIPLIER & MASK;
  }

  /** Returns the first key of one of {@code rangeCount} equal ranges. */
  static long getFirstKey(long range, long rangeCount) {
    return (long) ((double) range / (double) rangeCount * (double) (MASK + 1));
  }

  /** Returns whether {@code hash} is in a fraction of all hashes, which {@link #getLimit} gives. */
  static boolean isSampled(long hash, long limit) {
    return hash * SplitMix.INCREMENT >>> 2 < limit;
  }

  /** Returns the limit that selects about {@code sampleCount} of {@code itemCount} hashes. */
  static long getLimit(long sampleCount, long itemCount) {
    return (long) (Math.min(1, (double) sampleCount / (double) (itemCount + 1)) * 0x1p62);
  }

  /** Returns the number of hashes that one sampled hash stands for. */
  static double getSampleWeight(long limit) {
    return 0x1p62 / (double) limit;
  }
}
