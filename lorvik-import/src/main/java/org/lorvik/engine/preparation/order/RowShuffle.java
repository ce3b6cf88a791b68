package org.lorvik.engine.preparation.order;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.lorvik.engine.graph.BitPacking;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.RowBatch;
import org.lorvik.engine.preparation.sort.RowSink;
import org.lorvik.engine.preparation.sort.RunWriter;
import org.lorvik.engine.preparation.sort.SortContext;
import org.lorvik.engine.preparation.sort.WordSort;
import org.lorvik.engine.proto.SortedRun;

/**
 * Sorts rows of edges by partition, and writes them as runs. A row is one row of a frame: its key
 * is the partition, and its values are the source and then the targets.
 *
 * <p>A partition's rows are ordered by a <i>group</i>. Rows of one group share many targets, which
 * a frame stores only once.
 */
final class RowShuffle implements AutoCloseable {
  static final int GROUP_BITS = 12;

  /** In memory, the count of a row's values precedes them. */
  private static final int HEADER_LENGTH = 2;

  private static final int PREFETCHED_ROW_COUNT = 64;
  private static final int WORDS_PER_CACHE_LINE = 8;
  private static final int MAX_WORD_COUNT = 1 << 27;

  private final SortContext context;
  private final boolean isWeighted;
  private final int maxWordCount;
  private final int frameCapacity;
  private final int keyBits;
  private final List<SortedRun> runs = new ArrayList<>();
  private final RowBatch frame = new RowBatch(RecordBatch.CAPACITY);
  private final LongArray words;
  private final LongArray weights;

  // For each row: its partition and group in the high half, and the index of its first word.
  private final LongArray rows;
  private int wordCount;
  private int rowCount;

  /** Keeps the compiler from removing the loads that prefetch the rows. */
  long prefetchedBits;

  RowShuffle(SortContext context, int partitionCount, boolean isWeighted, int memoryShare) {
    words = new LongArray(context.getBufferManager(), 0);
    weights = new LongArray(context.getBufferManager(), 0);
    rows = new LongArray(context.getBufferManager(), 0);
    this.context = context;
    this.isWeighted = isWeighted;
    keyBits = BitPacking.countBits(partitionCount - 1L) + GROUP_BITS;
    // Sorting takes two words per row, and an array that grows is copied.
    long wordBytes = (isWeighted ? 4L : 3L) * Long.BYTES;
    long limit =
        Math.min(
            context.getMemoryBytes(memoryShare) / wordBytes,
            RecordSorter.getUsefulBytes(context) / Long.BYTES);
    maxWordCount = Math.clamp(limit, HEADER_LENGTH + RecordBatch.CAPACITY, MAX_WORD_COUNT);
    frameCapacity = RunWriter.getFrameCapacity((long) maxWordCount * Long.BYTES);
  }

  /** Returns a sink for the rows of the runs, which passes on the rows of edges. */
  static RowSink createDecoder(RowSink sink) {
    return rows -> {
      for (int row = 0, start = 0; row < rows.rowCount; row++) {
        int end = rows.ends[row];
        rows.keys[row] = rows.values[start];
        System.arraycopy(rows.values, start + 1, rows.values, start - row, end - start - 1);
        if (rows.isWeighted) {
          System.arraycopy(rows.weights, start + 1, rows.weights, start - row, end - start - 1);
        }
        rows.ends[row] = end - row - 1;
        start = end;
      }
      rows.count -= rows.rowCount;
      sink.addRows(rows);
    };
  }

  /**
   * Adds the rows from {@code row} up to {@code endRow}, which have one source. {@code key} is its
   * partition, followed by its group.
   */
  void addRows(long key, RowBatch edges, int row, int endRow) throws IOException {
    int end = edges.ends[endRow - 1];
    for (int first = edges.getStart(row); first < end; first += frameCapacity - 1) {
      addRow(key, edges.keys[row], edges, first, Math.min(end - first, frameCapacity - 1));
    }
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

  private void addRow(long key, long source, RowBatch edges, int first, int count)
      throws IOException {
    if (wordCount + HEADER_LENGTH + count > maxWordCount) {
      writeRun();
    }
    int start = wordCount;
    wordCount += HEADER_LENGTH + count;
    words.reserveLength(wordCount, maxWordCount);
    words.setValue(start, count + 1L);
    words.setValue(start + 1, source);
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
    rows.setValue(rowCount++, key << Integer.SIZE | start);
  }

  private void writeRun() throws IOException {
    if (rowCount == 0) {
      return;
    }
    try (WordSort sort = new WordSort(context.getBufferManager())) {
      sort.sortWords(
          rows.getBuffer(), rowCount, Integer.SIZE, Integer.SIZE + keyBits, (_, _) -> {});
    }
    try (RunWriter writer = new RunWriter(context, (long) maxWordCount * Long.BYTES)) {
      writer.expectRepetitions();
      frame.setWeighted(isWeighted);
      for (int first = 0; first < rowCount; first += PREFETCHED_ROW_COUNT) {
        int end = Math.min(rowCount, first + PREFETCHED_ROW_COUNT);
        prefetchRows(first, end);
        writeRows(first, end, writer);
      }
      flushFrame(writer);
      runs.add(writer.commitRun());
    }
    wordCount = 0;
    rowCount = 0;
  }

  /** Cache misses overlap only in a loop without other work. */
  private void prefetchRows(int first, int end) {
    long bits = 0;
    for (int index = first; index < end; index++) {
      int start = (int) rows.getValue(index);
      bits |=
          words.getValue(start)
              | words.getValue(Math.min(wordCount - 1, start + WORDS_PER_CACHE_LINE))
              | words.getValue(Math.min(wordCount - 1, start + 2 * WORDS_PER_CACHE_LINE));
    }
    prefetchedBits = bits;
  }

  private void writeRows(int firstRow, int endRow, RowSink sink) throws IOException {
    for (int index = firstRow; index < endRow; index++) {
      long row = rows.getValue(index);
      int count = (int) words.getValue((int) row);
      if (frame.count + count > frameCapacity) {
        flushFrame(sink);
      }
      words.getValues((int) row + 1, frame.values, frame.count, count);
      if (isWeighted) {
        weights.getValues((int) row + 1, frame.weights, frame.count, count);
      }
      frame.count += count;
      frame.keys[frame.rowCount] = row >>> (Integer.SIZE + GROUP_BITS);
      frame.ends[frame.rowCount++] = frame.count;
    }
  }

  private void flushFrame(RowSink sink) throws IOException {
    sink.addRows(frame);
    frame.rowCount = 0;
    frame.count = 0;
  }
}
