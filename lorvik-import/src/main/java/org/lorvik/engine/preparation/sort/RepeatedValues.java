package org.lorvik.engine.preparation.sort;

import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.memory.NativeMemory;

/**
 * Codes a frame of wide values that recur, such as the hashed ids in the menus of one host. The
 * header's base counts the first occurrences. A bit per value marks the repetitions. The first
 * occurrences follow as int64, and then the index of an earlier occurrence for each repetition.
 */
final class RepeatedValues {
  private static final int TABLE_BITS = 12;
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** By hash, the last index of a value. It may be that of an earlier frame. */
  private final byte[] lastIndexes = new byte[1 << TABLE_BITS];

  private final byte[] references = new byte[PackedColumn.MAX_VALUE_COUNT];

  /** Returns false, and appends nothing, unless that saves an eighth of 8 bytes per value. */
  boolean tryAppendValues(long[] values, int count, SectionBuilder section) {
    int flagBytes = getFlagBytes(count);
    long header =
        section.reserveBytes(PackedColumn.HEADER_BYTES + flagBytes + (long) count * Long.BYTES);
    long flags = header + PackedColumn.HEADER_BYTES;
    int repeatCount = findRepetitions(values, count, flags, flags + flagBytes);
    int literalBytes = (count - repeatCount) * Long.BYTES;
    if (flagBytes + literalBytes + repeatCount > count * (Long.BYTES - 1)) {
      return false;
    }
    NativeMemory.setLong(header, 0, count - repeatCount);
    NativeMemory.setUnsignedShort(header + Long.BYTES, 0, PackedColumn.REPEATED_VALUES);
    long address = flags + flagBytes + literalBytes;
    for (int index = 0; index < repeatCount; index++) {
      NativeMemory.setByte(address, index, references[index]);
    }
    section.appendReservedBytes(address + repeatCount);
    return true;
  }

  /** Decodes the column whose header is at {@code header}, and returns the address after it. */
  static long decodeValues(long header, int count, long[] values) {
    long flags = header + PackedColumn.HEADER_BYTES;
    long literals = flags + getFlagBytes(count);
    long references = literals + NativeMemory.getLong(header, 0) * Long.BYTES;
    int repeatCount = 0;
    // Both candidates are loaded, so the loads may reach into the next column's header.
    for (int index = 0; index < count; index++) {
      long isRepeated = NativeMemory.getLong(flags, index >>> 6) >>> index & 1;
      long literal = NativeMemory.getLong(literals, index - repeatCount);
      long earlier =
          values[NativeMemory.getByte(references, repeatCount) & 255 & -(int) isRepeated];
      values[index] = literal ^ ((literal ^ earlier) & -isRepeated);
      repeatCount += (int) isRepeated;
    }
    return references + repeatCount;
  }

  private static int getFlagBytes(int count) {
    return Math.ceilDiv(count, Long.SIZE) * Long.BYTES;
  }

  /** Has no branch, because repetitions are unpredictable. */
  private int findRepetitions(long[] values, int count, long flags, long literals) {
    int repeatCount = 0;
    for (int first = 0; first < count; first += Long.SIZE) {
      long bits = 0;
      for (int index = first, end = Math.min(count, first + Long.SIZE); index < end; index++) {
        long value = values[index];
        int slot = (int) (value * HASH_MULTIPLIER >>> (Long.SIZE - TABLE_BITS));
        int earlier = lastIndexes[slot] & 255;
        lastIndexes[slot] = (byte) index;
        long difference = values[earlier] ^ value;
        long isRepeated = (~(difference | -difference) & (earlier - index)) >>> 63;
        NativeMemory.setLong(literals, index - repeatCount, value);
        references[repeatCount] = (byte) earlier;
        repeatCount += (int) isRepeated;
        bits |= isRepeated << index;
      }
      NativeMemory.setLong(flags, first >>> 6, bits);
    }
    return repeatCount;
  }
}
