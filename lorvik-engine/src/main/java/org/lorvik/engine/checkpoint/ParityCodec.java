package org.lorvik.engine.checkpoint;

import static org.lorvik.engine.memory.NativeMemory.getByte;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setByte;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.memory.BufferPool;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

/**
 * RAID 6 parity. In GF(256), parity row r is the sum over i of data block i times 2^(r i). Data
 * blocks may be shorter than their parity, whose size is a multiple of 8, and count as padded with
 * zeros.
 */
final class ParityCodec {
  static final int MAX_PARITY_COUNT = 2;

  // The field's polynomial, without its highest term.
  private static final int POLYNOMIAL = 0x1d;
  private static final int FIELD_SIZE = 256;
  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

  private ParityCodec() {}

  /** Writes parity row {@code row} to {@code target}. A null block counts as zeros. */
  static void encodeParity(@Nullable NativeBuffer[] data, int row, NativeBuffer target) {
    int wordCount = (int) (target.getSize() / Long.BYTES);
    NativeMemory.fillLongs(target.getAddress(), wordCount, 0);
    for (int index = data.length - 1; index >= 0; index--) {
      if (row == 1) {
        doubleWords(target.getAddress(), wordCount);
      }
      NativeBuffer block = data[index];
      if (block != null) {
        addBlock(block, target.getAddress());
      }
    }
  }

  /**
   * Writes the missing block {@code data[lostIndex]} to {@code target}. No more data blocks may be
   * null than parity blocks are present.
   */
  static void rebuildBlock(
      @Nullable NativeBuffer[] data,
      @Nullable NativeBuffer[] parity,
      int lostIndex,
      MemorySegment target,
      BufferPool pool) {
    int[] factors = solveFactors(data, parity[0] != null, lostIndex);
    target.fill((byte) 0);
    for (int row = 0; row < parity.length; row++) {
      NativeBuffer stored = parity[row];
      if (stored != null && factors[row] != 0) {
        try (NativeBuffer syndrome = pool.acquireBuffer(stored.getSize())) {
          encodeParity(data, row, syndrome);
          addBlock(stored, syndrome.getAddress());
          addProduct(syndrome.getAddress(), factors[row], target);
        }
      }
    }
  }

  /** Returns the factors by which the rows' syndromes add up to the lost block. */
  private static int[] solveFactors(
      @Nullable NativeBuffer[] data, boolean hasFirstRow, int lostIndex) {
    int coefficient = computePower(2, lostIndex);
    for (int index = 0; index < data.length; index++) {
      if (data[index] == null && index != lostIndex) {
        int otherCoefficient = computePower(2, index);
        int inverse = invertElement(coefficient ^ otherCoefficient);
        return new int[] {multiplyElements(otherCoefficient, inverse), inverse};
      }
    }
    return hasFirstRow ? new int[] {1, 0} : new int[] {0, invertElement(coefficient)};
  }

  private static void addBlock(NativeBuffer block, long target) {
    long source = block.getAddress();
    int wordCount = (int) (block.getSize() / Long.BYTES);
    for (int word = 0; word < wordCount; word++) {
      setLong(target, word, getLong(target, word) ^ getLong(source, word));
    }
    for (long offset = (long) wordCount * Long.BYTES; offset < block.getSize(); offset++) {
      setByte(target, offset, (byte) (getByte(target, offset) ^ getByte(source, offset)));
    }
  }

  private static void addProduct(long source, int factor, MemorySegment target) {
    byte[] products = new byte[FIELD_SIZE];
    for (int element = 0; element < FIELD_SIZE; element++) {
      products[element] = (byte) multiplyElements(element, factor);
    }
    long address = target.address();
    int size = (int) target.byteSize();
    for (int offset = 0; offset < size; offset++) {
      byte product = products[Byte.toUnsignedInt(getByte(source, offset))];
      setByte(address, offset, (byte) (getByte(address, offset) ^ product));
    }
  }

  private static void doubleWords(long address, int wordCount) {
    for (int word = 0; word < wordCount; word++) {
      setLong(address, word, doubleElements(getLong(address, word)));
    }
  }

  /** Multiplies each of the word's eight bytes by 2. */
  private static long doubleElements(long word) {
    long carries = word & HIGH_BITS;
    return ((word ^ carries) << 1) ^ ((carries >>> 7) * POLYNOMIAL);
  }

  private static int multiplyElements(int left, int right) {
    long product = 0;
    for (int bit = Byte.SIZE - 1; bit >= 0; bit--) {
      product = doubleElements(product) ^ (((right >>> bit) & 1) == 0 ? 0 : left);
    }
    return (int) product;
  }

  private static int computePower(int base, int exponent) {
    int power = 1;
    for (int count = 0; count < exponent; count++) {
      power = multiplyElements(power, base);
    }
    return power;
  }

  private static int invertElement(int element) {
    return computePower(element, FIELD_SIZE - 2);
  }
}
