package org.lorvik.engine.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.lorvik.engine.memory.NativeBuffer;

class BitPackingTest {
  @Property(tries = 300, seed = "1")
  void valuesSurvivePackingInTwoParts(@ForAll Random random) {
    int width = random.nextInt(BitPacking.MAX_UNALIGNED_BITS + 2);
    int bitCount = width > BitPacking.MAX_UNALIGNED_BITS ? Long.SIZE : width;
    long[] expected =
        random
            .longs(random.nextInt(1, 99))
            .map(bits -> bitCount == 0 ? 0 : bits >>> -bitCount)
            .toArray();
    int middle = random.nextInt(expected.length);
    long middleOffset = (long) middle * bitCount;
    long[] actual = new long[expected.length];
    try (NativeBuffer buffer = NativeBuffer.allocateLongs(expected.length, -1)) {
      long address = buffer.getAddress();
      BitPacking.packValues(expected, 0, middle, address, 0, bitCount);
      BitPacking.packValues(expected, middle, expected.length, address, middleOffset, bitCount);
      BitPacking.unpackValues(address, 0, bitCount, actual, 0, actual.length);

      assertThat(actual).isEqualTo(expected);
      assertThat(BitPacking.getValue(address, middleOffset, bitCount)).isEqualTo(expected[middle]);
    }
  }
}
