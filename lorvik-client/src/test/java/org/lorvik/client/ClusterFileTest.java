package org.lorvik.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterFileTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          "TLS": true               | the field TLS is unknown
          "tls": "yes"              | tls must be true or false
          "plain_frames": "no"      | plain_frames must be true or false
          "tls": true, "tls": false | the field tls is repeated
          "id": "../other"          | id must have 16
          """)
  void refusesAmbiguousField(String fields, String expectedMessage) {
    assertThatThrownBy(() -> readCluster(fields))
        .isInstanceOf(LorvikException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({"bind_host, unknown", "tls, unknown", "host, repeated"})
  void refusesAmbiguousFieldOfCoordinator(String name, String expectedProblem) {
    assertThatThrownBy(() -> readCluster("\"tls\": true", "\"%s\": \"a\",".formatted(name)))
        .isInstanceOf(LorvikException.class)
        .hasMessageEndingWith("the field coordinators[0].%s is %s", name, expectedProblem);
  }

  @Test
  void keepsIdWithOtherCoordinators() throws IOException {
    ClusterFile cluster = readCluster("\"id\": \"0123456789abcdef\", \"tls\": true");
    assertThat(cluster.id()).isEqualTo("0123456789abcdef");
    assertThat(cluster.withCoordinators(cluster.coordinators())).isEqualTo(cluster);
  }

  private ClusterFile readCluster(String fields) throws IOException {
    return readCluster(fields, "");
  }

  private ClusterFile readCluster(String fields, String coordinatorFields) throws IOException {
    String text =
        """
        {"format_version": 1, "secret": "s", "storage": "file:/s", %s, "coordinators":
          [{"id": "c0", %s "host": "h", "http_port": 1, "worker_port": 2, "raft_port": 3}]}
        """
            .formatted(fields, coordinatorFields);
    return ClusterFile.readFile(Files.writeString(directory.resolve("file.json"), text));
  }
}
