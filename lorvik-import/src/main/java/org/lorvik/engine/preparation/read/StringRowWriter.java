package org.lorvik.engine.preparation.read;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.lorvik.engine.graph.BlockCompression;
import org.lorvik.engine.graph.StringFileWriter;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.storage.Durability;
import org.lorvik.storage.StorageOutput;

/**
 * Writes edges between string ids as runs of {@link EncodedRow}s, sorted by source, for {@link
 * StringRowReader}.
 *
 * <p>A block is whole rows, which may be compressed, their int32 size, and a CRC32C. The index has
 * each block's first source, and as its number the block's offset and size.
 */
final class StringRowWriter extends StringRowSink {
  static final int BLOCK_SIZE_BITS = 21;

  private static final int MAX_BLOCK_BYTES = 48 << 10;

  private final PreparationTask task;
  private final PreparationResult.Builder result;
  private final int blockBytes;
  private final StringRowBuffer rows;
  private final EncodedRow row = new EncodedRow();
  private long edgeCount;

  StringRowWriter(PreparationTask task, PreparationResult.Builder result) {
    this.task = task;
    this.result = result;
    long maxRowBytes = Math.min(task.getMemoryBytes(10), RecordSorter.getUsefulBytes(task));
    blockBytes = Math.clamp(maxRowBytes >> 10, 64, MAX_BLOCK_BYTES);
    rows = new StringRowBuffer(task.getBufferManager(), maxRowBytes);
  }

  @Override
  protected void startRow() {
    finishRow();
    if (rows.isFull()) {
      try {
        writeRun();
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    row.setSource(source, sourceLength);
  }

  @Override
  protected void addTarget(byte[] bytes, int start, int length, int sharedLength, long weightBits) {
    if (row.size >= sourceLength + blockBytes) {
      startRow();
    }
    row.addTarget(bytes, start, length, sharedLength, weightBits);
    edgeCount++;
  }

  /** Writes the buffered rows. */
  void finishRuns() throws IOException {
    finishRow();
    writeRun();
    result.addEdgeCounts(edgeCount);
  }

  @Override
  public void close() {
    rows.close();
  }

  private void finishRow() {
    if (row.size > 0) {
      row.finishRow();
      rows.addRows(row.bytes, row.size);
    }
  }

  private void writeRun() throws IOException {
    if (rows.isEmpty()) {
      return;
    }
    task.checkCancellation();

    String location = task.createRunLocation();
    String indexLocation = task.createRunLocation();
    try (StorageOutput output = task.getStorage().createFile(location, Durability.TEMPORARY);
        var index =
            new StringFileWriter(
                task.getBufferManager(),
                task.getStorage(),
                indexLocation,
                Durability.TEMPORARY,
                blockBytes / 16)) {
      BlockWriter blocks = new BlockWriter(output, index);
      rows.flushRows(blocks);
      blocks.finishBlock();
      output.commit();
      result
          .addStringRowRunsBuilder()
          .setLocation(location)
          .setIndex(index.commitFile(indexLocation));
    }
  }

  private final class BlockWriter implements StringRowBuffer.RowSink {
    private final StorageOutput output;
    private final StringFileWriter index;
    private byte[] block = new byte[0];
    private int rowBytes;
    private long offset;

    BlockWriter(StorageOutput output, StringFileWriter index) {
      this.output = output;
      this.index = index;
    }

    @Override
    public void addRow(EncodedRow sortedRow) throws IOException {
      if (rowBytes + sortedRow.size + Long.BYTES > block.length) {
        block = Arrays.copyOf(block, 2 * (rowBytes + sortedRow.size));
      }
      System.arraycopy(sortedRow.bytes, 0, block, rowBytes, sortedRow.size);
      rowBytes += sortedRow.size;
      if (rowBytes >= blockBytes) {
        finishBlock();
      }
    }

    void finishBlock() throws IOException {
      if (rowBytes == 0) {
        return;
      }
      int sourceEnd = EncodedRow.SOURCE_OFFSET + (int) EncodedRow.INTS.get(block, 0);
      byte[] firstSource = Arrays.copyOfRange(block, EncodedRow.SOURCE_OFFSET, sourceEnd);

      int size =
          task.getRequestConcurrency() > 1
              ? BlockCompression.compressBlock(block, rowBytes)
              : rowBytes;
      EncodedRow.INTS.set(block, size, rowBytes);
      size += Integer.BYTES;
      EncodedRow.INTS.set(
          block, size, NativeMemory.computeChecksum(MemorySegment.ofArray(block).asSlice(0, size)));
      size += Integer.BYTES;
      output.write(block, 0, size);

      index.addString(firstSource, firstSource.length, offset << BLOCK_SIZE_BITS | size);
      offset += size;
      rowBytes = 0;
    }
  }
}
