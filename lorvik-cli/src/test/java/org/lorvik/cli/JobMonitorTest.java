package org.lorvik.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lorvik.cli.cluster.ClusterFiles;
import org.lorvik.client.ClusterFile;
import org.lorvik.client.JobState;
import org.lorvik.client.LorvikClient;

final class JobMonitorTest {
  private static final String NO_LEADER = "{error: 'no leader'}";

  @Test
  void outageDuringStageRequestDoesNotEndFollowing() throws Exception {
    Iterator<String> responses =
        List.of(
                "{parameters: {}}",
                "{events: [{type: state_changed, state: LOADING}], next_index: 1}",
                NO_LEADER,
                NO_LEADER,
                "{}", // The answer to GET leader.
                "{events: [{type: state_changed, state: COMPLETED}], ended: true}",
                "{state: COMPLETED}")
            .iterator();
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String body = responses.next();
            exchange.sendResponseHeaders(body.equals(NO_LEADER) ? 503 : 200, body.length());
            exchange.getResponseBody().write(body.getBytes(UTF_8));
          }
        });
    server.start();
    try {
      int port = server.getAddress().getPort();
      var coordinator = new ClusterFile.Coordinator("c0", "127.0.0.1", port, port, port);
      var client =
          new LorvikClient(
              ClusterFiles.createCluster("file:/s", List.of(coordinator), false, false),
              Duration.ZERO);
      assertThat(JobMonitor.followJob(client, "job", event -> {}).state())
          .isEqualTo(JobState.COMPLETED);
    } finally {
      server.stop(0);
    }
  }
}
