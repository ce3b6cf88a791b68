package org.lorvik.engine.compute;

import static org.lorvik.engine.memory.NativeMemory.getLong;

import java.util.Arrays;

/**
 * Finds the mode of a row whose values have at most 40 bits, in one pass and without a copy. A
 * table slot holds a base plus the count above the inverted value, so the largest slot is the mode.
 */
final class NarrowModeCounter {
  private static final int VALUE_BITS = 40;
  private static final long VALUE_MASK = (1L << VALUE_BITS) - 1;
  private static final long MAX_TOTAL = Long.MAX_VALUE >> VALUE_BITS;

  private long[] table = new long[0];
  // Raising the base empties the table.
  private long base;

  /** Returns whether the {@code count} values at {@code address} are present and narrow. */
  static boolean canCount(long address, int count) {
    long bits = 0;
    for (int index = 0; index < count; index++) {
      bits |= getLong(address, index);
    }
    return (bits & ~VALUE_MASK) == 0;
  }

  /** Returns the smallest most frequent value of the entries {@code [start, end)}. */
  long findMode(ModeGather gather, int start, int end) {
    int slotBits = ModeCounter.getSlotBits(end - start);
    if (table.length < 1 << slotBits) {
      table = new long[1 << slotBits];
    }
    if (base + end - start > MAX_TOTAL) {
      Arrays.fill(table, 0);
      base = 0;
    }
    long[] slots = table;
    int slotMask = (1 << slotBits) - 1;
    long maxEmpty = base << VALUE_BITS | VALUE_MASK;
    long best = 0;
    for (int position = start; position < end; position++) {
      long value = gather.readValue(position);
      long uncounted = maxEmpty - value;
      int slot = (int) ((value * ModeCounter.HASH_MULTIPLIER) >>> -slotBits);
      long stored = slots[slot];
      // One predictable branch: the slot is in use and holds another value.
      while (((stored ^ uncounted) & ((maxEmpty - stored) >> 63) & VALUE_MASK) != 0) {
        slot = (slot + 1) & slotMask;
        stored = slots[slot];
      }
      long counted =
          uncounted + ((stored - uncounted) & ((maxEmpty - stored) >> 63)) + VALUE_MASK + 1;
      slots[slot] = counted;
      best = ModeCounter.getMax(best, counted);
    }
    base = best >> VALUE_BITS;
    return ~best & VALUE_MASK;
  }
}
