package org.lorvik.engine.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.ScratchBuffer;

class LogSegmentTest {
  private static final int HEADER_BYTES = 16;
  private static final int INDEX_BYTES_PER_ENTRY = 20;
  private static final long FILE_BYTES = 8 << 20;

  @TempDir Path directory;

  @Test
  void readsEntriesFromMemoryAndFromAReusedFile() throws IOException {
    LogDisk disk = new FileLogDisk(directory);
    Random random = new Random(1);
    for (int round = 0; round < 50; round++) {
      LogSegment segment = new LogSegment(0, round);
      List<byte[]> entries = addEntries(segment, random, 2 << round % 20);
      checkEntries(segment, entries);
      segment.writeToDisk(new LogSpace(disk, Long.MAX_VALUE));
      checkEntries(segment, entries);
      segment.releaseSegment();
    }
    assertThat(directory.toFile().list()).hasSize(1);
    disk.deleteUnusedFiles();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void smallSegmentsShareFilesUntilTheLastIsReleased() throws IOException {
    LogDisk disk = new FileLogDisk(directory);
    LogSpace space = new LogSpace(disk, Long.MAX_VALUE);
    Random random = new Random(4);
    LinkedHashMap<LogSegment, List<byte[]>> liveSegments = new LinkedHashMap<>();
    for (int superstep = 1; superstep <= 2000; superstep++) {
      LogSegment segment = new LogSegment(0, superstep);
      liveSegments.put(segment, addEntries(segment, random, 1000));
      segment.writeToDisk(space);
      while (superstep % 500 == 0 && liveSegments.size() > 3) {
        Map.Entry<LogSegment, List<byte[]>> oldest = liveSegments.pollFirstEntry();
        checkEntries(oldest.getKey(), oldest.getValue());
        oldest.getKey().releaseSegment();
      }
    }

    assertThat(directory.toFile().list()).hasSize(2);
    liveSegments.keySet().forEach(LogSegment::releaseSegment);
    disk.deleteUnusedFiles();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void readsEvictedSegmentsWhileNewOnesReuseCachedFile() throws IOException {
    LogDisk disk = new FileLogDisk(directory);
    LogSpace space = new LogSpace(disk, /* maxCachedBytes= */ 0);
    Random random = new Random(5);
    for (int round = 0; round < 2; round++) {
      Map<LogSegment, List<byte[]>> segments = new LinkedHashMap<>();
      for (int superstep = 0; superstep < 8; superstep++) {
        LogSegment segment = new LogSegment(0, superstep);
        segments.put(segment, addEntries(segment, random, 2 << 20));
        segment.writeToDisk(space);
      }

      assertThat(readFirstSuperstep()).isNotZero();
      for (Map.Entry<LogSegment, List<byte[]>> entry : segments.entrySet()) {
        checkEntries(entry.getKey(), entry.getValue());
        entry.getKey().releaseSegment();
      }
    }
    disk.deleteUnusedFiles();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void keepsSegmentsAfterRestoreSuperstepCached() throws IOException {
    LogSpace space = new LogSpace(new FileLogDisk(directory), /* cacheBytes= */ FILE_BYTES);
    for (int superstep = 0; superstep < 2; superstep++) {
      writeWholeFile(space, superstep);
    }
    assertThat(readFirstSuperstep()).isZero();

    space.setRestoreSuperstep(1);
    writeWholeFile(space, 2);
    assertThat(readFirstSuperstep()).isEqualTo(2);
  }

  @Test
  void namesATruncatedOrCorruptFile() throws IOException {
    Random random = new Random(2);
    for (int round = 0; round < 100; round++) {
      LogDisk disk = new FileLogDisk(directory);
      LogSegment segment = new LogSegment(0, round);
      List<byte[]> entries = addEntries(segment, random, 500);
      segment.writeToDisk(new LogSpace(disk, Long.MAX_VALUE));
      Path file = directory.resolve("segment-0");
      damageFile(file, random);
      assertThatThrownBy(() -> checkEntries(segment, entries))
          .isInstanceOf(IOException.class)
          .hasMessageContaining(file.toString());
      segment.releaseSegment();
      disk.deleteUnusedFiles();
    }
  }

  @Test
  void keepsIndexOfWrittenSegmentOnlyOnDisk() throws IOException {
    LogSegment segment = new LogSegment(0, 0);
    List<byte[]> entries = addEntries(segment, new Random(7), 500);
    segment.writeToDisk(new LogSpace(new FileLogDisk(directory), Long.MAX_VALUE));
    Path file = directory.resolve("segment-0");
    byte[] content = Files.readAllBytes(file);
    for (int round = 0; round < 2; round++) {
      Files.write(file, new byte[content.length]);
      assertThatThrownBy(() -> segment.hasEntry(0)).hasMessageContaining("wrong checksum");

      Files.write(file, content);
      checkEntries(segment, entries);
      assertThat(segment.hasEntry(entries.size())).isFalse();
      segment.unloadIndex();
    }
    segment.releaseSegment();
  }

  @Test
  void readsIntactCopyOfDamagedFile() throws IOException {
    Random random = new Random(6);
    for (int round = 0; round < 40; round++) {
      Path root = directory.resolve("round-" + round);
      LogSegment segment = new LogSegment(0, round);
      List<byte[]> entries = addEntries(segment, random, 2 << round % 20);
      List<LogDisk> disks =
          List.of(new FileLogDisk(root.resolve("0")), new FileLogDisk(root.resolve("1")));
      segment.writeToDisk(
          disks.stream().map(disk -> new LogSpace(disk, 0)).toArray(LogSpace[]::new));
      Path file = root.resolve(random.nextInt(2) + "/segment-0");
      damageFile(file, random);
      checkEntries(segment, entries);
      segment.releaseSegment();
      disks.forEach(LogDisk::deleteUnusedFiles);
    }
  }

  @Test
  void keepsEntriesThatTheDiskRefuses() throws IOException {
    LogDisk disk = new FileLogDisk(directory.resolve("log"));
    Files.delete(directory.resolve("log"));
    Files.createFile(directory.resolve("log"));
    LogSegment segment = new LogSegment(0, 0);
    List<byte[]> entries = addEntries(segment, new Random(3), 500);

    assertThatThrownBy(() -> segment.writeToDisk(new LogSpace(disk, Long.MAX_VALUE)))
        .isInstanceOf(IOException.class);
    checkEntries(segment, entries);
    segment.releaseSegment();
  }

  /** Returns the superstep field at the start of the first cached file. */
  private int readFirstSuperstep() throws IOException {
    return ByteBuffer.wrap(Files.readAllBytes(directory.resolve("segment-0")))
        .getInt(HEADER_BYTES - Integer.BYTES);
  }

  private static void damageFile(Path file, Random random) throws IOException {
    byte[] content = Files.readAllBytes(file);
    int offset = random.nextInt(HEADER_BYTES, content.length);
    content[offset] ^= 1;
    Files.write(file, random.nextBoolean() ? content : Arrays.copyOf(content, offset));
  }

  private static void writeWholeFile(LogSpace space, int superstep) throws IOException {
    LogSegment segment = new LogSegment(0, superstep);
    segment.addEntry(0, NativeBuffer.allocate(FILE_BYTES - HEADER_BYTES - INDEX_BYTES_PER_ENTRY));
    segment.writeToDisk(space);
  }

  private static List<byte[]> addEntries(LogSegment segment, Random random, int sizeBound) {
    List<byte[]> entries = new ArrayList<>();
    for (int count = random.nextInt(1, 6); count > 0; count--) {
      byte[] content = new byte[random.nextInt(1, sizeBound)];
      random.nextBytes(content);
      NativeBuffer buffer = NativeBuffer.allocate(content.length);
      buffer.getSegment().copyFrom(MemorySegment.ofArray(content));
      segment.addEntry(entries.size(), buffer);
      entries.add(content);
    }
    return entries;
  }

  private static void checkEntries(LogSegment segment, List<byte[]> entries) throws IOException {
    try (ScratchBuffer scratch = new ScratchBuffer()) {
      for (int key = 0; key < entries.size(); key++) {
        MemorySegment content =
            NativeMemory.getSegment(segment.readEntry(key, scratch), entries.get(key).length);
        assertThat(content.toArray(ValueLayout.JAVA_BYTE)).isEqualTo(entries.get(key));
      }
      ByteBuffer allEntries = segment.readEntries(segment.listKeys(), scratch).asByteBuffer();
      for (byte[] expectedContent : entries) {
        byte[] content = new byte[expectedContent.length];
        allEntries.get(content);
        assertThat(content).isEqualTo(expectedContent);
      }
    }
  }
}
