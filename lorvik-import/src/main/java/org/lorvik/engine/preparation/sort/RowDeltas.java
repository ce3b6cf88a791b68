package org.lorvik.engine.preparation.sort;

import org.lorvik.engine.memory.NativeMemory;

/**
 * Codes the values of rows, which are consecutive records with equal keys. A value is its zigzag
 * difference from the successor of the row's last near value, which is the key at first. The
 * differences' byte counts come first, in four bits each, and then their bytes.
 */
final class RowDeltas {
  /** A value with a longer difference, such as a link to another host, predicts nothing. */
  private static final int MAX_NEAR_BYTES = 3;

  private RowDeltas() {}

  static int getMaxEncodedSize(int count) {
    return getLengthBytes(count) + count * Long.BYTES;
  }

  /** Encodes {@code count} values from {@code start} on, and returns the size. */
  static int encodeValues(long[] keys, long[] values, int start, int count, long address) {
    int size = getLengthBytes(count);
    long key = ~keys[start];
    long prediction = 0;
    int lengths = 0;
    for (int index = 0; index < count; index++) {
      if (keys[start + index] != key) {
        key = keys[start + index];
        prediction = key + 1;
      }
      long difference = values[start + index] - prediction;
      long code = (difference << 1) ^ (difference >> 63);
      int length = (71 - Long.numberOfLeadingZeros(code)) >>> 3;
      prediction += (difference + 1) & getNearMask(length);
      NativeMemory.setLongAtOffset(address, size, code);
      size += length;
      lengths = (lengths & -(index & 1)) | length << ((index & 1) << 2);
      NativeMemory.setByte(address, index >>> 1, (byte) lengths);
    }
    return size;
  }

  /** Reverses {@link #encodeValues}, and returns the size. */
  static int decodeValues(long address, int count, long[] keys, long[] values) {
    int size = getLengthBytes(count);
    long key = ~keys[0];
    long prediction = 0;
    for (int index = 0; index < count; index++) {
      if (keys[index] != key) {
        key = keys[index];
        prediction = key + 1;
      }
      int length = NativeMemory.getByte(address, index >>> 1) >>> ((index & 1) << 2) & 15;
      // Two shifts give an empty mask for a length of 0.
      long code = NativeMemory.getLongAtOffset(address, size) & ~(-1L << 4 * length << 4 * length);
      size += length;
      long difference = (code >>> 1) ^ -(code & 1);
      values[index] = prediction + difference;
      prediction += (difference + 1) & getNearMask(length);
    }
    return size;
  }

  private static int getLengthBytes(int count) {
    return (count + 1) >>> 1;
  }

  private static long getNearMask(int length) {
    return (length - MAX_NEAR_BYTES - 1L) >> 63;
  }
}
