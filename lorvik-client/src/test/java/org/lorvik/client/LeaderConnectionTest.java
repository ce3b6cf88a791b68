package org.lorvik.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class LeaderConnectionTest {
  @Test
  void unansweredProbesEndWithinOneSecondOfTheTimeout() {
    for (int seconds = 1; seconds <= 120; seconds++) {
      Duration timeout = Duration.ofSeconds(seconds);
      Duration elapsed = Duration.ZERO;
      while (elapsed.compareTo(timeout) < 0) {
        elapsed = elapsed.plus(LeaderConnection.getProbeTimeout(elapsed, timeout));
      }

      assertThat(elapsed).isLessThan(timeout.plusSeconds(1));
      assertThat(LeaderConnection.getProbeTimeout(elapsed, timeout)).hasSeconds(1);
    }
  }
}
