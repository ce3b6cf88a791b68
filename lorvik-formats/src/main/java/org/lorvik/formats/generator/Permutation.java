package org.lorvik.formats.generator;

/** A pseudo-random permutation of 0 to {@code size - 1} that maps 0 to 0. */
final class Permutation {
  private final long size;
  private final int bitCount;
  private final long multiplier;

  Permutation(long size, long seed) {
    this.size = size;
    this.bitCount = Long.SIZE - Long.numberOfLeadingZeros(size - 1);
    this.multiplier = seed | 1;
  }

  /** Repeats a bijection on {@code bitCount} bits until the result is below the size. */
  long mapIndex(long index) {
    long mask = (1L << bitCount) - 1;
    int shift = bitCount / 2 + 1;
    long value = index;
    do {
      value = value * 0x9E3779B97F4A7C15L & mask;
      value = (value ^ value >>> shift) * multiplier & mask;
      value = (value ^ value >>> shift) * 0xBF58476D1CE4E5B9L & mask;
      value ^= value >>> shift;
    } while (value >= size);
    return value;
  }
}
