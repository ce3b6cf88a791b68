package org.lorvik.engine.preparation.order;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.RunWriter;
import org.lorvik.engine.preparation.sort.SortContext;
import org.lorvik.engine.proto.SortedRun;

/**
 * Sorts rows of edges by partition, and writes them as runs. A row is consecutive records with that
 * key: one with its source, one with its count, and one per target. No row spans two runs.
 */
final class RowShuffle implements AutoCloseable {
  private static final int HEADER_LENGTH = 2;
  private static final int PREFETCHED_ROW_COUNT = 64;
  private static final int WORDS_PER_CACHE_LINE = 8;
  private static final int MAX_WORD_COUNT = 1 << 27;

  private final SortContext context;
  private final boolean isWeighted;
  private final int maxWordCount;
  private final int[] offsets;
  private final List<SortedRun> runs = new ArrayList<>();
  private final RecordBatch batch = new RecordBatch();
  private final LongArray words;
  private final LongArray weights;
  // For each row: its key in the high half, and the index of its first word.
  private final LongArray rows;
  private int wordCount;
  private int rowCount;

  /** Keeps the compiler from removing the loads that prefetch the rows. */
  long prefetchedBits;

  RowShuffle(SortContext context, int keyCount, boolean isWeighted, int memoryShare) {
    words = new LongArray(context.getBufferManager(), 0);
    weights = new LongArray(context.getBufferManager(), 0);
    rows = new LongArray(context.getBufferManager(), 0);
    this.context = context;
    this.isWeighted = isWeighted;
    offsets = new int[keyCount + 1];
    // Sorting takes two words per row, and an array that grows is copied.
    long wordBytes = (isWeighted ? 4L : 3L) * Long.BYTES;
    long limit =
        Math.min(
            context.getMemoryBytes(memoryShare) / wordBytes,
            RecordSorter.getUsefulBytes(context) / Long.BYTES);
    maxWordCount = Math.clamp(limit, HEADER_LENGTH + RecordBatch.CAPACITY, MAX_WORD_COUNT);
  }

  /** Returns a sink for whole rows that passes on records (source id, target id, weight). */
  static BatchSink createDecoder(boolean isWeighted, BatchSink sink) {
    return new BatchSink() {
      private final RecordBatch edges = new RecordBatch();
      private long source;
      private boolean expectsCount;
      private int remainingCount;

      @Override
      public void addBatch(RecordBatch records) throws IOException {
        for (int index = 0; index < records.count; ) {
          if (remainingCount > 0) {
            int count = Math.min(remainingCount, records.count - index);
            edges.fillKeys(edges.count, edges.count + count, source);
            System.arraycopy(records.values, index, edges.values, edges.count, count);
            if (isWeighted) {
              System.arraycopy(records.weights, index, edges.weights, edges.count, count);
            }
            edges.count += count;
            remainingCount -= count;
            index += count;
          } else if (expectsCount) {
            remainingCount = (int) (records.values[index++] - source);
            expectsCount = false;
          } else {
            source = records.values[index++];
            expectsCount = true;
          }
        }
        if (!isWeighted) {
          Arrays.fill(edges.weights, RecordSink.UNIT_WEIGHT);
        }
        edges.flushRecords(sink);
      }
    };
  }

  /** Adds the records of one source from {@code first} up to {@code end}. */
  void addRow(int key, RecordBatch edges, int first, int end) throws IOException {
    int count = end - first;
    if (wordCount + HEADER_LENGTH + count > maxWordCount) {
      writeRun();
    }
    int start = wordCount;
    wordCount += HEADER_LENGTH + count;
    words.reserveLength(wordCount, maxWordCount);
    words.setValue(start, edges.keys[first]);
    // A count that is near the source widens no frame.
    words.setValue(start + 1, edges.keys[first] + count);
    words.setValues(start + HEADER_LENGTH, edges.values, first, count);
    if (isWeighted) {
      weights.reserveLength(wordCount, maxWordCount);
      // Neither does a weight of the row.
      weights.fillValues(start, HEADER_LENGTH, edges.weights[first]);
      weights.setValues(start + HEADER_LENGTH, edges.weights, first, count);
    }
    rows.reserveLength(rowCount + 1, maxWordCount / (HEADER_LENGTH + 1));
    rows.setValue(rowCount++, (long) key << Integer.SIZE | start);
    offsets[key + 1]++;
  }

  List<SortedRun> finishRuns() throws IOException {
    writeRun();
    return runs;
  }

  @Override
  public void close() {
    words.close();
    weights.close();
    rows.close();
  }

  private void writeRun() throws IOException {
    if (rowCount == 0) {
      return;
    }
    try (LongArray sortedRows = new LongArray(context.getBufferManager(), rowCount)) {
      sortRows(sortedRows);
      runs.add(
          RunWriter.writeRun(
              context, (long) maxWordCount * Long.BYTES, sink -> scanRows(sortedRows, sink)));
    }
    Arrays.fill(offsets, 0);
    wordCount = 0;
    rowCount = 0;
  }

  private void sortRows(LongArray sortedRows) {
    for (int key = 1; key < offsets.length; key++) {
      offsets[key] += offsets[key - 1];
    }
    for (int index = 0; index < rowCount; index++) {
      long row = rows.getValue(index);
      sortedRows.setValue(offsets[(int) (row >>> Integer.SIZE)]++, row);
    }
  }

  /** Cache misses overlap only in a loop without other work. */
  private void prefetchRows(LongArray sortedRows, int first, int end) {
    long bits = 0;
    for (int index = first; index < end; index++) {
      int start = (int) sortedRows.getValue(index);
      bits |=
          words.getValue(start)
              | words.getValue(Math.min(wordCount - 1, start + WORDS_PER_CACHE_LINE))
              | words.getValue(Math.min(wordCount - 1, start + 2 * WORDS_PER_CACHE_LINE));
    }
    prefetchedBits = bits;
  }

  private void scanRows(LongArray sortedRows, BatchSink sink) throws IOException {
    Arrays.fill(batch.weights, RecordSink.UNIT_WEIGHT);
    for (int index = 0; index < rowCount; index++) {
      if (index % PREFETCHED_ROW_COUNT == 0) {
        prefetchRows(sortedRows, index, Math.min(rowCount, index + PREFETCHED_ROW_COUNT));
      }
      long row = sortedRows.getValue(index);
      int start = (int) row;
      int end = start + HEADER_LENGTH + (int) (words.getValue(start + 1) - words.getValue(start));
      while (start < end) {
        int count = Math.min(end - start, RecordBatch.CAPACITY - batch.count);
        batch.fillKeys(batch.count, batch.count + count, row >>> Integer.SIZE);
        words.getValues(start, batch.values, batch.count, count);
        if (isWeighted) {
          weights.getValues(start, batch.weights, batch.count, count);
        }
        start += count;
        batch.count += count;
        if (batch.count == RecordBatch.CAPACITY) {
          batch.flushRecords(sink);
        }
      }
    }
    batch.flushRecords(sink);
  }
}
