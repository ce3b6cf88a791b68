package org.lorvik.engine.log;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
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

/**
 * The file of a saved shard's log: each segment's <i>table</i> of keys and sizes and its entries,
 * and then a {@link SavedLogIndex}. Only one segment's entries are in memory at a time.
 */
public record SavedLog(Storage storage, BufferManager bufferManager) {
  private static final int BLOCK_BYTES = 1 << 20;
  private static final int TABLE_BYTES_PER_ENTRY = 2 * Long.BYTES;

  /** Writes the file beside the states of {@code save}, and sets the fields of its index. */
  public void writeFile(
      SavedShard.Builder save, List<LogSegment> segments, List<ShardReport> reports)
      throws IOException {
    SavedLogIndex.Builder index = SavedLogIndex.newBuilder().addAllReports(reports);
    try (StorageOutput output = storage.createFile(getLocation(save), Durability.DURABLE);
        ScratchBuffer scratch = new ScratchBuffer(bufferManager)) {
      long indexOffset = 0;
      for (LogSegment segment : segments) {
        indexOffset += writeSegment(segment, index.addSegmentsBuilder(), output, scratch);
      }
      byte[] indexBytes = index.build().toByteArray();
      output.write(indexBytes);
      output.commit();
      save.setIndexOffset(indexOffset)
          .setIndexSize(indexBytes.length)
          .setIndexChecksum(computeChecksum(indexBytes));
    }
  }

  /**
   * Adds the segments of {@code save} to {@code log}, and returns its reports. The caller releases
   * the segments, also after a failure.
   *
   * @param onSegmentRead gets each verified segment before the next one is read
   */
  public List<ShardReport> readFile(
      SavedShard save, MessageLog log, Consumer<LogSegment> onSegmentRead) throws IOException {
    String location = getLocation(save);
    byte[] indexBytes = new byte[save.getIndexSize()];
    storage.readFully(location, save.getIndexOffset(), MemorySegment.ofArray(indexBytes));
    verifyChecksum(location, computeChecksum(indexBytes), save.getIndexChecksum());
    SavedLogIndex index = SavedLogIndex.parseFrom(indexBytes);
    try (InputStream input =
        new BufferedInputStream(storage.openStream(location, 0), BLOCK_BYTES)) {
      byte[] block = new byte[BLOCK_BYTES];
      for (SavedLogIndex.Segment description : index.getSegmentsList()) {
        LogSegment segment = log.addSegment(description.getSuperstep());
        readSegment(location, input, block, description, segment);
        onSegmentRead.accept(segment);
      }
    }
    return index.getReportsList();
  }

  /** Fills in {@code description}, and returns the number of written bytes. */
  private static long writeSegment(
      LogSegment segment,
      SavedLogIndex.Segment.Builder description,
      StorageOutput output,
      ScratchBuffer scratch)
      throws IOException {
    List<Long> keys = segment.listKeys();
    ByteBuffer table = ByteBuffer.allocate(keys.size() * TABLE_BYTES_PER_ENTRY);
    for (long key : keys) {
      table.putLong(key).putLong(segment.getEntrySize(key));
    }
    output.write(table.array());
    long writtenBytes = table.capacity();
    CRC32C checksum = new CRC32C();
    for (int start = 0; start < keys.size(); ) {
      int end = findBlockEnd(segment, keys, start);
      MemorySegment content = segment.readEntries(keys.subList(start, end), scratch);
      start = end;
      NativeMemory.updateChecksum(checksum, content);
      output.write(content);
      writtenBytes += content.byteSize();
    }
    segment.unloadIndex();
    description
        .setSuperstep(segment.getSuperstep())
        .setEntryCount(keys.size())
        .setTableChecksum(computeChecksum(table.array()))
        .setContentChecksum((int) checksum.getValue());
    return writtenBytes;
  }

  /** Returns the index after the entries from {@code start} that fit in a block, or after one. */
  private static int findBlockEnd(LogSegment segment, List<Long> keys, int start)
      throws IOException {
    long size = segment.getEntrySize(keys.get(start));
    int end = start + 1;
    for (; end < keys.size(); end++) {
      size += segment.getEntrySize(keys.get(end));
      if (size > BLOCK_BYTES) {
        break;
      }
    }
    return end;
  }

  private void readSegment(
      String location,
      InputStream input,
      byte[] block,
      SavedLogIndex.Segment description,
      LogSegment segment)
      throws IOException {
    byte[] tableBytes = new byte[description.getEntryCount() * TABLE_BYTES_PER_ENTRY];
    readContent(location, input, block, MemorySegment.ofArray(tableBytes));
    verifyChecksum(location, computeChecksum(tableBytes), description.getTableChecksum());
    CRC32C checksum = new CRC32C();
    for (ByteBuffer table = ByteBuffer.wrap(tableBytes); table.hasRemaining(); ) {
      long key = table.getLong();
      NativeBuffer content = bufferManager.allocateBuffer(table.getLong());
      try {
        readContent(location, input, block, content.getSegment());
      } catch (IOException | RuntimeException exception) {
        content.close();
        throw exception;
      }
      NativeMemory.updateChecksum(checksum, content.getSegment());
      segment.addEntry(key, content);
    }
    verifyChecksum(location, (int) checksum.getValue(), description.getContentChecksum());
  }

  private static void readContent(
      String location, InputStream input, byte[] block, MemorySegment destination)
      throws IOException {
    for (long offset = 0; offset < destination.byteSize(); offset += block.length) {
      int size = (int) Math.min(block.length, destination.byteSize() - offset);
      if (input.readNBytes(block, 0, size) < size) {
        throw new EOFException(location + " ends within a segment");
      }
      MemorySegment.copy(MemorySegment.ofArray(block), 0, destination, offset, size);
    }
  }

  private static int computeChecksum(byte[] bytes) {
    return NativeMemory.computeChecksum(MemorySegment.ofArray(bytes));
  }

  private static void verifyChecksum(String location, int checksum, int expectedChecksum)
      throws CorruptFileException {
    if (checksum != expectedChecksum) {
      throw new CorruptFileException(location, "wrong checksum in a saved log");
    }
  }

  private static String getLocation(SavedShardOrBuilder save) {
    return save.getStates().getDirectory() + "/log-" + save.getShard().getFirstPartition();
  }
}
