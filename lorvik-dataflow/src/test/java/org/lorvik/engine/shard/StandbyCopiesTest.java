package org.lorvik.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lorvik.engine.graph.SectionRange;
import org.lorvik.engine.log.FileLogDisk;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.storage.InMemoryStorage;

class StandbyCopiesTest {
  private static final String LOCATION = "mem:/graph/rows";
  private static final int FILE_BYTES = 1000;

  private final InMemoryStorage storage = new InMemoryStorage();
  private final byte[] content = createContent();
  private final SectionRange first = createSection(0, 100);
  private final SectionRange second = createSection(100, 200);
  private Path directory;
  private FileLogDisk disk;
  private StandbyCopies copies;

  @BeforeEach
  void createCopies(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory;
    disk = new FileLogDisk(directory);
    copies = new StandbyCopies(storage, disk, Long.MAX_VALUE);
    storage.writeFile(LOCATION, content);
  }

  @Test
  void copiesRandomSectionsInChunksOfAnySizeAcrossPlans() throws IOException {
    Random random = new Random(1);
    for (int attempt = 0; attempt < 100; attempt++) {
      storage.writeFile(LOCATION, content);
      List<List<SectionRange>> runs = List.of(new ArrayList<>(), new ArrayList<>());
      for (int offset = 0; offset < FILE_BYTES - 50; ) {
        int size = 1 + random.nextInt(50);
        runs.get(random.nextInt(4) / 3).addFirst(createSection(offset, size));
        offset += size + random.nextInt(4) / 3;
      }
      int chunkBytes = 1 + random.nextInt(200);
      copies.planCopies(runs, List.of());
      for (int count = random.nextInt(20); count > 0; count--) {
        copies.copyNextChunk(chunkBytes);
      }

      copyRuns(runs, chunkBytes);
      storage.deleteRecursively(LOCATION);

      assertThat(runs.stream().flatMap(List::stream)).allMatch(this::isReadable);
      copies.close();
    }
    disk.deleteUnusedFiles();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void readsAdjacentSectionsWithOneRequest() throws IOException {
    assertThat(copyRuns(List.of(List.of(second, createSection(301, 9), first)), FILE_BYTES))
        .isEqualTo(2);
  }

  @Test
  void readsStorageIfTheCopyIsDamaged() throws IOException {
    copyRuns(List.of(List.of(first)), FILE_BYTES);

    for (int size : new int[] {FILE_BYTES, 0}) {
      Files.write(directory.resolve("segment-0"), new byte[size]);
      assertThat(isReadable(first)).isTrue();
    }
  }

  @Test
  void ignoresTheCopyOfADamagedRead() throws IOException {
    storage.replaceContent(LOCATION, new byte[FILE_BYTES]);
    copyRuns(List.of(List.of(first)), FILE_BYTES);
    storage.replaceContent(LOCATION, content);

    assertThat(isReadable(first)).isTrue();
  }

  @Test
  void repeatsAFailedRead() throws IOException {
    storage.deleteRecursively(LOCATION);
    copies.planCopies(List.of(List.of(first)), List.of());
    assertThatThrownBy(() -> copies.copyNextChunk(FILE_BYTES))
        .isInstanceOf(NoSuchFileException.class);
    storage.writeFile(LOCATION, content);

    assertThat(copies.copyNextChunk(FILE_BYTES)).isEqualTo(first.size());
    storage.deleteRecursively(LOCATION);
    assertThat(isReadable(first)).isTrue();
  }

  @Test
  void releasesOnlyTheRunsThatANewPlanDoesNotName() throws IOException {
    SectionRange third = createSection(300, 10);
    copyRuns(List.of(List.of(first), List.of(second), List.of(third)), FILE_BYTES);
    storage.deleteRecursively(LOCATION);

    copies.planCopies(List.of(List.of(first)), List.of(third));

    assertThat(copies.copyNextChunk(FILE_BYTES)).isZero();
    assertThat(List.of(first, second, third))
        .filteredOn(this::isReadable)
        .containsExactly(first, third);
    disk.deleteUnusedFiles();
    assertThat(directory.toFile().list()).hasSize(2);
  }

  @Test
  void skipsTheRunsBeyondTheDiskLimit() throws IOException {
    copies = new StandbyCopies(storage, disk, first.size() + second.size() - 1);
    copyRuns(List.of(List.of(first)), FILE_BYTES);
    copyRuns(List.of(List.of(second), List.of(first)), FILE_BYTES);
    storage.deleteRecursively(LOCATION);

    assertThat(List.of(first, second)).filteredOn(this::isReadable).containsExactly(first);
  }

  @Test
  void deletesEveryCopyIfTheDiskRefusesAWrite() throws IOException {
    Files.createDirectory(directory.resolve("segment-1"));

    copyRuns(List.of(List.of(first), List.of(second)), FILE_BYTES);

    assertThat(directory.resolve("segment-0")).doesNotExist();
    assertThat(List.of(first, second)).allMatch(this::isReadable);
  }

  /** Returns the number of chunks. */
  private int copyRuns(List<List<SectionRange>> runs, int chunkBytes) throws IOException {
    copies.planCopies(runs, List.of());
    int chunkCount = 0;
    while (copies.copyNextChunk(chunkBytes) > 0) {
      chunkCount++;
    }
    return chunkCount;
  }

  /** Returns false if neither a copy nor storage has {@code section}, and checks its bytes. */
  private boolean isReadable(SectionRange section) {
    byte[] bytes = new byte[(int) section.size()];
    try {
      copies.readRange(LOCATION, section.offset(), MemorySegment.ofArray(bytes));
    } catch (IOException _) {
      return false;
    }
    assertThat(bytes)
        .isEqualTo(
            Arrays.copyOfRange(content, (int) section.offset(), (int) section.getEndOffset()));
    return true;
  }

  private SectionRange createSection(int offset, int size) {
    MemorySegment bytes = MemorySegment.ofArray(content).asSlice(offset, size);
    return new SectionRange(LOCATION, offset, size, NativeMemory.computeChecksum(bytes));
  }

  private static byte[] createContent() {
    byte[] bytes = new byte[FILE_BYTES];
    new Random(0).nextBytes(bytes);
    return bytes;
  }
}
