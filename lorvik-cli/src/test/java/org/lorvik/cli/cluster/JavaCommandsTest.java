package org.lorvik.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lorvik.engine.master.MasterMain;

class JavaCommandsTest {
  @TempDir private Path root;

  @Test
  void masterProcessUsesTheCoordinatorsDirectories() {
    assertThat(JavaCommands.createMasterCommand(root))
        .contains(
            "-D" + MasterMain.JAR_DIRECTORY_PROPERTY + "=" + root,
            "-Djava.io.tmpdir=" + System.getProperty("java.io.tmpdir"));
  }

  @Test
  void temporaryClusterContainsItsTemporaryFiles() throws IOException {
    Path directory = Files.createDirectory(root.resolve("lorvik-cluster-1"));
    ClusterSettings settings = ClusterSettings.forWorkers(1, WorkerResources.computeShare(1, root));

    assertThat(JavaCommands.createCoordinatorProcess(directory, List.of(), settings).command())
        .contains("-Djava.io.tmpdir=" + directory);
    assertThat(JavaCommands.createWorkerProcess(directory, root.resolve("w0"), settings).command())
        .contains("-Djava.io.tmpdir=" + directory);
  }
}
