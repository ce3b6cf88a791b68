package org.lorvik.engine.preparation.sort;

import java.io.IOException;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.SortedRun;
import org.lorvik.storage.Durability;
import org.lorvik.storage.Storage;
import org.lorvik.storage.StorageOutput;

/**
 * Writes the file of a sorted run, which {@link RunCursor} reads.
 *
 * <p>A block is a sequence of frames. A frame is a uint16 record count and a {@link PackedColumn}
 * each for the keys, values and weights. The index holds three int64 per block: first key, end
 * offset and checksum.
 */
final class RunWriter implements BatchSink {
  static final int INDEX_FIELD_COUNT = 3;

  private static final int MAX_FRAME_RECORD_COUNT = 256;

  private final StorageOutput output;
  private final SectionBuilder block;
  private final SectionBuilder index;
  private final int blockBytes;
  private final SortedRun.Builder run = SortedRun.newBuilder().setMinKey(Long.MAX_VALUE);
  private boolean isBlockStarted;

  private RunWriter(
      StorageOutput output, SectionBuilder block, SectionBuilder index, int blockBytes) {
    this.output = output;
    this.block = block;
    this.index = index;
    this.blockBytes = blockBytes;
  }

  /** Writes {@code records}, which are sorted and not empty. */
  static SortedRun writeRun(Storage storage, String location, RecordSource records, int blockBytes)
      throws IOException {
    try (StorageOutput output = storage.createFile(location, Durability.TEMPORARY);
        SectionBuilder block = new SectionBuilder();
        SectionBuilder index = new SectionBuilder()) {
      RunWriter writer = new RunWriter(output, block, index, blockBytes);
      records.scanBatches(writer);
      writer.finishBlock();
      writer
          .run
          .setLocation(location)
          .setIndexLength(index.getSize())
          .setIndexChecksum(index.writeSection(output, SectionKind.RUN_INDEX, 0));
      output.commit();
      return writer.run.build();
    }
  }

  @Override
  public void addBatch(RecordBatch batch) throws IOException {
    run.setMinKey(Math.min(run.getMinKey(), batch.keys[0]))
        .setMaxKey(batch.keys[batch.count - 1])
        .setWeighted(run.getWeighted() || batch.isWeighted());
    int frameRecordCount = Math.min(MAX_FRAME_RECORD_COUNT, blockBytes / Long.BYTES);
    for (int start = 0; start < batch.count; start += frameRecordCount) {
      if (!isBlockStarted) {
        isBlockStarted = true;
        index.appendBytes(batch.keys[start], Long.BYTES);
      }
      int end = Math.min(batch.count, start + frameRecordCount);
      block.appendBytes(end - start, Character.BYTES);
      for (long[] column : new long[][] {batch.keys, batch.values, batch.weights}) {
        PackedColumn.appendColumn(column, start, end, block);
      }
      if (block.getSize() >= blockBytes) {
        finishBlock();
      }
    }
  }

  private void finishBlock() throws IOException {
    if (isBlockStarted) {
      isBlockStarted = false;
      run.setIndexOffset(run.getIndexOffset() + block.getSize());
      index.appendBytes(run.getIndexOffset(), Long.BYTES);
      index.appendBytes(
          block.writeSection(output, SectionKind.RUN_BLOCK, run.getBlockCount()), Long.BYTES);
      run.setBlockCount(run.getBlockCount() + 1);
    }
  }
}
