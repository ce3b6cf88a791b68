package org.lorvik.engine.graph;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.storage.InMemoryStorage;

class SectionPackerTest {
  @Property(tries = 300, seed = "1")
  void unpackingRestoresEveryArray(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    InMemoryStorage storage = new InMemoryStorage();
    try (SectionPacker packer = new SectionPacker(new BufferManager())) {
      for (int section = 0; section < 2; section++) {
        List<byte[]> arrays = new ArrayList<>();
        for (int count = random.nextInt(5); count > 0; count--) {
          arrays.add(appendRandomArray(packer, random));
        }
        long size = packer.getSize();
        packer.packSection().writeFile(storage, "mem:/section", SectionKind.PACKED, 0);
        try (NativeBuffer packed =
                Sections.readSectionFile(
                    new BufferManager(), storage, "mem:/section", SectionKind.PACKED, 0);
            NativeBuffer unpacked = SectionPacker.unpackSection(packed, size)) {
          long offset = Sections.HEADER_BYTES;
          for (byte[] expected : arrays) {
            assertThat(unpacked.getSegment().asSlice(offset, expected.length).toArray(JAVA_BYTE))
                .isEqualTo(expected);
            offset += Sections.alignSize(expected.length);
          }
          assertThat(offset).isEqualTo(size);
        }
      }
    }
  }

  @Property(tries = 200, seed = "1")
  void unpackingRestoresFieldsOfEveryWidth(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    int bitCount = random.nextInt(41);
    long[] expected =
        random
            .longs(
                random.nextInt(random.nextInt(4) == 0 ? 10 : 80_000),
                0,
                1L << random.nextInt(bitCount + 1))
            .toArray();
    Arrays.parallelPrefix(expected, (left, right) -> (left + right) % (1L << bitCount));
    InMemoryStorage storage = new InMemoryStorage();
    try (SectionPacker packer = new SectionPacker(new BufferManager())) {
      int byteCount = Math.ceilDiv(expected.length * bitCount, Byte.SIZE);
      long address = packer.getUnpackedSection().reserveBytes(byteCount);
      BitPacking.packValues(expected, 0, expected.length, address, 0, bitCount);
      packer.getUnpackedSection().appendReservedBytes(address + byteCount);
      packer.declareFields(expected.length, bitCount);
      long size = packer.getSize();
      packer.packSection().writeFile(storage, "mem:/section", SectionKind.PACKED, 0);

      try (NativeBuffer packed =
              Sections.readSectionFile(
                  new BufferManager(), storage, "mem:/section", SectionKind.PACKED, 0);
          NativeBuffer unpacked = SectionPacker.unpackSection(packed, size)) {
        long[] actual = new long[expected.length];
        BitPacking.unpackValues(
            Sections.getPayloadAddress(unpacked.getAddress()),
            0,
            bitCount,
            actual,
            0,
            actual.length);
        assertThat(actual).isEqualTo(expected);
      }
    }
  }

  @Test
  void consecutiveNumbersTakeFewBits() {
    int count = 10_000;
    try (SectionPacker packer = new SectionPacker(new BufferManager())) {
      long address = packer.appendNumbers(count, Integer.BYTES, 1);
      for (int index = 0; index < count; index++) {
        NativeMemory.setInt(address, index, 1_000_000 + index);
      }
      assertThat(packer.packSection().getSize()).isLessThan(count / 4);
    }
  }

  private static byte[] appendRandomArray(SectionPacker packer, Random random) {
    int count = random.nextInt(1 << random.nextInt(13));
    int elementBytes = 1 << random.nextInt(3);
    long address =
        elementBytes == 1
            ? packer.appendBytes(count)
            : packer.appendNumbers(count, elementBytes, 1 + random.nextInt(ArrayCodec.MAX_STRIDE));
    int maxBitCount = random.nextInt(Integer.SIZE + 1);
    long value = random.nextBoolean() ? 0 : random.nextInt();
    for (long index = 0; index < count; index++) {
      value += random.nextLong(1L << random.nextInt(maxBitCount + 1));
      for (int offset = 0; offset < elementBytes; offset++) {
        NativeMemory.setByte(address, index * elementBytes + offset, (byte) (value >>> 8 * offset));
      }
    }
    return NativeMemory.getSegment(address, (long) count * elementBytes).toArray(JAVA_BYTE);
  }
}
