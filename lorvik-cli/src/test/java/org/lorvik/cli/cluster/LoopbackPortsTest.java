package org.lorvik.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.client.ClusterFile.Coordinator;

final class LoopbackPortsTest {
  @Test
  void choosesDistinctPortsInRange() {
    Coordinator coordinator = new LoopbackPorts("3900-3919").createCoordinator("c0");
    assertThat(List.of(coordinator.httpPort(), coordinator.raftPort(), coordinator.workerPort()))
        .doesNotHaveDuplicates()
        .allMatch(port -> port >= 3900 && port <= 3919);
  }

  @Test
  void refusesRangeWithTooFewPorts() {
    assertThatThrownBy(() -> new LoopbackPorts("3900-3901").createCoordinator("c0"))
        .hasMessageContaining("no port from 3900 to 3901 is free");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "4000", "0-10", "5000-4000", "60000-70000"})
  void refusesMalformedRange(String range) {
    assertThatThrownBy(() -> new LoopbackPorts(range))
        .hasMessageContainingAll("LORVIK_PORT_RANGE", "'" + range + "'");
  }
}
