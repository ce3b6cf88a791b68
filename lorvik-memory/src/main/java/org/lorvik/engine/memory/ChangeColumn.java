package org.lorvik.engine.memory;

import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

/**
 * A column of {@code count} int64 differences, most of which are 0. It is followed by a bitmap of
 * the others, and only those are defined.
 */
public record ChangeColumn(long address, int count) {
  /** Returns a column without changes in {@code scratch}. */
  public static ChangeColumn createEmpty(ScratchBuffer scratch, int count) {
    int wordCount = Math.ceilDiv(count, Long.SIZE);
    ChangeColumn column = new ChangeColumn(scratch.reserveLongs((long) count + wordCount), count);
    NativeMemory.fillLongs(column.getBitmap(), wordCount, 0);
    return column;
  }

  /** Adds the change, if any, of an element of the int64 array {@code previous}, and applies it. */
  public void updateValue(long previous, int index, long value) {
    long difference = value - getLong(previous, index);
    if (difference != 0) {
      setLong(previous, index, value);
      addChange(index, difference);
    }
  }

  /** Adds the changes to the int64 array {@code values}. */
  public void applyChanges(long values) {
    for (int index = findChange(0); index < count; index = findChange(index + 1)) {
      setLong(values, index, getLong(values, index) + getDifference(index));
    }
  }

  void addChange(int index, long difference) {
    setLong(address, index, difference);
    setLong(getBitmap(), index >>> 6, getLong(getBitmap(), index >>> 6) | 1L << index);
  }

  long getDifference(int index) {
    return getLong(address, index);
  }

  /** Returns the index of the first change from {@code start} on, or {@code count}. */
  int findChange(int start) {
    long bitmap = getBitmap();
    for (int index = start; index < count; index = (index | 63) + 1) {
      long bits = getLong(bitmap, index >>> 6) >>> index;
      if (bits != 0) {
        return index + Long.numberOfTrailingZeros(bits);
      }
    }
    return count;
  }

  private long getBitmap() {
    return address + (long) count * Long.BYTES;
  }
}
