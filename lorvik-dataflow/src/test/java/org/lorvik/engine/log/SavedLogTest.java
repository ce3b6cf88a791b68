package org.lorvik.engine.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.ScratchBuffer;
import org.lorvik.engine.proto.SavedShard;
import org.lorvik.storage.CorruptFileException;
import org.lorvik.storage.InMemoryStorage;

class SavedLogTest {
  private static final int SEGMENT_COUNT = 4;
  private static final String DIRECTORY = "mem:/save";

  private final InMemoryStorage storage = new InMemoryStorage();
  private final SavedLog savedLog = new SavedLog(storage, BufferManager.getProcessManager());
  private final SavedShard.Builder save = SavedShard.newBuilder();
  private final MessageLog log = new MessageLog(0);

  @TempDir Path directory;

  /**
   * The segment of each superstep has that many entries, whose longs are the superstep plus the
   * key.
   */
  @BeforeEach
  void writeSave() throws IOException {
    for (int superstep = 0; superstep < SEGMENT_COUNT; superstep++) {
      LogSegment segment = log.addSegment(superstep);
      for (int key = 0; key < superstep; key++) {
        NativeBuffer content = NativeBuffer.allocate(Long.BYTES);
        NativeMemory.setLong(content.getAddress(), 0, superstep + key);
        segment.addEntry(key, content);
      }
    }
    save.getStatesBuilder().setDirectory(DIRECTORY);
    savedLog.writeFile(save, log.listSegments(SEGMENT_COUNT), List.of());
    releaseLog();
  }

  @AfterEach
  void releaseLog() {
    log.removeSegmentsFrom(0, LogSegment::releaseSegment);
  }

  @Test
  void passesOnEachSegmentBeforeItReadsTheNext() throws IOException {
    List<Integer> segmentCounts = new ArrayList<>();
    savedLog.readFile(
        save.build(), log, _ -> segmentCounts.add(log.listSegments(SEGMENT_COUNT).size()));

    assertThat(segmentCounts).containsExactly(1, 2, 3, 4);
    LogSpace space = new LogSpace(new FileLogDisk(directory), Long.MAX_VALUE);
    try (ScratchBuffer scratch = new ScratchBuffer()) {
      for (LogSegment segment : log.listSegments(SEGMENT_COUNT)) {
        // A resumed shard appends the segments that are already written.
        segment.writeToDisk(space);
        segment.writeToDisk(space);
        assertThat(segment.listKeys()).hasSize(segment.getSuperstep());
        for (long key : segment.listKeys()) {
          assertThat(NativeMemory.getLong(segment.readEntry(key, scratch), 0))
              .isEqualTo(segment.getSuperstep() + key);
        }
      }
    }
  }

  @Test
  void detectsEveryDamagedByte() throws IOException {
    String location = DIRECTORY + "/log-0";
    byte[] content = new byte[Math.toIntExact(save.getIndexOffset() + save.getIndexSize())];
    storage.readFully(location, 0, MemorySegment.ofArray(content));
    for (int offset = 0; offset < content.length; offset++) {
      byte[] damagedContent = content.clone();
      damagedContent[offset] ^= 1;
      storage.replaceContent(location, damagedContent);
      assertThatThrownBy(() -> savedLog.readFile(save.build(), log, _ -> {}))
          .isInstanceOf(CorruptFileException.class);
      releaseLog();
    }
  }
}
