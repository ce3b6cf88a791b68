package org.lorvik.engine.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.Collections;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class StealDiscountTest {
  @Test
  void discountsOnlyStealTimeAboveTheMedian() {
    double[] stealFractions =
        DoubleStream.concat(
                DoubleStream.of(0, 0.18, 0.19, 0.4, 1), DoubleStream.generate(() -> 0.18).limit(59))
            .toArray();

    assertThat(Arrays.copyOf(computeSpeeds(stealFractions), 5))
        .containsExactly(new double[] {1, 1, 1, 0.5625, 0.25}, within(1e-9));
  }

  @Test
  void discountsLessAmongFewWorkers() {
    assertThat(computeSpeeds(0.5, 0, 0, 0)[0]).isBetween(0.8, 0.9);
  }

  @Test
  void keepsSpeedsIfAllMachinesLoseTheSameTime() {
    assertThat(computeSpeeds(0.5, 0.51, 0.5)).containsOnly(1);
    assertThat(computeSpeeds(1, 1)).containsOnly(1);
    assertThat(computeSpeeds()).isEmpty();
  }

  private static double[] computeSpeeds(double... stealFractions) {
    return StealDiscount.discountSpeeds(
            Collections.nCopies(stealFractions.length, new WorkerCapacity(1, 1, true)),
            stealFractions)
        .stream()
        .mapToDouble(WorkerCapacity::speed)
        .toArray();
  }
}
