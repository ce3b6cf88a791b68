package org.lorvik.engine.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdleCollectorTest {
  private static final long TIME_SLICE_NANOS = 3_000_000;

  @ParameterizedTest
  @CsvSource({"0, 4000, true", "3, 4000, true", "32, 4000, false", "32, 28000, true"})
  void collectsOnlyIfPauseFitsHeartbeatTimeout(
      int competingThreadCount, long timeoutMillis, boolean isCollectionExpected) {
    var cpuNanos = new AtomicLong();
    LongSupplier clock =
        () -> {
          long nanos = cpuNanos.addAndGet(10_000);
          return nanos + nanos / TIME_SLICE_NANOS * TIME_SLICE_NANOS * competingThreadCount;
        };
    var hasCollected = new AtomicBoolean();

    new IdleCollector(() -> timeoutMillis, clock, () -> hasCollected.set(true)).collectGarbage();

    assertThat(hasCollected.get()).isEqualTo(isCollectionExpected);
  }
}
