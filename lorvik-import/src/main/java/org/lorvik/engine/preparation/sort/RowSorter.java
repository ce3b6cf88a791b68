package org.lorvik.engine.preparation.sort;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.SortedRun;

/**
 * Writes runs of records that arrive in rows, such as a page's links. It sorts one entry per row,
 * and copies the rows to the run. Rows with near values are encoded when they arrive.
 */
final class RowSorter implements RunSorter {
  private static final int PREFETCH_COUNT = 32;
  private static final long MIN_MEAN_ROW_LENGTH = 4;
  private static final int CACHE_LINE_BYTES = 64;
  private static final int MAX_BATCH_BYTES =
      RowDeltas.getMaxRowBytes(RecordBatch.CAPACITY) + RecordBatch.CAPACITY * Long.BYTES;

  // An entry's value has the row's offset, the size of its values, its count and this flag.
  private static final int OFFSET_SHIFT = 32;
  private static final int SIZE_SHIFT = 16;
  private static final int COUNT_MASK = 0x1ff;
  private static final int WEIGHTED_FLAG = 0x200;

  private final SortContext task;
  private final long memoryBytes;
  private final long maxRowBytes;
  private final int frameCapacity;

  /** Whether a row holds {@link RowDeltas} instead of an int64 per value. */
  private final boolean encodesRows;

  private final RecordBuffer entries;

  // The frame that is being written, and its values.
  private final RowBatch frame = new RowBatch(PackedColumn.MAX_VALUE_COUNT);
  private final RowDeltas deltas = new RowDeltas();

  private final List<SortedRun> runs = new ArrayList<>();
  private NativeBuffer rows;
  private int usedBytes;
  private long recordCount;

  /** Keeps the compiler from removing the loads that prefetch the rows. */
  long prefetchedBits;

  RowSorter(SortContext task, long memoryBytes, boolean encodesRows) {
    this.encodesRows = encodesRows;
    this.task = task;
    this.memoryBytes = memoryBytes;
    // The old and the new buffer exist together while the rows grow.
    maxRowBytes = Math.min(memoryBytes / 2, 1 << 30);
    frameCapacity = RunWriter.getFrameCapacity(memoryBytes);
    entries = new RecordBuffer(task.getBufferManager(), false, memoryBytes / 4);
    rows = task.getBufferManager().allocateBuffer(0);
  }

  /** Returns whether encoding pays for records that start with {@code batch}. */
  static boolean hasNearValues(SortContext task, RecordBatch batch) {
    try (SectionBuilder scratch = new SectionBuilder(task.getBufferManager())) {
      RowBatch rows = new RowBatch(PackedColumn.MAX_VALUE_COUNT);
      rows.setRecords(batch, 0, Math.min(batch.count, PackedColumn.MAX_VALUE_COUNT), false);
      return new RowDeltas().tryEncodeValues(rows, scratch);
    }
  }

  @Override
  public void addBatch(RecordBatch batch) throws IOException {
    if (usedBytes >= maxRowBytes) {
      writeRun();
    }
    long requiredBytes = (long) usedBytes + MAX_BATCH_BYTES;
    if (requiredBytes > rows.getSize()) {
      long size = BufferGrowth.chooseCapacity(requiredBytes, maxRowBytes + MAX_BATCH_BYTES);
      rows = SortBuffer.growBuffer(rows, usedBytes, size);
    }
    boolean isWeighted = batch.isWeighted();
    for (int start = 0, end; start < batch.count; start = end) {
      if (entries.getCount() == entries.getMaxCount()) {
        writeRun();
      }
      end = batch.findKeyEnd(start, Math.min(batch.count, start + frameCapacity));
      addRow(batch, start, end, isWeighted);
    }
  }

  /** Returns whether short rows have taken half of the entries. */
  boolean hasShortRows() {
    return entries.getCount() >= entries.getMaxCount() / 2
        && recordCount < MIN_MEAN_ROW_LENGTH * entries.getCount();
  }

