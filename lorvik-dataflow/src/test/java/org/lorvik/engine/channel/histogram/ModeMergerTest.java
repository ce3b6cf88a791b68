package org.lorvik.engine.channel.histogram;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

class ModeMergerTest {
  @Property(tries = 300, seed = "3")
  void modeIsTheSmallestMostFrequentValue(
      @ForAll Random random, @ForAll @IntRange(min = 1, max = 400) int maxListLength) {
    try (ModeMerger merger = new ModeMerger(new ModeCounter(), maxListLength)) {
      for (int row = 0; row < 10; row++) {
        long[] pool = createPool(random);
        List<Long> allValues = new ArrayList<>();
        List<NativeBuffer> runs = new ArrayList<>();
        for (int part = random.nextInt(8); part > 0; part--) {
          long[] values = drawValues(random, pool);
          Arrays.stream(values).forEach(allValues::add);
          if (random.nextBoolean()) {
            Arrays.stream(values).forEach(merger::addValue);
          } else {
            runs.add(encodeRun(values, 0));
            merger.addRun(runs.getLast().getAddress(), runs.getLast().getSize());
          }
        }

        assertThat(merger.takeMode()).isEqualTo(findMode(allValues));
        long mode = findMode(allValues);
        long second = findMode(allValues.stream().filter(value -> value != mode).toList());
        assertThat(merger.getLead())
            .isEqualTo(
                Collections.frequency(allValues, mode) - Collections.frequency(allValues, second));
        runs.forEach(NativeBuffer::close);
      }
    }
  }

  @Property(tries = 100, seed = "4")
  void runDoesNotDependOnEarlierMemoryContents(@ForAll Random random) {
    long[] values = drawValues(random, createPool(random));
    try (NativeBuffer first = encodeRun(values, 0);
        NativeBuffer second = encodeRun(values, -1)) {
      assertThat(first.getSegment().mismatch(second.getSegment())).isEqualTo(-1);
    }
  }

  private static long[] createPool(Random random) {
    int shift = random.nextInt(Long.SIZE);
    long[] pool =
        random
            .longs(3 + random.nextInt(1 << random.nextInt(10)))
            .map(value -> value >> shift)
            .toArray();
    pool[0] = 0;
    pool[1] = Long.MIN_VALUE;
    pool[2] = Long.MAX_VALUE;
    return pool;
  }

  private static long[] drawValues(Random random, long[] pool) {
    return random
        .ints(random.nextInt(1 << random.nextInt(10)), 0, pool.length)
        .mapToLong(index -> pool[index])
        .toArray();
  }

  private static NativeBuffer encodeRun(long[] values, long earlierContents) {
    int capacity = CountedRun.getMaxWordCount(values.length);
    NativeBuffer run = NativeBuffer.allocate((long) capacity * Long.BYTES);
    NativeMemory.fillLongs(run.getAddress(), capacity, earlierContents);
    run.truncateSize(
        (long) CountedRun.encodeValues(values, values.length, run.getAddress()) * Long.BYTES);
    return run;
  }

  static long findMode(List<Long> values) {
    return values.stream().collect(groupingBy(value -> value, counting())).entrySet().stream()
        .min(Map.Entry.<Long, Long>comparingByValue().reversed().thenComparing(Map.Entry::getKey))
        .map(Map.Entry::getKey)
        .orElse(ModeGather.ABSENT_BITS);
  }
}
