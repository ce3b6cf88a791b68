package org.lorvik.engine.compute;

import org.lorvik.formats.generator.SplitMix;

/** Hashes what a superstep produced, so that a redo with another result is detected. */
final class Digests {
  private Digests() {}

  /** A fast, order-dependent step of a hash that {@link SplitMix#mixBits} finishes. */
  static long addToHash(long hash, long value) {
    return (Long.rotateLeft(hash, 23) + value + 1) * SplitMix.INCREMENT;
  }
}
