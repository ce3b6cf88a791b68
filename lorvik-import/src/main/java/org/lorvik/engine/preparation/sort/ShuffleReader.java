package org.lorvik.engine.preparation.sort;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.lorvik.engine.proto.SortedRun;
import org.lorvik.storage.FileRange;

/** Reads consecutive key ranges, one per partition, from a set of sorted runs. */
public final class ShuffleReader implements AutoCloseable {
  private static final int DEFAULT_MEMORY_SHARE = 2;
  private static final long MAX_WINDOW_BYTES = 4 << 20;

  private static final long MAX_LOCAL_WINDOW_BYTES = 1 << 20;

  private static final int MAX_RUNS_PER_REQUEST = 16;

  private final SortContext task;
  private final long[] firstKeys;
  private final List<RunCursor> cursors = new ArrayList<>();

  /** The cursors whose runs share requests. */
  private final List<List<RunCursor>> cursorGroups = new ArrayList<>();

  private final RecordBatch batch = new RecordBatch();
  private final RowBatch rows = new RowBatch(PackedColumn.MAX_VALUE_COUNT);

  /**
   * Opens the runs for the partitions from {@code first} up to {@code end}.
   *
   * @param firstKeys the partitions' lower bounds; the last range has no upper bound
   */
  public ShuffleReader(SortContext task, List<SortedRun> runs, long[] firstKeys, int first, int end)
      throws IOException {
    this(task, runs, firstKeys, first, end, DEFAULT_MEMORY_SHARE);
  }

  /** Like the other overload, with {@code memoryShare} sixteenths of the task's memory. */
  public ShuffleReader(
      SortContext task, List<SortedRun> runs, long[] firstKeys, int first, int end, int memoryShare)
      throws IOException {
    this.task = task;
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
    try {
      openCursors(overlappingRuns, minKey, maxKey, task.getMemoryBytes(memoryShare));
    } catch (IOException | RuntimeException exception) {
      close();
      throw exception;
    }
  }

  /** Opens one range with every key. */
  public ShuffleReader(SortContext task, List<SortedRun> runs) throws IOException {
    this(task, runs, new long[] {Long.MIN_VALUE}, 0, 1);
  }

  /** Returns the number of requests with which a reader fetches a small range of each run. */
  public static int countRequests(SortContext task, List<SortedRun> runs) {
    return groupRuns(task, runs).size();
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
    prefetchBlocks(maxKey);
    for (RunCursor cursor : cursors) {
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
    prefetchBlocks(maxKey);
    for (RunCursor cursor : cursors) {
      while (cursor.hasRecordUpTo(maxKey)) {
        cursor.transferRows(maxKey, rows);
        sink.addRows(rows);
      }
    }
  }

  /** Reads all remaining records in sorted order. */
  void mergeRuns(BatchSink sink) throws IOException {
    PriorityQueue<RunCursor> queue = new PriorityQueue<>(RunCursor::compareRecords);
    queue.addAll(cursors);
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
    cursors.forEach(RunCursor::close);
  }

  /** Reads all indexes first, so that each window's size is proportional to its range's bytes. */
  private void openCursors(List<SortedRun> runs, long minKey, long maxKey, long memoryBytes)
      throws IOException {
    List<List<Integer>> groups = groupRuns(task, runs);
    BlockRange[] blocks = new BlockRange[runs.size()];
    task.runRequests(
        groups.size(),
        (_, groupIndex) -> {
          List<Integer> group = groups.get(groupIndex);
          Iterator<BlockRange> ranges =
              BlockRange.findBlocks(task, group.stream().map(runs::get).toList(), minKey, maxKey)
                  .iterator();
          group.forEach(index -> blocks[index] = ranges.next());
        });
    long maxWindowBytes =
        task.getRequestConcurrency() > 1 ? MAX_WINDOW_BYTES : MAX_LOCAL_WINDOW_BYTES;
    long[] usefulBytes =
        Arrays.stream(blocks)
            .mapToLong(range -> Math.min(range.getByteCount(), maxWindowBytes))
            .toArray();
    double windowFraction =
        Math.min(1, (double) memoryBytes / Math.max(1, Arrays.stream(usefulBytes).sum()));
    for (int index = 0; index < blocks.length; index++) {
      cursors.add(
          new RunCursor(
              task.getBufferManager(),
              task.getStorage(),
              blocks[index],
              (long) (windowFraction * (double) usefulBytes[index])));
    }
    groups.forEach(group -> cursorGroups.add(group.stream().map(cursors::get).toList()));
    advanceWindows(_ -> true);
    for (RunCursor cursor : cursors) {
      cursor.seekKey(minKey);
    }
  }

  /** Refills concurrently the windows that the records up to {@code maxKey} would exhaust. */
  private void prefetchBlocks(long maxKey) {
    if (task.getRequestConcurrency() > 1
        && cursors.stream().anyMatch(cursor -> cursor.shouldAdvanceWindow(maxKey))) {
      advanceWindows(cursor -> cursor.shouldAdvanceWindow(maxKey));
    }
  }

  private void advanceWindows(Predicate<RunCursor> isSelected) {
    List<List<FileRange>> requests =
        cursorGroups.stream()
            .map(group -> group.stream().filter(isSelected).map(RunCursor::advanceWindow).toList())
            .filter(ranges -> !ranges.isEmpty())
            .toList();
    task.runRequests(
        requests.size(),
        (_, index) -> BlockRange.readRanges(task.getStorage(), requests.get(index)));
  }

  /**
   * Returns the indexes of runs that share their requests, in enough groups for concurrent reads.
   */
  private static List<List<Integer>> groupRuns(SortContext task, List<SortedRun> runs) {
    int maxGroupSize =
        Math.clamp(runs.size() / (2 * task.getRequestConcurrency()), 1, MAX_RUNS_PER_REQUEST);
    List<List<Integer>> groups = new ArrayList<>();
    Map<String, List<Integer>> lastGroupsByKey = new HashMap<>();
    for (int index = 0; index < runs.size(); index++) {
      String key = task.getStorage().getRequestKey(runs.get(index).getLocation());
      List<Integer> group = lastGroupsByKey.get(key);
      if (group == null || group.size() == maxGroupSize) {
        group = new ArrayList<>();
        lastGroupsByKey.put(key, group);
        groups.add(group);
      }
      group.add(index);
    }
    return groups;
  }

  private boolean isEmpty(int first, int end) {
    return end < firstKeys.length && firstKeys[first] == firstKeys[end];
  }

  private long getMaxKey(int end) {
    return end < firstKeys.length ? firstKeys[end] - 1 : Long.MAX_VALUE;
  }
}
