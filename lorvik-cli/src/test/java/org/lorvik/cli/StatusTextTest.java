package org.lorvik.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.lorvik.client.ClusterStatus;

class StatusTextTest {
  @Test
  void showsCoordinatorOfAnotherVersionAsRefused() {
    List<ClusterStatus.Coordinator> members =
        List.of(
            new ClusterStatus.Coordinator("c0", 1L, "leader", true, "0.2.0"),
            new ClusterStatus.Coordinator("c1", 2L, "follower", true, "0.2.0"),
            new ClusterStatus.Coordinator("c2", 3L, "follower", true, "0.1.0"));
    assertThat(StatusText.formatCluster(new ClusterStatus(members, List.of(), 0L)))
        .containsPattern("c1 +2 +follower")
        .containsPattern("c2 +3 +refused");
  }
}
