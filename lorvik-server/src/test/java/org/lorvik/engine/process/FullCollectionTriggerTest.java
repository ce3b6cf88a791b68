package org.lorvik.engine.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FullCollectionTriggerTest {
  @ParameterizedTest
  @CsvSource({"10, 75", "200, 401"})
  void collectsOnceGarbageExceedsLiveSizeAndMargin(long liveMebibytes, long expectedMebibytes) {
    AtomicLong usedMebibytes = new AtomicLong();
    List<Long> collectedSizes = new ArrayList<>();
    FullCollectionTrigger trigger =
        new FullCollectionTrigger(
            () -> usedMebibytes.get() << 20,
            () -> collectedSizes.add(usedMebibytes.getAndSet(liveMebibytes)));

    for (int count = 0; count < 1000; count++) {
      usedMebibytes.incrementAndGet();
      trigger.checkHeap();
    }

    assertThat(collectedSizes.stream().skip(1)).containsOnly(expectedMebibytes);
  }
}
