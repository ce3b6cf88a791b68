package org.lorvik.engine.preparation.sort;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.lorvik.engine.proto.SortedRun;

/** Reads consecutive key ranges, one per partition, from a set of sorted runs. */
public final class ShuffleReader implements AutoCloseable {
  private static final long MAX_WINDOW_BYTES = 4 << 20;

  private static final long MAX_LOCAL_WINDOW_BYTES = 1 << 20;

  private final long[] firstKeys;
  private final Map<Integer, RunCursor> cursors = new TreeMap<>();
  private final RecordBatch batch = new RecordBatch();
  private final RowBatch rows = new RowBatch(PackedColumn.MAX_VALUE_COUNT);

  /**
   * Opens the runs for the partitions from {@code first} up to {@code end}.
   *
   * @param firstKeys the partitions' lower bounds; the last range has no upper bound
   */
  public ShuffleReader(SortContext task, List<SortedRun> runs, long[] firstKeys, int first, int end)
      throws IOException {
    this.firstKeys = firstKeys;
    if (isEmpty(first, end)) {
      return;
    }
    long minKey = firstKeys[first];
    long maxKey = getMaxKey(end);
    List<SortedRun> overlappingRuns =
        runs.stream()
            .filter(run -> run.getMaxKey() >= minKey && run.getMinKey() <= maxKey)
            .toList();
    long windowBytes =
        Math.min(
            task.getRequestConcurrency() > 1 ? MAX_WINDOW_BYTES : MAX_LOCAL_WINDOW_BYTES,
            task.getMemoryBytes(2) / Math.max(1, overlappingRuns.size()));
    try {
      task.runRequests(
          overlappingRuns.size(),
          (_, index) -> {
            RunCursor cursor =
                new RunCursor(
                    task.getBufferManager(),
                    task.getStorage(),
                    overlappingRuns.get(index),
                    minKey,
                    maxKey,
                    windowBytes);
            synchronized (cursors) {
              cursors.put(index, cursor);
            }
            cursor.seekKey(minKey);
          });
    } catch (RuntimeException exception) {
      close();
      throw exception;
    }
  }

  /** Opens one range with every key. */
  public ShuffleReader(SortContext task, List<SortedRun> runs) throws IOException {
    this(task, runs, new long[] {Long.MIN_VALUE}, 0, 1);
  }

  /** Like {@link #readBatches}, but one record at a time. */
  public void readRecords(int partition, RecordSink sink) throws IOException {
    readBatches(partition, records -> records.scanRecords(sink));
  }

  /** Reads the next partition's records run by run, so they are sorted only within a run. */
  public void readBatches(int partition, BatchSink sink) throws IOException {
    if (isEmpty(partition, partition + 1)) {
      return;
    }
    long maxKey = getMaxKey(partition + 1);
    for (RunCursor cursor : cursors.values()) {
      while (cursor.hasRecordUpTo(maxKey)) {
        cursor.transferRecords(maxKey, batch);
        if (batch.count > RecordBatch.CAPACITY - PackedColumn.MAX_VALUE_COUNT) {
          batch.flushRecords(sink);
        }
      }
    }
    batch.flushRecords(sink);
  }

  /** Like {@link #readBatches}. Each batch is a part of one that a {@link RunWriter} received. */
  public void readRows(int partition, RowSink sink) throws IOException {
    if (isEmpty(partition, partition + 1)) {
      return;
    }
    long maxKey = getMaxKey(partition + 1);
    for (RunCursor cursor : cursors.values()) {
      while (cursor.hasRecordUpTo(maxKey)) {
        cursor.transferRows(maxKey, rows);
        sink.addRows(rows);
      }
    }
  }

  /** Reads all remaining records in sorted order. */
  void mergeRuns(BatchSink sink) throws IOException {
    PriorityQueue<RunCursor> queue = new PriorityQueue<>(RunCursor::compareRecords);
    queue.addAll(cursors.values());
    for (RunCursor cursor = queue.poll(); cursor != null; cursor = queue.poll()) {
      RunCursor next = queue.peek();
      while (cursor.hasRecordUpTo(Long.MAX_VALUE)) {
        if (next != null && RunCursor.compareRecords(cursor, next) > 0) {
          queue.add(cursor);
          break;
        }
        cursor.transferRecord(batch, sink);
      }
    }
    batch.flushRecords(sink);
  }

  @Override
  public void close() {
    cursors.values().forEach(RunCursor::close);
  }

  private boolean isEmpty(int first, int end) {
    return end < firstKeys.length && firstKeys[first] == firstKeys[end];
  }

  private long getMaxKey(int end) {
    return end < firstKeys.length ? firstKeys[end] - 1 : Long.MAX_VALUE;
  }
}
