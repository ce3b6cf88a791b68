package org.lorvik.engine.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_FLOAT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.zip.CRC32C;

/**
 * Unchecked access to off-heap arrays by base address and element index, in little-endian order.
 *
 * <p>Callers use only indexes that the engine computed or that a checksum covers. Tests verify that
 * with {@link BoundsChecker}.
 */
public final class NativeMemory {
  // The segment is a constant that starts ORIGIN bytes before address 0. For a masked address and
  // an int index, the JIT compiler can then prove that the bounds check passes, and removes it.
  private static final long ORIGIN = 1L << 61;
  private static final MemorySegment ALL =
      MemorySegment.ofAddress(-ORIGIN).reinterpret(Long.MAX_VALUE);
  // A bulk operation has no safepoint, so a collection stops every thread until it ends.
  private static final long MAX_BULK_BYTES = 4 << 20;

  private static final int FILL_SEED_LENGTH = 128;
  private static final int MAX_FILL_COPY_LENGTH = 1024;

  private static final VarHandle LONG_HANDLE = ValueLayout.JAVA_LONG.varHandle();

  private NativeMemory() {}

  /**
   * Returns the index of the first of {@code count} ascending int64 that is at least {@code key}.
   */
  public static int findLowerBound(long address, int count, long key) {
    int low = 0;
    for (int length = count; length > 0; ) {
      int half = length >>> 1;
      low += getLong(address, low + half) < key ? length - half : 0;
      length = half;
    }
    return low;
  }

  public static long getLong(long address, long index) {
    if (BoundsChecker.IS_ENABLED) {
      BoundsChecker.checkElement(address, index, Long.BYTES);
    }
    return ALL.get(JAVA_LONG_UNALIGNED, getOffset(address) + index * Long.BYTES);
  }

  public static void setLong(long address, long index, long value) {
    if (BoundsChecker.IS_ENABLED) {
      BoundsChecker.checkElement(address, index, Long.BYTES);
    }
    ALL.set(JAVA_LONG_UNALIGNED, getOffset(address) + index * Long.BYTES, value);
  }

  /** Returns the long that starts {@code byteOffset} bytes after {@code address}. */
  public static long getLongAtOffset(long address, long byteOffset) {
    if (BoundsChecker.IS_ENABLED) {
      BoundsChecker.checkBytes(address, byteOffset, Long.BYTES);
    }
    return ALL.get(JAVA_LONG_UNALIGNED, getOffset(address) + byteOffset);
  }

  public static void setLongAtOffset(long address, long byteOffset, long value) {
    if (BoundsChecker.IS_ENABLED) {
      BoundsChecker.checkBytes(address, byteOffset, Long.BYTES);
    }
    ALL.set(JAVA_LONG_UNALIGNED, getOffset(address) + byteOffset, value);
  }

  public static double getDouble(long address, long index) {
    if (BoundsChecker.IS_ENABLED) {
      BoundsChecker.checkElement(address, index, Double.BYTES);
    }
    return ALL.get(JAVA_DOUBLE_UNALIGNED, getOffset(address) + index * Double.BYTES);
  }

  public static void setDouble(long address, long index, double value) {
    if (BoundsChecker.IS_ENABLED) {
      BoundsChecker.checkElement(address, index, Double.BYTES);
    }
    ALL.set(JAVA_DOUBLE_UNALIGNED, getOffset(address) + index * Double.BYTES, value);
  }

  public static float getFloat(long address, long index) {
    if (BoundsChecker.IS_ENABLED) {
      BoundsChecker.checkElement(address, index, Float.BYTES);
    }
    return ALL.get(JAVA_FLOAT_UNALIGNED, getOffset(address) + index * Float.BYTES);
  }

  public static void setFloat(long address, long index, float value) {
    if (BoundsChecker.IS_ENABLED) {
      BoundsChecker.checkElement(address, index, Float.BYTES);
    }
    ALL.set(JAVA_FLOAT_UNALIGNED, getOffset(address) + index * Float.BYTES, value);
  }

  public static int getInt(long address, long index) {
    if (BoundsChecker.IS_ENABLED) {
      BoundsChecker.checkElement(address, index, Integer.BYTES);
    }
    return ALL.get(JAVA_INT_UNALIGNED, getOffset(address) + index * Integer.BYTES);
  }

  public static void setInt(long address, long index, int value) {
    if (BoundsChecker.IS_ENABLED) {
      BoundsChecker.checkElement(address, index, Integer.BYTES);
    }
    ALL.set(JAVA_INT_UNALIGNED, getOffset(address) + index * Integer.BYTES, value);
  }

