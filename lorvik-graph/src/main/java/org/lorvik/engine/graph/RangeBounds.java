package org.lorvik.engine.graph;

/** Searches the ascending first keys of consecutive ranges, such as partitions. */
public final class RangeBounds {
  private RangeBounds() {}

  /**
   * Returns the last of the {@code count} ranges from {@code firstRange} whose first key is at most
   * {@code key}, or {@code firstRange} if there is none.
   */
  public static int findRange(long[] firstKeys, int firstRange, int count, long key) {
    int low = firstRange;
    for (int length = count; length > 1; ) {
      int half = length >>> 1;
      low += firstKeys[low + half] <= key ? half : 0;
      length -= half;
    }
    return low;
  }
}
