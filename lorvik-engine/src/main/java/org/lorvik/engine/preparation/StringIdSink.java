package org.lorvik.engine.preparation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.lorvik.engine.graph.StringFileWriter;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.formats.input.StringEdgeSink;
import org.lorvik.formats.input.StringId;
import org.lorvik.storage.Durability;

/** Divides edges between string ids into chunks. */
final class StringIdSink implements StringEdgeSink, AutoCloseable {
  private final PreparationTask task;
  private final ChunkWriter chunks;
  private final StringTable ids;

  /** Edges between the indexes of the table's staged strings. */
  private final RecordBatch pending = new RecordBatch();

  // The previous edge's source, which most edges repeat. Its length is -1 if it is not staged.
  private byte[] sourceBytes = new byte[0];
  private int sourceLength = -1;
  private int stagedSource;

  StringIdSink(PreparationTask task, PreparationResult.Builder result) {
    this.task = task;
    chunks = new ChunkWriter(task, result);
    ids = new StringTable(task.getMemoryBytes(14));
  }

  @Override
  public void addEdge(StringId source, StringId target, double weight) {
    int start = source.getOffset();
    if (source.getLength() != sourceLength
        || !Arrays.equals(
            sourceBytes, 0, sourceLength, source.getBytes(), start, start + sourceLength)) {
      stageSource(source);
    }
    pending.setRecord(
        pending.count++, stagedSource, ids.stageString(target), Double.doubleToLongBits(weight));
    flushIfFull();
  }

  @Override
  public void addVertex(StringId id) {
    stageSource(id);
    flushIfFull();
  }

  void finishChunk() throws IOException {
    flushRecords();
    int idCount = ids.getStringCount();
    if (idCount == 0) {
      return;
    }
    task.checkCancellation();
    String location = task.createRunLocation();
    int blockBytes = RecordSorter.getBlockBytes(task.getMemoryBytes(10));
    try (StringFileWriter writer =
            new StringFileWriter(task.getStorage(), location, Durability.TEMPORARY, blockBytes);
        IntArray numbersByRank = new IntArray(idCount)) {
      ids.transferStrings(writer, numbersByRank);
      chunks
          .finishChunk(idCount, numbersByRank::getValue)
          .getStringsBuilder()
          .setSortedIds(writer.commitFile(location));
    }
  }

  @Override
  public void close() throws IOException {
    ids.close();
    chunks.close();
  }

  private void stageSource(StringId source) {
    stagedSource = ids.stageString(source);
    sourceLength = source.getLength();
    if (sourceLength > sourceBytes.length) {
      sourceBytes = new byte[2 * sourceLength];
    }
    System.arraycopy(source.getBytes(), source.getOffset(), sourceBytes, 0, sourceLength);
  }

  private void flushIfFull() {
    if (ids.canStageEdge()) {
      return;
    }
    try {
      flushRecords();
      if (ids.isFull() || chunks.isFull(ids.getStringCount())) {
        finishChunk();
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void flushRecords() throws IOException {
    int[] numbers = ids.numberStagedStrings();
    sourceLength = -1;
    for (int index = 0; index < pending.count; index++) {
      pending.keys[index] = numbers[(int) pending.keys[index]];
      pending.values[index] = numbers[(int) pending.values[index]];
    }
    pending.flushRecords(chunks);
  }
}