  public static int getUnsignedShort(long address, long index) {
    if (BoundsChecker.IS_ENABLED) {
      BoundsChecker.checkElement(address, index, Character.BYTES);
    }
    return ALL.get(JAVA_CHAR_UNALIGNED, getOffset(address) + index * Character.BYTES);
  }

  public static void setUnsignedShort(long address, long index, int value) {
    if (BoundsChecker.IS_ENABLED) {
      BoundsChecker.checkElement(address, index, Character.BYTES);
    }
    ALL.set(JAVA_CHAR_UNALIGNED, getOffset(address) + index * Character.BYTES, (char) value);
  }

  public static byte getByte(long address, long index) {
    if (BoundsChecker.IS_ENABLED) {
      BoundsChecker.checkElement(address, index, Byte.BYTES);
    }
    return ALL.get(JAVA_BYTE, getOffset(address) + index);
  }

  public static void setByte(long address, long index, byte value) {
    if (BoundsChecker.IS_ENABLED) {
      BoundsChecker.checkElement(address, index, Byte.BYTES);
    }
    ALL.set(JAVA_BYTE, getOffset(address) + index, value);
  }

  /**
   * Atomically replaces an aligned long that equals {@code expected}, and returns the old value.
   */
  public static long compareAndExchangeLong(long address, long index, long expected, long value) {
    if (BoundsChecker.IS_ENABLED) {
      BoundsChecker.checkElement(address, index, Long.BYTES);
    }
    return (long)
        LONG_HANDLE.compareAndExchange(
            ALL, getOffset(address) + index * Long.BYTES, expected, value);
  }

  public static void copyBytes(long source, long target, long byteCount) {
    if (BoundsChecker.IS_ENABLED) {
      BoundsChecker.checkBytes(source, 0, byteCount);
      BoundsChecker.checkBytes(target, 0, byteCount);
    }
    if (byteCount > MAX_BULK_BYTES) {
      copyInSteps(source, target, byteCount);
    } else {
      MemorySegment.copy(ALL, getOffset(source), ALL, getOffset(target), byteCount);
    }
  }

  private static void copyInSteps(long source, long target, long byteCount) {
    for (long copiedBytes = 0; copiedBytes < byteCount; copiedBytes += MAX_BULK_BYTES) {
      long length = Math.min(MAX_BULK_BYTES, byteCount - copiedBytes);
      // The ranges may overlap.
      long offset = target < source ? copiedBytes : byteCount - copiedBytes - length;
      MemorySegment.copy(ALL, getOffset(source + offset), ALL, getOffset(target + offset), length);
    }
  }

  /** Sets {@code count} longs from {@code address} to {@code value}. */
  public static void fillLongs(long address, int count, long value) {
    for (int index = 0; index < Math.min(count, FILL_SEED_LENGTH); index++) {
      setLong(address, index, value);
    }
    // The compiler does not vectorize that loop, but a copy is vectorized.
    for (long index = FILL_SEED_LENGTH; index < count; ) {
      long length = Math.min(Math.min(index, MAX_FILL_COPY_LENGTH), count - index);
      copyBytes(address, address + index * Long.BYTES, length * Long.BYTES);
      index += length;
    }
  }

  /** Returns the number of set bits in a bitmap of fewer than 2^31 bits. */
  public static int countBits(long bitmap, int wordCount) {
    int count = 0;
    for (int word = 0; word < wordCount; word++) {
      count += Long.bitCount(getLong(bitmap, word));
    }
    return count;
  }

  /** Returns the CRC32C of the bytes. */
  public static int computeChecksum(MemorySegment bytes) {
    CRC32C checksum = new CRC32C();
    updateChecksum(checksum, bytes);
    return (int) checksum.getValue();
  }

  public static void updateChecksum(CRC32C checksum, MemorySegment bytes) {
    for (long offset = 0; offset < bytes.byteSize(); offset += MAX_BULK_BYTES) {
      long length = Math.min(MAX_BULK_BYTES, bytes.byteSize() - offset);
      checksum.update(bytes.asSlice(offset, length).asByteBuffer());
    }
  }

  public static MemorySegment getSegment(long address, long byteCount) {
    if (BoundsChecker.IS_ENABLED) {
      BoundsChecker.checkBytes(address, 0, byteCount);
    }
    return getUncheckedSegment(address, byteCount);
  }

  /** Returns a segment that need not be in a pinned buffer. */
  static MemorySegment getUncheckedSegment(long address, long byteCount) {
    return ALL.asSlice(getOffset(address), byteCount);
  }

  private static long getOffset(long address) {
    return (address & (ORIGIN - 1)) + ORIGIN;
  }
}
