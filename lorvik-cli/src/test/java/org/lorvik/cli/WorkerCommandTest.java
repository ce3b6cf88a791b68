package org.lorvik.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.lorvik.client.ClusterFile.Coordinator;

final class WorkerCommandTest {
  /** A malformed IPv6 literal fails to resolve without a DNS query. */
  private static final Coordinator UNRESOLVED = new Coordinator("c0", "[lost]", 1, 2, 3);

  @Test
  void skipsCoordinatorWhoseHostDoesNotResolve() {
    var resolved = new Coordinator("c1", "127.0.0.1", 1, 2, 3);
    assertThat(WorkerCommand.findLocalAddress(List.of(UNRESOLVED, resolved)))
        .isEqualTo("127.0.0.1");
  }

  @Test
  void namesHostsIfNoneResolves() {
    assertThatThrownBy(() -> WorkerCommand.findLocalAddress(List.of(UNRESOLVED)))
        .hasMessageStartingWith("no route to a coordinator ([lost]: ");
  }
}
