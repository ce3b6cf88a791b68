package org.lorvik.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.job.JobFailedException;

class ColumnCodecTest {
  @Test
  void refusesColumnWhoseOffsetsCouldOverflow() {
    assertThat(ColumnCodec.getMaxEncodedSize(250_000_000)).isLessThan(Integer.MAX_VALUE);
    assertThatThrownBy(() -> ColumnCodec.getMaxEncodedSize(250_000_001))
        .isInstanceOf(JobFailedException.class)
        .hasMessageContaining("--partitions");
  }

  @Property(tries = 500, seed = "1")
  void decodesEveryValue(
      @ForAll long seed,
      @ForAll long baseValue,
      @ForAll @IntRange(max = 300) int count,
      @ForAll @IntRange(max = 64) int bitCount) {
    Random random = new Random(seed);
    double changedFraction = random.nextInt(4) / 3.0;
    long[] differences = new long[count];
    Arrays.setAll(
        differences,
        _ ->
            random.nextDouble() >= changedFraction
                ? 0
                : bitCount == 0 ? 1 : random.nextLong() >> (64 - bitCount));
    try (NativeBuffer values = NativeBuffer.allocateLongs(count, 0);
        NativeBuffer decoded = NativeBuffer.allocateLongs(count, 7);
        NativeBuffer encoded = NativeBuffer.allocate(ColumnCodec.getMaxEncodedSize(count))) {
      for (int index = 0; index < count; index++) {
        NativeMemory.setLong(values.getAddress(), index, baseValue + differences[index]);
      }
      int size =
          ColumnCodec.encodeColumn(values.getAddress(), count, baseValue, encoded.getAddress());

      assertThat((long) size).isLessThanOrEqualTo(encoded.getSize());
      assertThat(
              ColumnCodec.decodeColumn(
                  encoded.getAddress(), count, baseValue, decoded.getAddress()))
          .isEqualTo(size);
      assertThat(decoded.getSegment().mismatch(values.getSegment())).isEqualTo(-1);
    }
  }
}
