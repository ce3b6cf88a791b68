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

  @Test
  void keepsIdWithOtherCoordinators() throws IOException {
    ClusterFile cluster = readCluster("\"id\": \"0123456789abcdef\", \"tls\": true");
    assertThat(cluster.id()).isEqualTo("0123456789abcdef");
    assertThat(cluster.withCoordinators(cluster.coordinators())).isEqualTo(cluster);
  }

  private ClusterFile readCluster(String fields) throws IOException {
    String text =
        """
        {"format_version": 1, "secret": "s", "storage": "file:/s", %s, "coordinators":
          [{"id": "c0", "host": "h", "http_port": 1, "worker_port": 2, "raft_port": 3}]}
        """
            .formatted(fields);
    return ClusterFile.readFile(Files.writeString(directory.resolve("file.json"), text));
  }
}
