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
 * Sorts rows by a small key, and writes them as runs. A row is consecutive records with its key:
 * one with its id, one with its tag and count, and one per value. No row spans two runs.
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
    maxWordCount = Math.clamp(limit, HEADER_LENGTH + Row.MAX_COUNT, MAX_WORD_COUNT);
  }

  /** Returns a sink for the records of whole runs, or of one key, that passes on their rows. */
  static BatchSink createDecoder(boolean isWeighted, Row.Sink sink) {
    Row row = new Row();
    // The header's words that have been read, and the row's final count.
    int[] progress = new int[2];
    return records -> {
      for (int index = 0; index < records.count; ) {
        if (progress[0] == 0) {
          row.id = records.values[index++];
          progress[0] = 1;
        } else if (progress[0] == 1) {
          row.tag = records.values[index] >>> Row.COUNT_BITS;
          progress[1] = (int) records.values[index++] & Row.MAX_COUNT;
          progress[0] = HEADER_LENGTH;
          row.count = 0;
        } else {
          int end = Math.min(records.count, index + progress[1] - row.count);
          row.appendRecords(records, index, end, isWeighted);
          index = end;
          if (row.count == progress[1]) {
            progress[0] = 0;
            sink.addRow(row);
          }
        }
      }
    };
  }

  /** Adds a row that has at least one value. */
  void addRow(int key, Row row) throws IOException {
    if (wordCount + HEADER_LENGTH + row.count > maxWordCount) {
      writeRun();
    }
    int start = wordCount;
    wordCount += HEADER_LENGTH + row.count;
    words.reserveLength(wordCount, maxWordCount);
    words.setValue(start, row.id);
    words.setValue(start + 1, row.tag << Row.COUNT_BITS | row.count);
    words.setValues(start + HEADER_LENGTH, row.values, row.count);
    if (isWeighted) {
      weights.reserveLength(wordCount, maxWordCount);
      // A weight of the row widens no frame.
      weights.fillValues(start, HEADER_LENGTH, row.weights[0]);
      weights.setValues(start + HEADER_LENGTH, row.weights, row.count);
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
      int end = start + HEADER_LENGTH + ((int) words.getValue(start + 1) & Row.MAX_COUNT);
      while (start < end) {
        int count = Math.min(end - start, RecordBatch.CAPACITY - batch.count);
        Arrays.fill(batch.keys, batch.count, batch.count + count, row >>> Integer.SIZE);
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
