package org.lorvik.engine.channel.histogram;

import java.util.Arrays;

/** A list of (value, count) pairs that finds its most frequent value, and the smallest on a tie. */
final class ModeCounter {
  static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private long[] values = new long[64];
  // Input for a weighted search. Then each pair's running total.
  private long[] counts = new long[64];
  // An open-addressing table of (value, base + total). Raising the base empties it.
  private long[] table = new long[0];
  private long base;
  private long modeCount;

  /** Returns the array of values, with a capacity of at least {@code length}. */
  long[] reserveValues(int length) {
    if (length > values.length) {
      values = Arrays.copyOf(values, Math.max(length, 2 * values.length));
      counts = Arrays.copyOf(counts, values.length);
    }
    return values;
  }

  void setPair(int index, long value, long count) {
    reserveValues(index + 1)[index] = value;
    counts[index] = count;
  }

  /** Returns the total count of the value that {@link #findMode} last returned. */
  long getModeCount() {
    return modeCount;
  }

  /** Returns the mode of the first {@code length} pairs. Unless weighted, each count is 1. */
  long findMode(int length, boolean isWeighted) {
    int slotBits = getSlotBits(length);
    if (table.length < 2 << slotBits) {
      table = new long[2 << slotBits];
    }
    long[] slots = table;
    int slotMask = (2 << slotBits) - 2;
    long emptyTotal = base;
    long maxTotal = emptyTotal;
    for (int index = 0; index < length; index++) {
      long value = values[index];
      int slot = (int) ((value * HASH_MULTIPLIER) >>> (63 - slotBits)) & slotMask;
      // One predictable branch: the slot is in use and holds another value.
      while (((slots[slot] ^ value) & ((emptyTotal - slots[slot + 1]) >> 63)) != 0) {
        slot = (slot + 2) & slotMask;
      }
      long total = getMax(slots[slot + 1], emptyTotal) + (isWeighted ? counts[index] : 1);
      slots[slot] = value;
      slots[slot + 1] = total;
      counts[index] = total;
      maxTotal = getMax(maxTotal, total);
    }
    long mode = Long.MAX_VALUE;
    for (int index = 0; index < length; index++) {
      long lessMask = (counts[index] - maxTotal) >> 63;
      mode = Math.min(mode, (values[index] & ~lessMask) | (lessMask >>> 1));
    }
    modeCount = maxTotal - emptyTotal;
    base = maxTotal;
    return mode;
  }

  /** Returns by how much the count of {@code mode}, the last result, exceeds every other count. */
  long findLead(int length, long mode) {
    long maxTotal = base - modeCount;
    for (int index = 0; index < length; index++) {
      maxTotal = getMax(maxTotal, counts[index] & (ModeGather.countMatch(values[index], mode) - 1));
    }
    return base - maxTotal;
  }

  /** Short lists get a sparser table, since a mispredicted probe costs more than an L1 line. */
  private static int getSlotBits(int length) {
    return Integer.SIZE
        - Integer.numberOfLeadingZeros(length)
        + (length < 128 ? 4 : length < 2048 ? 2 : 1);
  }

  /** Math.max for non-negative values, which the JIT compiler cannot turn into a branch. */
  private static long getMax(long left, long right) {
    return left - ((left - right) & ((left - right) >> 63));
  }
}
