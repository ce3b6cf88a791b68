package org.lorvik.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileStorageTest extends StorageContract {
  @BeforeAll
  void createStorage(@TempDir Path root) {
    storage = new RoutingStorage();
    rootDirectory = "file:" + root;
  }

  @Test
  void globLongerThanAnyNameIsMissing() throws IOException {
    assertThat(storage.getStatus(rootDirectory + "/{" + "2026-01-01,".repeat(30) + "a}")).isEmpty();
  }

  @Test
  void detectsWriterButNotReader(@TempDir Path root) throws IOException {
    Path path = Files.createFile(root.resolve("edges"));
    try (var _ = Files.newInputStream(path)) {
      try (var _ = Files.newOutputStream(path)) {
        assertThat(storage.isOpenForWriting("file:" + path)).isTrue();
      }
      assertThat(storage.isOpenForWriting("file:" + path)).isFalse();
    }
    assertThat(storage.isOpenForWriting("file:" + root + "/missing")).isFalse();
  }

  @Test
  void oneReadExceeds2GiB(@TempDir Path root) throws IOException {
    long size = (1L << 31) + 10;
    try (var sparseFile = new RandomAccessFile(root.resolve("sparse").toFile(), "rw");
        Arena arena = Arena.ofConfined()) {
      sparseFile.seek(size);
      sparseFile.write(42);
      MemorySegment destination = arena.allocate(size);
      storage.readFully("file:" + root + "/sparse", 1, destination);
      assertThat(destination.get(ValueLayout.JAVA_BYTE, size - 1)).isEqualTo((byte) 42);
    }
  }

  @Test
  void writesAroundTheBufferSizesRoundTrip() throws IOException {
    Random random = new Random(1);
    for (int trial = 0; trial < 40; trial++) {
      byte[] content = new byte[3 << 20];
      random.nextBytes(content);
      int size = 0;
      try (StorageOutput output = storage.createFile(file, Durability.TEMPORARY)) {
        for (int count = random.nextInt(6); count > 0; count--) {
          int length = (1 << random.nextInt(14, 20)) + random.nextInt(-1, 2);
          output.write(content, size, length);
          size += length;
        }
        output.commit();
      }
      assertThat(storage.readFile(file)).isEqualTo(Arrays.copyOf(content, size));
    }
  }

  @Test
  void discardLeavesNoTemporaryFile(@TempDir Path root) throws IOException {
    storage.createFile("file:" + root + "/file", Durability.DURABLE).close();
    assertThat(root).isEmptyDirectory();
  }

  @Test
  void deletionOfClaimSyncsItsParent(@TempDir Path root) throws IOException {
    String claim = "file:" + root + "/output/_staging-job.claim";
    FencedDirectories.createDirectory(storage, claim);
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      FencedDirectories.deleteDirectory(storage, claim);
      recording.stop();
      recording.dump(root.resolve("events.jfr"));
    }
    assertThat(RecordingFile.readAllEvents(root.resolve("events.jfr")))
        .map(event -> event.getString("path"))
        .contains(root + "/output");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionOfEmptyDirectoryIsSynced(boolean isEmpty, @TempDir Path root) throws IOException {
    Path graph = root.resolve("graph");
    Files.createDirectories(isEmpty ? graph : graph.resolve("child"));
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      storage.deleteEmptyDirectory("file:" + graph);
      recording.stop();
      recording.dump(root.resolve("events.jfr"));
    }
    assertThat(RecordingFile.readAllEvents(root.resolve("events.jfr")))
        .map(event -> event.getString("path"))
        .contains((isEmpty ? root : graph).toString());
  }

  @Test
  void deleteDoesNotFollowSymbolicLinks(@TempDir Path root) throws IOException {
    storage.writeFile("file:" + root + "/kept/file", createContent(1));
    Files.createSymbolicLink(root.resolve("link"), root.resolve("kept"));
    storage.deleteRecursively("file:" + root + "/link");
    assertThat(root.resolve("kept/file")).exists();
    assertThat(root.resolve("link")).doesNotExist();
  }

  @Test
  void listingReportsDanglingSymbolicLink(@TempDir Path root) throws IOException {
    Files.createSymbolicLink(root.resolve("link"), root.resolve("missing"));
    Files.createSymbolicLink(root.resolve("loop"), root.resolve("loop"));
    Files.createFile(root.resolve("regular"));

    var children = storage.listDirectory("file:" + root);

    assertThat(children).map(FileStatus::isUnresolvedLink).containsExactly(true, true, false);
    assertThatThrownBy(() -> children.get(0).requireTarget(storage))
        .isInstanceOf(NoSuchFileException.class)
        .hasMessageContaining("/link");
    assertThatThrownBy(() -> children.get(1).requireTarget(storage))
        .isInstanceOf(StorageAccessException.class)
        .hasMessageContaining("/loop");
  }

  @Test
  void inputCoversTargetOfEveryDanglingLink(@TempDir Path root) throws IOException {
    Path input = Files.createDirectory(root.resolve("input"));
    Files.createSymbolicLink(input.resolve("a"), root.resolve("first"));
    Files.createSymbolicLink(input.resolve("b"), input.resolve("b"));
    Files.createSymbolicLink(input.resolve("c"), root.resolve("second"));

    ResolvedInput resolved = ResolvedInput.resolveInput(storage, "file:" + input);

    for (String name : new String[] {"first", "second"}) {
      String output = storage.resolveLocation("file:" + root.resolve(name));
      assertThat(resolved.overlapsDirectory(output, List.of())).isTrue();
    }
  }

  @Test
  void failedDeletionOfUncommittedFileIsReported(@TempDir Path root) throws IOException {
    // Not even root can unlink a directory that has a child.
    Files.createDirectories(root.resolve(TemporaryNames.createName()).resolve("child"));
    assertThatThrownBy(() -> storage.deleteUncommittedFiles("file:" + root))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("file:" + root);
  }

  @Test
  void missingSchemeIsRejected() {
    assertThatThrownBy(() -> storage.getStatus("/key"))
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll("/key", "has no scheme");
  }
}
