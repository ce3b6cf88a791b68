package org.lorvik.engine.graph;

import java.util.ArrayList;
import java.util.List;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

/**
 * Builds one section at a time, like {@link SectionBuilder}, and packs it for storage.
 *
 * <p>The packed payload has, for each array, an int64 element count, a byte each for the element
 * size in bits and the stride, and then the elements: unchanged if the stride is 0, or else encoded
 * by {@link ArrayCodec}.
 */
public final class SectionPacker implements AutoCloseable {
  private static final int ARRAY_HEADER_BYTES = Long.BYTES + 2;

  private static final int TRIAL_FIELD_COUNT = 4 << 10;

  /** A graph with smaller partitions is written faster than the codec is compiled. */
  private static final int MIN_ENCODED_FIELD_COUNT = 24 << 10;

  public SectionPacker(BufferManager manager) {
    unpacked = new SectionBuilder(manager);
    packed = new SectionBuilder(manager);
  }

  private record ArrayType(long count, int elementBits, int stride) {
    long getSize() {
      return Math.ceilDiv(count * elementBits, Byte.SIZE);
    }

    long getAlignedSize() {
      return Sections.alignSize(getSize());
    }
  }

  private final SectionBuilder unpacked;
  private final SectionBuilder packed;
  private final List<ArrayType> arrays = new ArrayList<>();
  private final ArrayCodec codec = new ArrayCodec();

  public BufferManager getManager() {
    return unpacked.getManager();
  }

  /** Keeps all addresses valid while up to {@code byteCount} further bytes are appended. */
  public void reserveBytes(long byteCount) {
    unpacked.reserveBytes(byteCount);
  }

  /** Appends an array of int32 that is stored unchanged. */
  public void appendInts(int... values) {
    arrays.add(new ArrayType((long) values.length * Integer.BYTES, Byte.SIZE, 0));
    unpacked.appendInts(values);
  }

  /** Appends an array of zero bytes that is stored unchanged, and returns its address. */
  public long appendBytes(long byteCount) {
    arrays.add(new ArrayType(byteCount, Byte.SIZE, 0));
    return unpacked.appendArray(byteCount);
  }

  /**
   * Appends an array of zeros, and returns its address.
   *
   * @param elementBytes 2 or 4
   * @param stride the distance, from 1 to 8, between elements that mostly ascend
   */
  public long appendNumbers(int count, int elementBytes, int stride) {
    arrays.add(new ArrayType(count, elementBytes * Byte.SIZE, stride));
    return unpacked.appendArray((long) count * elementBytes);
  }

  /**
   * Returns the section, for a caller that fills it with fields and then calls {@link
   * #declareFields}.
   */
  public SectionBuilder getUnpackedSection() {
    return unpacked;
  }

  /**
   * Declares the whole payload as {@link BitPacking} fields. They are encoded if that shrinks the
   * first of them by a quarter.
   */
  public void declareFields(int count, int bitCount) {
    ArrayType array = new ArrayType(count, bitCount, 1);
    ArrayType trial = new ArrayType(TRIAL_FIELD_COUNT, bitCount, 1);
    boolean isEncoded =
        bitCount > 0
            && bitCount <= Integer.SIZE
            && count >= MIN_ENCODED_FIELD_COUNT
            && packArray(trial, unpacked.reserveBytes(0) - array.getSize()) - packed.reserveBytes(0)
                < trial.getSize() / 4 * 3;
    arrays.add(isEncoded ? array : new ArrayType(array.getSize(), Byte.SIZE, 0));
  }

  /** Returns the unpacked size of the section so far. */
  public long getSize() {
    return unpacked.getSize();
  }

  /** Returns the packed section, which the caller must write, and starts an empty one. */
  public SectionBuilder packSection() {
    long payload = Sections.getPayloadAddress(unpacked.reserveBytes(0) - getSize());
    long source = payload;
    for (ArrayType array : arrays) {
      packed.appendBytes(array.count, Long.BYTES);
      packed.appendBytes(array.stride << Byte.SIZE | array.elementBits, 2);
      packed.appendReservedBytes(packArray(array, source));
      source += array.getAlignedSize();
    }
    arrays.clear();
    unpacked.appendReservedBytes(payload);
    return packed;
  }

  /** Reverses {@link #packSection} for a verified section. Header and padding are undefined. */
  static NativeBuffer unpackSection(NativeBuffer packed, long unpackedSize) {
    NativeBuffer section = packed.getManager().allocateBuffer(unpackedSize);
    ArrayCodec decoder = new ArrayCodec();
    long source = Sections.getPayloadAddress(packed.getAddress());
    long target = Sections.getPayloadAddress(section.getAddress());
    while (source < packed.getAddress() + packed.getSize()) {
      ArrayType array =
          new ArrayType(
              NativeMemory.getLong(source, 0),
              NativeMemory.getByte(source, Long.BYTES),
              NativeMemory.getByte(source, Long.BYTES + 1));
      source += ARRAY_HEADER_BYTES;
      if (array.stride == 0) {
        NativeMemory.copyBytes(source, target, array.count);
        source += array.count;
      } else {
        source =
            decoder.decodeArray(source, (int) array.count, array.elementBits, array.stride, target);
      }
      target += array.getAlignedSize();
    }
    return section;
  }

  @Override
  public void close() {
    unpacked.close();
    packed.close();
  }

  /** Returns the end address in {@code packed}. */
  private long packArray(ArrayType array, long source) {
    if (array.stride == 0) {
      long target = packed.reserveBytes(array.count);
      NativeMemory.copyBytes(source, target, array.count);
      return target + array.count;
    }
    int count = (int) array.count;
    long target = packed.reserveBytes(ArrayCodec.getMaxEncodedSize(count, array.elementBits));
    return codec.encodeArray(source, count, array.elementBits, array.stride, target);
  }
}
