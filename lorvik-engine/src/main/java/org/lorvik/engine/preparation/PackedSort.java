package org.lorvik.engine.preparation;

import java.util.Arrays;
import org.lorvik.engine.memory.NativeMemory;

/**
 * Sorts records (key, value) whose two ranges fit in 63 bits together, as one word each. It moves
 * half of the bytes that {@link RadixSort} does, and has no data-dependent branches.
 */
final class PackedSort {
  private static final int MIN_COUNT = 256;
  private static final int MAX_DIGIT_BITS = 11;
  private static final int TOP_DIGIT_BITS = 6;

  /** Larger ranges are split by their top digit first, so that the other passes stay in cache. */
  private static final int MAX_LSD_COUNT = 1 << 16;

  private final long records;
  private final long minKey;
  private final long minValue;
  private final int valueBitCount;

  /** The bits below this one are in order already, or need no order. */
  private final int firstBit;

  private final int[] positions = new int[1 << MAX_DIGIT_BITS];
  private long sortedCount;

  private PackedSort(long records, long minKey, long minValue, int valueBitCount, int firstBit) {
    this.records = records;
    this.minKey = minKey;
    this.minValue = minValue;
    this.valueBitCount = valueBitCount;
    this.firstBit = firstBit;
  }

  /** Returns false, and changes nothing, if the records are too few or their ranges too wide. */
  static boolean trySortRecords(long records, long scratch, int count, boolean sortsValues) {
    if (count < MIN_COUNT) {
      return false;
    }
    long minKey = Long.MAX_VALUE;
    long maxKey = Long.MIN_VALUE;
    long minValue = Long.MAX_VALUE;
    long maxValue = Long.MIN_VALUE;
    // Negative after a descent. The differences are exact whenever the records can be packed.
    long keySigns = 0;
    long valueSigns = 0;
    for (int index = 0; index < count; index++) {
      long key = NativeMemory.getLong(records, 2L * index);
      long value = NativeMemory.getLong(records, 2L * index + 1);
      minKey = Math.min(minKey, key);
      maxKey = Math.max(maxKey, key);
      minValue = Math.min(minValue, value);
      maxValue = Math.max(maxValue, value);
      keySigns |= key - maxKey;
      valueSigns |= value - maxValue;
    }
    int valueBitCount = countBits(maxValue - minValue);
    int bitCount = countBits(maxKey - minKey) + valueBitCount;
    if (bitCount >= Long.SIZE) {
      return false;
    }
    int firstBit = sortsValues && valueSigns < 0 ? 0 : valueBitCount;
    if (keySigns >= 0 && firstBit == valueBitCount) {
      return true;
    }
    for (int index = 0; index < count; index++) {
      long key = NativeMemory.getLong(records, 2L * index) - minKey;
      long value = NativeMemory.getLong(records, 2L * index + 1) - minValue;
      NativeMemory.setLong(scratch, index, key << valueBitCount | value);
    }
    new PackedSort(records, minKey, minValue, valueBitCount, firstBit)
        .sortWords(scratch, scratch + (long) count * Long.BYTES, count, bitCount);
    return true;
  }

  private static int countBits(long range) {
    return Long.SIZE - Long.numberOfLeadingZeros(range);
  }

  /** Sorts words that are equal from {@code endBit} up, and appends them to the records. */
  private void sortWords(long words, long other, int count, int endBit) {
    if (count > MAX_LSD_COUNT && endBit - firstBit > MAX_DIGIT_BITS) {
      int shift = endBit - TOP_DIGIT_BITS;
      scatterWords(words, other, count, shift, TOP_DIGIT_BITS);
      int start = 0;
      for (int end : Arrays.copyOf(positions, 1 << TOP_DIGIT_BITS)) {
        long offset = (long) start * Long.BYTES;
        if (end > start) {
          sortWords(other + offset, words + offset, end - start, shift);
        }
        start = end;
      }
      return;
    }
    int maxDigitBits = Math.clamp(countBits(count) - 1, 4, MAX_DIGIT_BITS);
    for (int shift = firstBit; shift < endBit; ) {
      int digitBits = Math.ceilDiv(endBit - shift, Math.ceilDiv(endBit - shift, maxDigitBits));
      scatterWords(words, other, count, shift, digitBits);
      long previous = words;
      words = other;
      other = previous;
      shift += digitBits;
    }
    unpackWords(words, count);
  }

  /** Orders words stably by one digit, and leaves each digit's end index in the positions. */
  private void scatterWords(long source, long target, int count, int shift, int digitBits) {

    int mask = (1 << digitBits) - 1;
    Arrays.fill(positions, 0, mask + 1, 0);
    for (int index = 0; index < count; index++) {
      positions[(int) (NativeMemory.getLong(source, index) >>> shift) & mask]++;
    }
    for (int digit = 0, start = 0; digit <= mask; digit++) {
      int digitCount = positions[digit];
      positions[digit] = start;
      start += digitCount;
    }
    for (int index = 0; index < count; index++) {
      long word = NativeMemory.getLong(source, index);
      NativeMemory.setLong(target, positions[(int) (word >>> shift) & mask]++, word);
    }
  }

  private void unpackWords(long words, int count) {
    long target = records + sortedCount * 2 * Long.BYTES;
    long valueMask = (1L << valueBitCount) - 1;
    for (int index = 0; index < count; index++) {
      long word = NativeMemory.getLong(words, index);
      NativeMemory.setLong(target, 2L * index, minKey + (word >>> valueBitCount));
      NativeMemory.setLong(target, 2L * index + 1, minValue + (word & valueMask));
    }
    sortedCount += count;
  }
}
