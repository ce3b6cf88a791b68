package org.lorvik.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lorvik.client.ClusterFile;

class ClusterDirectoryTest {
  @ParameterizedTest
  @CsvSource({"a, storage, true", "a, link, true", "a, copy, false", "b, storage, false"})
  void copySharesFilesOnlyInSameStorage(
      String secret, String storageName, boolean isShared, @TempDir Path root) throws IOException {
    Path storage = Files.createDirectory(root.resolve("storage"));
    Files.createSymbolicLink(root.resolve("link"), storage);
    ClusterFile copy = createCluster(secret, root.resolve(storageName));

    assertThat(ClusterDirectory.sharesFiles(createCluster("a", storage), copy)).isEqualTo(isShared);
  }

  private static ClusterFile createCluster(String secret, Path storage) {
    var coordinator = new ClusterFile.Coordinator("c0", "127.0.0.1", 1, 2, 3);
    return new ClusterFile(1, secret, "file:" + storage, List.of(coordinator), false);
  }
}
