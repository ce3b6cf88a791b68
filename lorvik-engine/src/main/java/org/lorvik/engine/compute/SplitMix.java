package org.lorvik.engine.compute;

import java.util.random.RandomGenerator;

/** The SplitMix64 generator, which unlike the JDK's can be reseeded per vertex, and its hash. */
final class SplitMix implements RandomGenerator {
  private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;

  private long state;

  /** A fast, order-dependent step of a hash that {@link #mixBits} finishes. */
  static long addToHash(long hash, long value) {
    return (Long.rotateLeft(hash, 23) + value + 1) * GOLDEN_GAMMA;
  }

  static long mixBits(long value) {
    long bits = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }

  void setSeed(long jobSeed, long vertexId, int superstep) {
    state = mixBits(mixBits(mixBits(jobSeed + GOLDEN_GAMMA) + vertexId) + superstep);
  }

  @Override
  public long nextLong() {
    state += GOLDEN_GAMMA;
    return mixBits(state);
  }
}
