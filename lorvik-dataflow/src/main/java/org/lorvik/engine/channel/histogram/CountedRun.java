package org.lorvik.engine.channel.histogram;

import static org.lorvik.engine.graph.DeltaCoding.writeNumber;

import java.util.Arrays;
import java.util.Objects;
import org.lorvik.engine.memory.NativeMemory;

/**
 * A cursor over an encoded multiset: its distinct values in ascending order, with their counts.
 *
 * <p>The encoding is the number of distinct values, and then for each of them its difference from
 * the previous one. A count above 1 follows its value as a 0 and the count. All are LEB128.
 */
final class CountedRun {
  /** The most values that one run encodes, which bounds the memory for sorting them. */
  static final int MAX_LENGTH = 1 << 16;

  private static final int MAX_NUMBER_BYTES = 10;

  private final long address;
  private final long size;
  private long offset;
  private int remainingCount;
  private long value;
  private long count;

  /**
   * Creates a cursor before the first value of the run in {@code size} bytes at {@code address}.
   */
  CountedRun(long address, long size) {
    this.address = address;
    this.size = size;
    this.remainingCount = (int) readNumber();
  }

  static int getMaxWordCount(int length) {
    return Math.ceilDiv((length + 1) * MAX_NUMBER_BYTES, Long.BYTES) + 1;
  }

  /**
   * Encodes the values of the entries {@code [start, end)} that are not absent, and returns the
   * number of 64-bit words, or 0 if there is no value.
   *
   * @param buffer space for the values
   */
  static int encodeEntries(ModeGather rows, int start, int end, long[] buffer, long target) {
    ModeGather gather = rows.createCopy();
    // Most senders to a hub soon agree on a value, which then needs no sort.
    long frequentValue = gather.readValue((start + end) >>> 1);
    int frequentCount = end - start;
    int length = 0;
    for (int position = start; position < end; position++) {
      long value = gather.readValue(position);
      if (value != frequentValue) {
        frequentCount--;
        buffer[length] = value;
        length += gather.isPresent(value) ? 1 : 0;
      }
    }
    if (gather.isPresent(frequentValue)) {
      buffer[length++] = frequentValue;
    }
    return length == 0 ? 0 : encodeValues(buffer, length, frequentValue, frequentCount, target);
  }

  /** Sorts and encodes the first {@code length} values, and returns the number of 64-bit words. */
  static int encodeValues(long[] values, int length, long target) {
    return encodeValues(values, length, 0, 1, target);
  }

  /** One copy of {@code frequentValue} in {@code values} stands for {@code frequentCount}. */
  private static int encodeValues(
      long[] values, int length, long frequentValue, int frequentCount, long target) {
    Arrays.sort(values, 0, length);
    int distinctCount = Math.min(length, 1);
    for (int index = 1; index < length; index++) {
      distinctCount += values[index] != values[index - 1] ? 1 : 0;
    }
    long end = writeNumber(target, distinctCount);
    for (int start = 0, next = 0; start < length; start = next) {
      while (next < length && values[next] == values[start]) {
        next++;
      }
      end = writeNumber(end, values[start] - (start == 0 ? 0 : values[start - 1]));
      int count = next - start + (values[start] == frequentValue ? frequentCount - 1 : 0);
      if (count > 1) {
        end = writeNumber(writeNumber(end, 0), count);
      }
    }
    // A non-zero byte ends the last pair. The zeros after it make the last word deterministic.
    NativeMemory.setLong(end, 0, 1);
    return (int) ((end - target) / Long.BYTES + 1);
  }

  /** Moves to the next value, and returns whether there is one. */
  boolean moveToNext() {
    if (remainingCount == 0) {
      return false;
    }
    remainingCount--;
    value += readNumber();
    count = 1;
    if (peekByte() == 0) {
      offset++;
      count = readNumber();
    }
    return true;
  }

  /** Returns the number of distinct values after the current one. */
  int getRemainingCount() {
    return remainingCount;
  }

  long getValue() {
    return value;
  }

  long getCount() {
    return count;
  }

  private byte peekByte() {
    return NativeMemory.getByte(address, Objects.checkIndex(offset, size));
  }

  private long readNumber() {
    long number = 0;
    byte next;
    int shift = 0;
    do {
      next = peekByte();
      offset++;
      number |= (next & 127L) << shift;
      shift += 7;
    } while (next < 0);
    return number;
  }
}
