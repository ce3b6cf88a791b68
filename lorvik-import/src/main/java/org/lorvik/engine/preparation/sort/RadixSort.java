package org.lorvik.engine.preparation.sort;

import org.lorvik.engine.graph.BitPacking;
import org.lorvik.engine.memory.NativeMemory;

/** Sorts off-heap records of two or three int64 fields lexicographically. */
public final class RadixSort {
  private static final int MAX_INSERTION_COUNT = 24;
  private static final int MAX_DIGIT_BITS = 11;
  private static final int MAX_LSD_PASS_COUNT = 3;

  /** Larger ranges are split by their top digit first, so that the other passes stay in cache. */
  private static final int MAX_LSD_COUNT = 1 << 20;

  /** A range of this size fits in the L2 cache, and is split into buckets of about one record. */
  private static final int MAX_CACHED_COUNT = 1 << 14;

  private final int fieldCount;
  private final int sortedFieldCount;
  private final long recordBytes;

  /** Creates a sort that compares the first {@code sortedFieldCount} fields. */
  public RadixSort(int fieldCount, int sortedFieldCount) {
    this.sortedFieldCount = sortedFieldCount;
    this.fieldCount = fieldCount;
    this.recordBytes = (long) fieldCount * Long.BYTES;
  }

  /** Sorts {@code count} records in place. {@code scratch} has the same capacity. */
  public void sortRecords(long records, long scratch, int count) {
    sortFromField(records, scratch, count, 0);
  }

  private void sortFromField(long records, long scratch, int count, int field) {
    if (count <= MAX_INSERTION_COUNT) {
      sortByInsertion(records, count, field);
    } else {
      sortByField(records, scratch, count, field, records);
    }
    if (field + 1 == sortedFieldCount) {
      return;
    }
    // Sorts each group of ties that is not already strictly ascending in the next field.
    for (int index = 1; index < count; index++) {
      long value = getField(records, index, field);
      if (value == getField(records, index - 1, field)
          && getField(records, index, field + 1) <= getField(records, index - 1, field + 1)) {
        int start = index - 1;
        while (start > 0 && getField(records, start - 1, field) == value) {
          start--;
        }
        while (index < count && getField(records, index, field) == value) {
          index++;
        }
        sortFromField(records + start * recordBytes, scratch, index - start, field + 1);
      }
    }
  }

  /** Sorts {@code source} stably into {@code result}, which is {@code source} or {@code other}. */
  private void sortByField(long source, long other, int count, int field, long result) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    boolean sorted = true;
    for (int index = 0; index < count; index++) {
      long value = getField(source, index, field);
      sorted &= value >= max;
      min = Math.min(min, value);
      max = Math.max(max, value);
    }
    if (!sorted && count <= MAX_INSERTION_COUNT) {
      sortByInsertion(source, count, field);
    } else if (!sorted) {
      int bitCount = Long.SIZE - Long.numberOfLeadingZeros(max - min);
      int digitBits = Math.min(MAX_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(count));
      int passCount = Math.ceilDiv(bitCount, digitBits);
      if (passCount > MAX_LSD_PASS_COUNT || (passCount > 1 && count > MAX_LSD_COUNT)) {
        splitRecords(source, other, count, field, min, bitCount, result);
        return;
      }
      digitBits = Math.ceilDiv(bitCount, passCount);
      for (int shift = 0; shift < bitCount; shift += digitBits) {
        scatterRecords(source, other, count, field, min, shift, digitBits);
        long previous = source;
        source = other;
        other = previous;
      }
    }
    if (source != result) {
      NativeMemory.copyBytes(source, result, count * recordBytes);
    }
  }

  /**
   * Moves the records to {@code other} by their top digit, and sorts the buckets into {@code
   * result}.
   */
  private void splitRecords(
      long source, long other, int count, int field, long min, int bitCount, long result) {
    int usefulBits =
        count <= MAX_CACHED_COUNT
            ? BitPacking.countBits(count)
            : Math.min(MAX_DIGIT_BITS, BitPacking.countBits(count / (MAX_CACHED_COUNT / 2)));
    int topBits = Math.min(bitCount, usefulBits);
    int start = 0;
    // Consecutive small buckets are sorted together.
    int unsortedStart = 0;
    for (int end : scatterRecords(source, other, count, field, min, bitCount - topBits, topBits)) {
      if (end - start > MAX_INSERTION_COUNT) {
        sortSmallBuckets(other, unsortedStart, start, field, result);
        long offset = start * recordBytes;
        sortByField(other + offset, source + offset, end - start, field, result + offset);
        unsortedStart = end;
      }
      start = end;
    }
    sortSmallBuckets(other, unsortedStart, count, field, result);
  }

  private void sortSmallBuckets(long source, int start, int end, int field, long result) {
    long offset = start * recordBytes;
    sortByInsertion(source + offset, end - start, field);
    if (source != result) {
      NativeMemory.copyBytes(source + offset, result + offset, (end - start) * recordBytes);
    }
  }

  /** Orders records by one digit of {@code field - min}, and returns each digit's end index. */
  private int[] scatterRecords(
      long source, long target, int count, int field, long min, int shift, int digitBits) {
    int[] positions = new int[1 << digitBits];
    int mask = positions.length - 1;
    for (int index = 0; index < count; index++) {
      positions[(int) ((getField(source, index, field) - min) >>> shift) & mask]++;
    }
    for (int digit = 0, start = 0; digit <= mask; digit++) {
      int digitCount = positions[digit];
      positions[digit] = start;
      start += digitCount;
    }
    for (int index = 0; index < count; index++) {
      int digit = (int) ((getField(source, index, field) - min) >>> shift) & mask;
      copyRecord(source + index * recordBytes, target + positions[digit]++ * recordBytes);
    }
    return positions;
  }

  private void sortByInsertion(long records, int count, int field) {
    for (int index = 1; index < count; index++) {
      long address = records + index * recordBytes;
      long sortValue = NativeMemory.getLong(address, field);
      long first = NativeMemory.getLong(address, 0);
      long second = NativeMemory.getLong(address, 1);
      long last = NativeMemory.getLong(address, fieldCount - 1);
      while (address > records && NativeMemory.getLong(address - recordBytes, field) > sortValue) {
        copyRecord(address - recordBytes, address);
        address -= recordBytes;
      }
      NativeMemory.setLong(address, 0, first);
      NativeMemory.setLong(address, 1, second);
      NativeMemory.setLong(address, fieldCount - 1, last);
    }
  }

  private long getField(long records, int index, int field) {
    return NativeMemory.getLong(records + index * recordBytes, field);
  }

  private void copyRecord(long source, long target) {
    NativeMemory.setLong(target, 0, NativeMemory.getLong(source, 0));
    NativeMemory.setLong(target, 1, NativeMemory.getLong(source, 1));
    if (fieldCount == 3) {
      NativeMemory.setLong(target, 2, NativeMemory.getLong(source, 2));
    }
  }
}