  @Override
  public List<SortedRun> finishRuns() throws IOException {
    writeRun();
    return runs;
  }

  @Override
  public void close() {
    entries.close();
    rows.close();
  }

  private void addRow(RecordBatch batch, int start, int end, boolean isWeighted) {
    int count = end - start;
    long address = rows.getAddress() + usedBytes;
    int size = count * Long.BYTES;
    if (encodesRows) {
      size = count + RowDeltas.encodeRow(batch.keys[start], batch.values, start, end, address);
    } else {
      WordSort.storeWords(batch.values, start, address, 0, count);
    }
    entries.addRecord(
        batch.keys[start],
        (long) usedBytes << OFFSET_SHIFT
            | (long) size << SIZE_SHIFT
            | (isWeighted ? WEIGHTED_FLAG : 0)
            | count,
        RecordSink.UNIT_WEIGHT);
    usedBytes += size;
    recordCount += count;
    if (isWeighted) {
      WordSort.storeWords(batch.weights, start, address + size, 0, count);
      usedBytes += count * Long.BYTES;
    }
  }

  private void writeRun() throws IOException {
    if (entries.getCount() == 0) {
      return;
    }
    task.checkCancellation();
    entries.sortRecords(false);
    try (RunWriter writer = new RunWriter(task, memoryBytes)) {
      for (int first = 0; first < entries.getCount(); first += PREFETCH_COUNT) {
        writeRecords(first, Math.min(entries.getCount(), first + PREFETCH_COUNT), writer);
      }
      flushFrame(writer);
      runs.add(writer.commitRun());
    }
    entries.clearRecords();
    usedBytes = 0;
    recordCount = 0;
  }

  private void writeRecords(int firstEntry, int endEntry, RunWriter writer) throws IOException {
    prefetchRows(firstEntry, endEntry);
    for (int index = firstEntry; index < endEntry; index++) {
      long entry = entries.getValue(index);
      int count = (int) entry & COUNT_MASK;
      if (frame.count + count > frameCapacity) {
        flushFrame(writer);
      }
      long address = rows.getAddress() + (entry >>> OFFSET_SHIFT);
      int size = (int) entry >>> SIZE_SHIFT;
      if (encodesRows) {
        deltas.addRow(address, count, size - count);
      } else {
        WordSort.loadWords(address, 0, frame.values, frame.count, count);
      }
      if ((entry & WEIGHTED_FLAG) != 0) {
        copyWeights(address + size, count);
      }
      frame.count += count;
      frame.keys[frame.rowCount] = entries.getKey(index);
      frame.ends[frame.rowCount++] = frame.count;
    }
  }

  private void copyWeights(long address, int count) {
    if (!frame.isWeighted) {
      frame.setWeighted(true);
      Arrays.fill(frame.weights, RecordSink.UNIT_WEIGHT);
    }
    WordSort.loadWords(address, 0, frame.weights, frame.count, count);
  }

  private void flushFrame(RunWriter writer) throws IOException {
    writer.addFrame(frame, encodesRows ? deltas : null);
    frame.rowCount = 0;
    frame.count = 0;
    frame.isWeighted = false;
  }

  /** Loads the start and the end of each row, so that their cache misses overlap. */
  private void prefetchRows(int firstEntry, int endEntry) {
    long address = rows.getAddress();
    long bits = 0;
    for (int index = firstEntry; index < endEntry; index++) {
      long entry = entries.getValue(index);
      int offset = (int) (entry >>> OFFSET_SHIFT);
      int lastOffset = offset + ((int) entry >>> SIZE_SHIFT) - 1;
      bits |=
          NativeMemory.getByte(address, offset)
              | NativeMemory.getByte(address, Math.min(offset + CACHE_LINE_BYTES, lastOffset))
              | NativeMemory.getByte(address, Math.min(offset + 2 * CACHE_LINE_BYTES, lastOffset))
              | NativeMemory.getByte(address, lastOffset);
    }
    prefetchedBits = bits;
  }
}
