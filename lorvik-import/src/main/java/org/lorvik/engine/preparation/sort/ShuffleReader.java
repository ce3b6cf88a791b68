package org.lorvik.engine.preparation.sort;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.lorvik.engine.proto.SortedRun;

/** Reads consecutive key ranges, one per partition, from a set of sorted runs. */
public final class ShuffleReader implements AutoCloseable {
  private static final int DEFAULT_MEMORY_SHARE = 2;
  private static final long MAX_WINDOW_BYTES = 4 << 20;

  private static final long MAX_LOCAL_WINDOW_BYTES = 1 << 20;

  private static final int MAX_RUNS_PER_REQUEST = 16;

  // A reader of several partitions fills its windows in parts, and decodes one while others arrive.
  private static final int MAX_PART_COUNT = 16;
  private static final long MIN_PART_BYTES = 200 << 10;

  /** A read for {@code cursors}, which is needed after {@code fraction} of their windows. */
  private record Part(List<RunCursor> cursors, double fraction, int remainingCount) {}

  private final SortContext task;
  private final ReadQueue reads;
  private final int partitionCount;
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
    reads = new ReadQueue(task);
    partitionCount = end - first;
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
    } catch (IOException | RuntimeException | Error exception) {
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
      cursor.startPartition(maxKey);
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
      cursor.startPartition(maxKey);
      while (cursor.hasRecordUpTo(maxKey)) {
        cursor.transferRows(maxKey, rows);
        sink.addRows(rows);
      }
    }
  }

  /** Reads all remaining records in sorted order. */
  void mergeRuns(BatchSink sink) throws IOException {
    PriorityQueue<RunCursor> queue = new PriorityQueue<>(RunCursor::compareRecords);
    for (RunCursor cursor : cursors) {
      cursor.startPartition(Long.MAX_VALUE);
      queue.add(cursor);
    }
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
    reads.close();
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
              reads,
              blocks[index],
              minKey,
              (long) (windowFraction * (double) usefulBytes[index])));
    }
    groups.forEach(group -> cursorGroups.add(group.stream().map(cursors::get).toList()));
    advanceWindows(_ -> true);
  }

  /** Refills concurrently the windows that the records up to {@code maxKey} would exhaust. */
  private void prefetchBlocks(long maxKey) throws IOException {
    if (reads.readsInBackground()
        && cursors.stream().anyMatch(cursor -> cursor.shouldAdvanceWindow(maxKey))) {
      advanceWindows(cursor -> cursor.shouldAdvanceWindow(maxKey));
    }
  }

  private void advanceWindows(Predicate<RunCursor> isSelected) throws IOException {
    int maxPartCount =
        reads.readsInBackground() ? Math.clamp(partitionCount, 1, MAX_PART_COUNT) : 1;
    List<Part> parts = new ArrayList<>();
    for (List<RunCursor> group : cursorGroups) {
      long byteCount = 0;
      for (RunCursor cursor : group) {
        byteCount += isSelected.test(cursor) ? cursor.advanceWindow() : 0;
      }
      int partCount = Math.clamp(byteCount / MIN_PART_BYTES, 1, maxPartCount);
      for (int part = 0; part < partCount; part++) {
        parts.add(new Part(group, (double) part / partCount, partCount - part));
      }
    }
    if (reads.readsInBackground()) {
      // The tasks must not all read from one machine first.
      Collections.shuffle(parts);
      parts.sort(Comparator.comparingDouble(Part::fraction));
    }
    parts.forEach(part -> RunCursor.requestBlocks(part.cursors, part.remainingCount));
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
