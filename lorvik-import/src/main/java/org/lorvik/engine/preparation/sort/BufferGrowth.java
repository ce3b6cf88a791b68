package org.lorvik.engine.preparation.sort;

/**
 * Sizes a buffer that grows up to a known capacity. A copy touches fresh pages, while unused
 * capacity touches none, so the steps are large.
 */
public final class BufferGrowth {
  private static final int GROWTH_FACTOR = 16;

  private BufferGrowth() {}

  /**
   * Returns a capacity of at least {@code minCapacity}, which is positive. The last step to {@code
   * maxCapacity} copies at most a sixteenth of that.
   */
  public static long chooseCapacity(long minCapacity, long maxCapacity) {
    long capacity = Math.max(minCapacity, maxCapacity);
    while (capacity / GROWTH_FACTOR >= minCapacity) {
      capacity /= GROWTH_FACTOR;
    }
    return capacity;
  }
}
