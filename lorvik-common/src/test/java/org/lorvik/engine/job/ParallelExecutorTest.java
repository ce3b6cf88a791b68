package org.lorvik.engine.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ParallelExecutorTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void runsEachIterationOnceAtThreadLimit(int threadLimit) {
    AtomicInteger threadCount = new AtomicInteger();
    ThreadFactory factory =
        task -> {
          if (threadCount.incrementAndGet() > threadLimit) {
            throw new OutOfMemoryError("unable to create native thread");
          }
          return new Thread(task);
        };
    int[] runCounts = new int[10_000];
    try (var executor = new ParallelExecutor(8, Executors.newFixedThreadPool(7, factory))) {
      executor.runLoop(runCounts.length, (_, index) -> runCounts[index]++);
      assertThat(runCounts).containsOnly(1);
      executor.runLoop(runCounts.length, (_, index) -> runCounts[index]++);
      assertThat(runCounts).containsOnly(2);
    }
  }
}
