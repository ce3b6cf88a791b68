package org.lorvik.algorithms;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.lorvik.api.LongMessages;

class ModeFinderTest {
  private record ListMessages(List<Long> labels) implements LongMessages {
    @Override
    public int getCount() {
      return labels.size();
    }

    @Override
    public long getLong(int index) {
      return labels.get(index);
    }
  }

  @Property(tries = 300, seed = "3")
  void modeIsTheSmallestMostFrequentLabel(
      @ForAll Random random, @ForAll @IntRange(min = 2, max = 400) int maxDistinctCount) {
    ModeFinder finder = new ModeFinder(maxDistinctCount);
    for (int row = 0; row < 20; row++) {
      long[] pool = random.longs(1 + random.nextInt(1 << random.nextInt(9))).toArray();
      pool[0] = 0;
      List<Long> labels =
          random
              .ints(random.nextInt(1 << random.nextInt(10)), 0, pool.length)
              .mapToObj(index -> pool[index])
              .toList();
      long expected =
          Set.copyOf(labels).stream()
              .min(
                  Comparator.<Long>comparingInt(label -> -Collections.frequency(labels, label))
                      .thenComparing(Comparator.naturalOrder()))
              .orElse(0L);
      assertThat(finder.findMode(new ListMessages(labels), 0)).isEqualTo(expected);
    }
  }
}
