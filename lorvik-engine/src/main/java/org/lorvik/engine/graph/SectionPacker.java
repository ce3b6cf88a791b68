package org.lorvik.engine.graph;

import java.util.ArrayList;
import java.util.List;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

/**
 * Builds one section at a time, like {@link SectionBuilder}, and packs it for storage.
 *
 * <p>The packed payload has, for each array, an int64 element count, a byte each for the element
 * size and the stride, and then the elements: unchanged if they are bytes, or else encoded by
 * {@link ArrayCodec}.
 */
public final class SectionPacker implements AutoCloseable {
  private static final int ARRAY_HEADER_BYTES = Long.BYTES + 2;

  private record ArrayType(long count, int elementBytes, int stride) {
    long getAlignedSize() {
      return Sections.alignSize(count * elementBytes);
    }
  }

  private final SectionBuilder unpacked = new SectionBuilder();
  private final SectionBuilder packed = new SectionBuilder();
  private final List<ArrayType> arrays = new ArrayList<>();
  private final ArrayCodec codec = new ArrayCodec();

  /** Keeps all addresses valid while up to {@code byteCount} further bytes are appended. */
  public void reserveBytes(long byteCount) {
    unpacked.reserveBytes(byteCount);
  }

  /** Appends an array of int32 that is stored unchanged. */
  public void appendInts(int... values) {
    arrays.add(new ArrayType((long) values.length * Integer.BYTES, 1, 0));
    unpacked.appendInts(values);
  }

  /** Appends an array of zero bytes that is stored unchanged, and returns its address. */
  public long appendBytes(long byteCount) {
    arrays.add(new ArrayType(byteCount, 1, 0));
    return unpacked.appendArray(byteCount);
  }

  /**
   * Appends an array of zeros, and returns its address.
   *
   * @param elementBytes 2 or 4
   * @param stride the distance, from 1 to 8, between elements that mostly ascend
   */
  public long appendNumbers(int count, int elementBytes, int stride) {
    arrays.add(new ArrayType(count, elementBytes, stride));
    return unpacked.appendArray((long) count * elementBytes);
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
      packed.appendBytes(array.stride << Byte.SIZE | array.elementBytes, 2);
      packed.appendReservedBytes(packArray(array, source));
      source += array.getAlignedSize();
    }
    arrays.clear();
    unpacked.appendReservedBytes(payload);
    return packed;
  }

  /** Reverses {@link #packSection} for a verified section. Header and padding are undefined. */
  static NativeBuffer unpackSection(NativeBuffer packed, long unpackedSize) {
    NativeBuffer section = NativeBuffer.allocate(unpackedSize);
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
      if (array.elementBytes == 1) {
        NativeMemory.copyBytes(source, target, array.count);
        source += array.count;
      } else {
        source =
            decoder.decodeArray(
                source, (int) array.count, array.elementBytes, array.stride, target);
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
    if (array.elementBytes == 1) {
      long target = packed.reserveBytes(array.count);
      NativeMemory.copyBytes(source, target, array.count);
      return target + array.count;
    }
    int count = (int) array.count;
    long target = packed.reserveBytes(ArrayCodec.getMaxEncodedSize(count, array.elementBytes));
    return codec.encodeArray(source, count, array.elementBytes, array.stride, target);
  }
}
