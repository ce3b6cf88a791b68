package org.lorvik.engine.preparation.order;

import org.lorvik.formats.generator.SplitMix;

/**
 * A source's <i>sort key</i> has 64 bits. Each step prepends the code of a larger cluster, so a
 * cluster's sources are adjacent at every level. The codes of the smallest ones are shifted out.
 */
final class SortKeys {
  private static final int FIRST_CODE_BITS = 12;
  private static final int ROOT_CODE_BITS = 24;

  private SortKeys() {}

  /** Returns a hash of {@code label} that is independent of its magnitude. */
  static long getCode(long label, int bitCount) {
    return SplitMix.mixBits(label) >>> (Long.SIZE - bitCount);
  }

  static long createKey(long idHash, long firstLabel) {
    return prependBits(idHash, getCode(firstLabel, FIRST_CODE_BITS), FIRST_CODE_BITS);
  }

  /** Prepends the low {@code bitCount} bits of {@code bits}, which must be 1 to 63. */
  static long prependBits(long sortKey, long bits, int bitCount) {
    return bits << (Long.SIZE - bitCount) | sortKey >>> bitCount;
  }

  static long completeKey(long sortKey, long lastLabel) {
    return prependBits(sortKey, getCode(lastLabel, ROOT_CODE_BITS), ROOT_CODE_BITS);
  }
}
