package org.lorvik.engine.channel.histogram;

import static org.lorvik.engine.channel.histogram.ModeGather.ABSENT_BITS;
import static org.lorvik.engine.memory.NativeMemory.getLong;

import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.ScratchBuffer;

/**
 * Finds modes without counting when all senders have different values, as ids are. Only parallel
 * edges then repeat a value, and a row lists those consecutively.
 */
final class DistinctValues {
  /** A larger table would cost more memory than counting does. */
  private static final int MAX_TABLE_BITS = 23;

  private DistinctValues() {}

  /**
   * Returns true only if the values from index 1 on are all different and not absent. It may return
   * false for those, unless the first {@code vertexCount} ascend, as a partition's ids do.
   */
  static boolean areDistinct(long values, int vertexCount, int ghostCount, ScratchBuffer scratch) {
    long own = values + Long.BYTES;
    if (vertexCount == 0 || !isAscendingOutside(own, vertexCount, ABSENT_BITS, ABSENT_BITS)) {
      return false;
    }
    long ghosts = own + (long) vertexCount * Long.BYTES;
    return isAscendingOutside(ghosts, ghostCount, getLong(own, 0), getLong(own, vertexCount - 1))
        || insertValues(own, vertexCount + ghostCount, scratch);
  }

  /** Sets the mode of each of {@code rows}, which are not empty. */
  static void findModes(ModeGather gather, RowList rows, ModeColumn modes) {
    for (int index = 0; index < rows.count; index++) {
      int row = rows.rows[index];
      modes.setMode(row, findMode(gather, gather.getRowStart(row), gather.getRowStart(row + 1)), 0);
    }
  }

  private static long findMode(ModeGather rows, int start, int end) {
    ModeGather gather = rows.createCopy();
    int maxLength = 0;
    int length = 0;
    int previousEntry = 0;
    long mode = 0;
    // The runs are too irregular for a branch, so masks select the results.
    for (int position = start; position < end; position++) {
      int entry = gather.readEntry(position);
      length = (length & (entry - previousEntry - 1) >> 31) + 1;
      previousEntry = entry;
      long longerMask = (long) (maxLength - length) >> 63;
      long shorterMask = (long) (length - maxLength) >> 63;
      maxLength -= (int) longerMask;
      mode =
          Math.min(
              mode & ~longerMask | longerMask >>> 1,
              getLong(gather.values(), entry) & ~shorterMask | shorterMask >>> 1);
    }
    return mode;
  }

  /** Returns whether the values ascend strictly, and none is absent or in {@code [min, max]}. */
  private static boolean isAscendingOutside(long values, int count, long min, long max) {
    for (int index = 0; index < count; index++) {
      long value = getLong(values, index);
      if (value == ABSENT_BITS
          || (value >= min && value <= max)
          || (index > 0 && value <= getLong(values, index - 1))) {
        return false;
      }
    }
    return true;
  }

  /** Adds the values to an empty hash set, and returns whether each was new. */
  private static boolean insertValues(long values, int count, ScratchBuffer scratch) {
    int tableBits = Integer.SIZE + 1 - Integer.numberOfLeadingZeros(count);
    if (tableBits > MAX_TABLE_BITS) {
      return false;
    }
    long table = scratch.reserveLongs(1 << tableBits);
    NativeMemory.fillLongs(table, 1 << tableBits, ABSENT_BITS);
    for (int index = 0; index < count; index++) {
      long value = getLong(values, index);
      int slot = (int) (value * ModeCounter.HASH_MULTIPLIER >>> -tableBits);
      while (getLong(table, slot) != ABSENT_BITS && getLong(table, slot) != value) {
        slot = (slot + 1) & ((1 << tableBits) - 1);
      }
      if (getLong(table, slot) == value) {
        return false;
      }
      NativeMemory.setLong(table, slot, value);
    }
    return true;
  }
}
