package org.lorvik.engine.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StealHistoryTest {
  private final StealHistory history = new StealHistory(0);
  private long nowMillis;

  @Test
  void remembersBurstForAboutOneMinute() {
    addSamples(50, 30_000);
    assertThat(history.getStealFraction()).isBetween(0.35, 0.4);
    addSamples(0, 60_000);
    assertThat(history.getStealFraction()).isBetween(0.15, 0.2);
    addSamples(0, 240_000);
    assertThat(history.getStealFraction()).isLessThan(0.01);
  }

  @Test
  void limitsWeightOfSampleAfterSilence() {
    history.addSample(100, 600_000);
    assertThat(history.getStealFraction()).isLessThan(0.3);
  }

  private void addSamples(int stealPercent, long durationMillis) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
      nowMillis += 500;
      history.addSample(stealPercent, nowMillis);
    }
  }
}
