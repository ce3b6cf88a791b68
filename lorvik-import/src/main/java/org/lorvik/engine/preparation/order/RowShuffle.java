package org.lorvik.engine.preparation.order;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.RowBatch;
import org.lorvik.engine.preparation.sort.RowSink;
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
  private final RowBatch batch = new RowBatch(RecordBatch.CAPACITY / 2);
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

  /** Returns a sink for the records of whole rows, which passes on the rows of edges. */
  static RowSink createDecoder(RowSink sink) {
    return new RowSink() {
      private final RowBatch edges = new RowBatch(RecordBatch.CAPACITY);
      private long source;
      private boolean expectsCount;
      private int remainingCount;

      @Override
      public void addRows(RowBatch records) throws IOException {
        edges.rowCount = 0;
        edges.count = 0;
        edges.setWeighted(records.isWeighted);
        for (int index = 0; index < records.count; ) {
          if (remainingCount > 0) {
            int count = Math.min(remainingCount, records.count - index);
            System.arraycopy(records.values, index, edges.values, edges.count, count);
            if (records.isWeighted) {
              System.arraycopy(records.weights, index, edges.weights, edges.count, count);
            }
            edges.count += count;
            edges.keys[edges.rowCount] = source;
            edges.ends[edges.rowCount++] = edges.count;
            remainingCount -= count;
            index += count;
          } else if (expectsCount) {
            remainingCount = (int) records.values[index++];
            expectsCount = false;
          } else {
            source = records.values[index++];
            expectsCount = true;
          }
        }
        if (edges.count > 0) {
          sink.addRows(edges);
        }
      }
    };
  }

  /** Adds the rows from {@code row} up to {@code endRow}, which have one source, as one. */
  void addRow(int key, RowBatch edges, int row, int endRow) throws IOException {
    int first = edges.getStart(row);
    int count = edges.ends[endRow - 1] - first;
    if (wordCount + HEADER_LENGTH + count > maxWordCount) {
      writeRun();
    }
    int start = wordCount;
    wordCount += HEADER_LENGTH + count;
    words.reserveLength(wordCount, maxWordCount);
    words.setValue(start, edges.keys[row]);
    words.setValue(start + 1, count);
    words.setValues(start + HEADER_LENGTH, edges.values, first, count);
    if (isWeighted) {
      weights.reserveLength(wordCount, maxWordCount);
      // A weight of the row widens no frame.
      weights.fillValues(start, HEADER_LENGTH + count, edges.getWeight(first));
      if (edges.isWeighted) {
        weights.setValues(start + HEADER_LENGTH, edges.weights, first, count);
      }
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
    try (LongArray sortedRows = new LongArray(context.getBufferManager(), rowCount);
        RunWriter writer = new RunWriter(context, (long) maxWordCount * Long.BYTES)) {
      sortRows(sortedRows);
      batch.setWeighted(isWeighted);
      for (int first = 0; first < rowCount; first += PREFETCHED_ROW_COUNT) {
        int end = Math.min(rowCount, first + PREFETCHED_ROW_COUNT);
        prefetchRows(sortedRows, first, end);
        writeRows(sortedRows, first, end, writer);
      }
      flushBatch(writer);
      runs.add(writer.commitRun());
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

  private void writeRows(LongArray sortedRows, int firstRow, int endRow, RowSink sink)
      throws IOException {
    for (int index = firstRow; index < endRow; index++) {
      long row = sortedRows.getValue(index);
      int start = (int) row;
      int end = start + HEADER_LENGTH + (int) words.getValue(start + 1);
      while (start < end) {
        int count = Math.min(end - start, batch.values.length - batch.count);
        words.getValues(start, batch.values, batch.count, count);
        if (isWeighted) {
          weights.getValues(start, batch.weights, batch.count, count);
        }
        start += count;
        batch.count += count;
        if (batch.rowCount == 0 || batch.keys[batch.rowCount - 1] != row >>> Integer.SIZE) {
          batch.keys[batch.rowCount++] = row >>> Integer.SIZE;
        }
        batch.ends[batch.rowCount - 1] = batch.count;
        if (batch.count == batch.values.length) {
          flushBatch(sink);
        }
      }
    }
  }

  private void flushBatch(RowSink sink) throws IOException {
    if (batch.count > 0) {
      sink.addRows(batch);
      batch.rowCount = 0;
      batch.count = 0;
    }
  }
}
