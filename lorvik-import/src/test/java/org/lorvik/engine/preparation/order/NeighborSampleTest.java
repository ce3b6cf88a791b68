package org.lorvik.engine.preparation.order;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class NeighborSampleTest {
  @Property(tries = 500, seed = "1")
  void sampleOfUnionIsTheSampleOfItsPartsSamples(@ForAll long seed) {
    Random random = new Random(seed);
    long[] left = random.longs(random.nextInt(30), 0, VertexKeys.MASK + 1).toArray();
    long[] right = random.longs(1 + random.nextInt(30), 0, VertexKeys.MASK + 1).toArray();
    long[] union = concatenateArrays(left, right, left);

    long[] sample = selectSample(union);

    assertThat(sample).isSorted().doesNotHaveDuplicates();
    assertThat(sample[0]).isEqualTo(Arrays.stream(union).min().orElseThrow());
    assertThat(selectSample(concatenateArrays(selectSample(right), selectSample(left))))
        .isEqualTo(sample);
  }

  private static long[] concatenateArrays(long[]... arrays) {
    return Arrays.stream(arrays).flatMapToLong(LongStream::of).toArray();
  }

  private static long[] selectSample(long[] labels) {
    NeighborSample sample = new NeighborSample();
    Arrays.stream(labels).forEach(sample::addLabel);
    return Arrays.copyOf(sample.labels, sample.selectLabels());
  }
}
