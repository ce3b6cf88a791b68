package org.lorvik.engine.log;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.ScratchBuffer;
import org.lorvik.engine.proto.SavedLogIndex;
import org.lorvik.engine.proto.SavedShard;
import org.lorvik.engine.proto.SavedShardOrBuilder;
import org.lorvik.engine.proto.ShardReport;
import org.lorvik.storage.CorruptFileException;
import org.lorvik.storage.Durability;
import org.lorvik.storage.Storage;
import org.lorvik.storage.StorageOutput;

/** The file of a saved shard's log: the entries of its segments, and a {@link SavedLogIndex}. */
public record SavedLog(Storage storage, BufferManager bufferManager) {
  private static final int READ_BLOCK_BYTES = 1 << 20;

  /** Writes the file beside the states of {@code save}, and sets the fields of its index. */
  public void writeFile(
      SavedShard.Builder save, List<LogSegment> segments, List<ShardReport> reports)
      throws IOException {
    SavedLogIndex.Builder index = SavedLogIndex.newBuilder().addAllReports(reports);
    try (StorageOutput output = storage.createFile(getLocation(save), Durability.DURABLE);
        ScratchBuffer scratch = new ScratchBuffer(bufferManager)) {
      long indexOffset = 0;
      for (LogSegment segment : segments) {
        SavedLogIndex.Segment.Builder entries =
            index.addSegmentsBuilder().setSuperstep(segment.getSuperstep());
        for (long key : segment.listKeys()) {
          long size = segment.getEntrySize(key);
          MemorySegment content = NativeMemory.getSegment(segment.readEntry(key, scratch), size);
          entries.addKeys(key).addSizes(size).addChecksums(NativeMemory.computeChecksum(content));
          output.write(content);
          indexOffset += size;
        }
        segment.unloadIndex();
      }
      byte[] indexBytes = index.build().toByteArray();
      output.write(indexBytes);
      output.commit();
      save.setIndexOffset(indexOffset)
          .setIndexSize(indexBytes.length)
          .setIndexChecksum(NativeMemory.computeChecksum(MemorySegment.ofArray(indexBytes)));
    }
  }

  /**
   * Adds the segments of {@code save} to {@code log}, and returns its reports. The caller releases
   * the segments, also after a failure.
   */
  public List<ShardReport> readFile(SavedShard save, MessageLog log) throws IOException {
    String location = getLocation(save);
    byte[] indexBytes = new byte[save.getIndexSize()];
    storage.readFully(location, save.getIndexOffset(), MemorySegment.ofArray(indexBytes));
    verifyChecksum(location, MemorySegment.ofArray(indexBytes), save.getIndexChecksum());
    SavedLogIndex index = SavedLogIndex.parseFrom(indexBytes);
    try (InputStream input = storage.openStream(location, 0)) {
      byte[] block = new byte[READ_BLOCK_BYTES];
      for (SavedLogIndex.Segment entries : index.getSegmentsList()) {
        LogSegment segment = log.addSegment(entries.getSuperstep());
        for (int entry = 0; entry < entries.getKeysCount(); entry++) {
          NativeBuffer content = bufferManager.allocateBuffer(entries.getSizes(entry));
          try {
            readContent(location, input, block, content.getSegment());
            verifyChecksum(location, content.getSegment(), entries.getChecksums(entry));
          } catch (IOException | RuntimeException exception) {
            content.close();
            throw exception;
          }
          segment.addEntry(entries.getKeys(entry), content);
        }
      }
    }
    return index.getReportsList();
  }

  private static void readContent(
      String location, InputStream input, byte[] block, MemorySegment destination)
      throws IOException {
    for (long offset = 0; offset < destination.byteSize(); offset += block.length) {
      int size = (int) Math.min(block.length, destination.byteSize() - offset);
      if (input.readNBytes(block, 0, size) < size) {
        throw new EOFException(location + " ends within an entry");
      }
      MemorySegment.copy(MemorySegment.ofArray(block), 0, destination, offset, size);
    }
  }

  private static void verifyChecksum(String location, MemorySegment content, int expectedChecksum)
      throws CorruptFileException {
    if (NativeMemory.computeChecksum(content) != expectedChecksum) {
      throw new CorruptFileException(location, "wrong checksum in a saved log");
    }
  }

  private static String getLocation(SavedShardOrBuilder save) {
    return save.getStates().getDirectory() + "/log-" + save.getShard().getFirstPartition();
  }
}
