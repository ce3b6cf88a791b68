package org.lorvik.engine.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class WorkerDirectoryTest {
  @TempDir private Path root;

  @Test
  void deletesOnlyFilesOfEarlierWorker() throws IOException {
    List<Path> foreignFiles =
        List.of(
            createFile("shuffle/edges.txt"),
            createFile("shuffle/2026-01/part-00000"),
            createFile("log/segment-notes.txt"),
            createFile("spill"));
    acquireDirectory();
    List<Path> ownFiles =
        List.of(
            createFile("shuffle/7fa3c2d94be01a65-3/run"),
            createFile("log/segment-12"),
            createFile("lorvik-jar-copy-12.tmp"));
    acquireDirectory();
    assertThat(foreignFiles).allMatch(Files::exists);
    assertThat(ownFiles).noneMatch(Files::exists);
  }

  @Test
  void refusesUnusedDirectoryWithConflictingNameOnEveryStart() throws IOException {
    Path file = createFile("log/segment-1");
    assertThatThrownBy(this::acquireDirectory).hasMessageContaining(file.toString());
    assertThatThrownBy(this::acquireDirectory).hasMessageContaining("--data-directory");
    assertThat(file).exists();
  }

  private void acquireDirectory() throws IOException {
    try (ProcessResources resources = new ProcessResources()) {
      new WorkerDirectory(root).acquireDirectory(resources);
    }
  }

  private Path createFile(String name) throws IOException {
    Files.createDirectories(root.resolve(name).getParent());
    return Files.writeString(root.resolve(name), "content");
  }
}
