package org.lorvik.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MoveCostsTest {
  @Test
  void chargesTwiceTheMeasuredStallOfOptionalMove() {
    MoveCosts costs = new MoveCosts();
    costs.countMove(true);
    costs.addSuperstepTime(5100);
    costs.addSuperstepTime(100);
    assertThat(costs.estimateStallMillis(100)).isEqualTo(10_000);
  }
}
