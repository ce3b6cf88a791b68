package org.lorvik.engine.preparation.sort;

import java.io.IOException;
import java.util.Arrays;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.SortedRun;
import org.lorvik.storage.Durability;
import org.lorvik.storage.StorageOutput;

/**
 * Writes the file of a sorted run, which {@link RunCursor} reads.
 *
 * <p>A block is a sequence of frames. A frame is a uint16 record count and a {@link PackedColumn}
 * each for the keys, values and weights. The index holds three int64 per block: first key, end
 * offset and checksum.
 *
 * <p>A run whose records are not sorted can only be read whole.
 */
public final class RunWriter implements BatchSink, AutoCloseable {
  static final int INDEX_FIELD_COUNT = 3;

  private final StorageOutput output;
  private final SectionBuilder block;
  private final SectionBuilder index;
  private final int blockBytes;
  private final SortedRun.Builder run = SortedRun.newBuilder().setMinKey(Long.MAX_VALUE);
  private final ColumnEncoder[] encoders = new ColumnEncoder[3];
  private boolean isBlockStarted;

  /** Starts a run whose blocks suit a sort buffer of {@code memoryBytes}. */
  public RunWriter(SortContext task, long memoryBytes) throws IOException {
    Arrays.setAll(encoders, _ -> new ColumnEncoder(task.getRequestConcurrency() > 1));
    run.setLocation(task.createRunLocation());
    output = task.getStorage().createFile(run.getLocation(), Durability.TEMPORARY);
    blockBytes = RecordSorter.getBlockBytes(memoryBytes);
    block = new SectionBuilder();
    index = new SectionBuilder();
  }

  /** Writes {@code records}, which are not empty. */
  public static SortedRun writeRun(SortContext task, long memoryBytes, RecordSource records)
      throws IOException {
    try (RunWriter writer = new RunWriter(task, memoryBytes)) {
      records.scanBatches(writer);
      return writer.commitRun();
    }
  }

  public SortedRun commitRun() throws IOException {
    finishBlock();
    run.setIndexLength(index.getSize())
        .setIndexChecksum(index.writeSection(output, SectionKind.RUN_INDEX, 0));
    output.commit();
    return run.build();
  }

  @Override
  public void close() throws IOException {
    block.close();
    index.close();
    output.close();
  }

  /** Leaves {@code batch} unchanged. */
  @Override
  public void addBatch(RecordBatch batch) throws IOException {
    run.setMinKey(Math.min(run.getMinKey(), batch.keys[0]))
        .setMaxKey(batch.keys[batch.count - 1])
        .setWeighted(run.getWeighted() || batch.isWeighted());
    int frameRecordCount = Math.min(PackedColumn.MAX_VALUE_COUNT, blockBytes / Long.BYTES);
    for (int start = 0; start < batch.count; start += frameRecordCount) {
      if (!isBlockStarted) {
        isBlockStarted = true;
        index.appendBytes(batch.keys[start], Long.BYTES);
      }
      int end = Math.min(batch.count, start + frameRecordCount);
      block.appendBytes(end - start, Character.BYTES);
      long[][] columns = {batch.keys, batch.values, batch.weights};
      for (int column = 0; column < columns.length; column++) {
        encoders[column].appendColumn(columns[column], batch.keys, start, end, block);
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
