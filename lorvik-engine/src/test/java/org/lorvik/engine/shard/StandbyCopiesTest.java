package org.lorvik.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.graph.Sections;
import org.lorvik.engine.graph.StandbyShards;
import org.lorvik.engine.log.FileLogDisk;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.storage.CorruptFileException;
import org.lorvik.storage.InMemoryStorage;

class StandbyCopiesTest {
  private static final String LOCATION = "mem:/graph/rows";

  @Test
  void readsTheCopyUnlessItIsDamaged(@TempDir Path directory) throws IOException {
    InMemoryStorage storage = new InMemoryStorage();
    storage.writeFile(LOCATION, new byte[] {1, 2, 3, 4});
    FileLogDisk disk = new FileLogDisk(directory);
    try (StandbyCopies copies = new StandbyCopies(storage, disk)) {
      copies.copySections(() -> readTwoBytes(copies, 1));
      storage.replaceContent(LOCATION, new byte[] {5, 6, 7, 8});

      assertThat(readTwoBytes(copies, 1)).containsExactly(2, 3);
      assertThat(readTwoBytes(copies, 2)).containsExactly(7, 8);
      Files.write(directory.resolve("segment-0"), new byte[] {2, 9});
      assertThat(readTwoBytes(copies, 1)).containsExactly(6, 7);
      Files.write(directory.resolve("segment-0"), new byte[0]);
      assertThat(readTwoBytes(copies, 1)).containsExactly(6, 7);
    }
    disk.deleteUnusedFiles();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void keepsNoCopyThatTheReaderRejected(@TempDir Path directory) throws IOException {
    InMemoryStorage storage = new InMemoryStorage();
    storage.writeFile(LOCATION, new byte[] {0, 0});
    try (StandbyCopies copies = new StandbyCopies(storage, new FileLogDisk(directory))) {
      copies.copySections(
          () -> {
            readTwoBytes(copies, 0);
            throw new IllegalStateException("checksum mismatch");
          });
      storage.replaceContent(LOCATION, new byte[] {1, 2});

      assertThat(readTwoBytes(copies, 0)).containsExactly(1, 2);
    }
  }

  /** A preload reads through the copies while they are made, and handles its own failure. */
  @Test
  void keepsNoCopyThatFailedVerification(@TempDir Path directory) throws IOException {
    InMemoryStorage storage = new InMemoryStorage();
    storage.writeFile(LOCATION, new byte[16]);
    try (StandbyCopies copies = new StandbyCopies(storage, new FileLogDisk(directory))) {
      copies.copySections(
          () ->
              assertThatThrownBy(
                      () ->
                          Sections.readSection(copies, LOCATION, 0, 16, SectionKind.TARGETS, 0, 0))
                  .isInstanceOf(CorruptFileException.class));
      byte[] intactBytes = new byte[16];
      intactBytes[0] = 1;
      storage.replaceContent(LOCATION, intactBytes);

      byte[] bytes = new byte[16];
      copies.readRange(LOCATION, 0, MemorySegment.ofArray(bytes));
      assertThat(bytes).isEqualTo(intactBytes);
    }
  }

  @Property(tries = 200, seed = "1")
  void copiesEachPartitionToOneOtherWorker(@ForAll long seed) {
    Random random = new Random(seed);
    List<ShardAssignment> shards = new ArrayList<>();
    int partitionCount = 0;
    for (int worker = 2 + random.nextInt(10); worker > 0; worker--) {
      shards.add(
          ShardAssignment.newBuilder()
              .setIncarnation(worker)
              .setFirstPartition(partitionCount)
              .setPartitionCount(1 + random.nextInt(20))
              .build());
      partitionCount += shards.getLast().getPartitionCount();
    }

    List<Integer> copiedPartitions = new ArrayList<>();
    for (ShardAssignment shard : shards) {
      List<Integer> partitions =
          StandbyShards.selectPieces(shards, shard.getIncarnation()).stream()
              .flatMap(piece -> PartitionRange.of(piece).streamPartitions().boxed())
              .toList();
      assertThat(partitions).noneMatch(PartitionRange.of(shard)::containsPartition);
      copiedPartitions.addAll(partitions);
    }

    assertThat(copiedPartitions).hasSize(partitionCount).doesNotHaveDuplicates();
    assertThat(StandbyShards.selectPieces(shards, -1)).isEmpty();
  }

  private static byte[] readTwoBytes(StandbyCopies copies, long offset) {
    byte[] bytes = new byte[2];
    try {
      copies.readRange(LOCATION, offset, MemorySegment.ofArray(bytes));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return bytes;
  }
}
