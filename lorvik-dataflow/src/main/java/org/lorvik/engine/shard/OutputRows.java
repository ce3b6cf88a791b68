package org.lorvik.engine.shard;

import static org.lorvik.engine.memory.NativeMemory.copyBytes;
import static org.lorvik.engine.memory.NativeMemory.getLong;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.lorvik.engine.compute.message.MessageList;
import org.lorvik.engine.compute.message.MessageRun;
import org.lorvik.engine.exchange.MessageSorter;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.PinBatch;
import org.lorvik.engine.memory.Pinnable;
import org.lorvik.engine.memory.WorkingSet;

/**
 * The rows of one output file on the worker that writes it. They arrive in payloads of int64: the
 * file's index, some ids, and their values in each column. Only the order of the ids must fit in
 * memory.
 */
final class OutputRows implements AutoCloseable {
  private static final int MAX_PAYLOAD_BYTES = 256 << 10;
  private static final int MAX_SLICE_LENGTH = 1 << 14;

  /** Consecutive rows of consecutive columns. The ids are column 0. */
  private record Slice(
      Pinnable memory,
      long address,
      int firstRow,
      int rowCount,
      int firstColumn,
      int columnCount) {}

  /** A payload and its first and last ids. */
  private record IdRange(NativeBuffer payload, long firstId, long lastId, boolean isAscending) {}

  final int file;
  final long rowCount;
  private final BufferManager bufferManager;
  private final int columnCount;
  private final List<NativeBuffer> payloads = new ArrayList<>();
  // These replace the payloads if those overlap. The list has the ids, with a single column's
  // values or else with row numbers.
  private final MessageList sortedRows;
  private final List<NativeBuffer> sortedValues = new ArrayList<>();
  // The sorted rows.
  private final List<Slice> slices = new ArrayList<>();
  private long missingRowCount;

  OutputRows(int file, long rowCount, int columnCount, BufferManager bufferManager) {
    this.file = file;
    this.rowCount = rowCount;
    this.missingRowCount = rowCount;
    this.columnCount = columnCount;
    this.bufferManager = bufferManager;
    sortedRows = MessageList.createEvictable(bufferManager);
  }

  static int getMaxPayloadRowCount(int columnCount) {
    return (MAX_PAYLOAD_BYTES / Long.BYTES - 1) / (1 + columnCount);
  }

  /** {@code columns} has the same rows of each column. */
  static NativeBuffer createPayload(
      int file, List<List<MessageRun>> columns, BufferManager bufferManager) {
    long rowCount = MessageRun.sumCounts(columns.getFirst());
    NativeBuffer payload =
        bufferManager.acquireBuffer((1 + rowCount * (1 + columns.size())) * Long.BYTES);
    NativeMemory.setLong(payload.getAddress(), 0, file);
    long target = copyRuns(columns.getFirst(), MessageRun::keys, payload.getAddress() + Long.BYTES);
    for (List<MessageRun> column : columns) {
      target = copyRuns(column, MessageRun::values, target);
    }
    return payload;
  }

  static int getFile(NativeBuffer payload) {
    return (int) getLong(payload.getAddress(), 0);
  }

  /** Takes an unpinned {@code payload}. */
  void addPayload(NativeBuffer payload) {
    payloads.add(payload);
    missingRowCount -= getRows(payload, 0).count();
  }

  boolean isComplete() {
    return missingRowCount == 0;
  }

  /**
   * Sorts the rows by id, within a working set. In a graph in id order, that only orders the
   * payloads.
   */
  void sortRows() {
    if (payloads.isEmpty()) {
      // An earlier write has replaced them.
      sortedRows.pinMessages();
      return;
    }
    freeSortedRows();
    List<IdRange> ranges =
        payloads.stream()
            .map(this::scanIds)
            .sorted(Comparator.comparingLong(IdRange::firstId))
            .toList();
    if (!areIdsAscending(ranges)) {
      replacePayloads();
      return;
    }
    int firstRow = 0;
    for (IdRange range : ranges) {
      MessageRun rows = getRows(range.payload, 0);
      slices.add(new Slice(range.payload, rows.keys(), firstRow, rows.count(), 0, 1 + columnCount));
      firstRow += rows.count();
    }
  }

  /** Fills one array for the ids and one per column, after {@link #sortRows}. */
  void readRows(long firstRow, long[][] valuesByColumn) {
    for (Slice slice : slices) {
      long start = Math.max(firstRow, slice.firstRow);
      long end = Math.min(firstRow + valuesByColumn[0].length, slice.firstRow + slice.rowCount);
      if (start >= end) {
        continue;
      }
      try (WorkingSet set = bufferManager.openWorkingSet()) {
        set.pin(slice.memory);
        for (int column = 0; column < slice.columnCount; column++) {
          long offset = ((long) column * slice.rowCount + start - slice.firstRow) * Long.BYTES;
          MemorySegment.copy(
              NativeMemory.getSegment(slice.address + offset, (end - start) * Long.BYTES),
              ValueLayout.JAVA_LONG_UNALIGNED,
              0,
              valuesByColumn[slice.firstColumn + column],
              (int) (start - firstRow),
              (int) (end - start));
        }
      }
    }
  }

  private void replacePayloads() {
    sortedRows.reserveCapacity(rowCount);
    forEachPayload(
        payload -> {
          if (columnCount == 1) {
            sortedRows.addRun(getRows(payload, 0));
          } else {
            addRowNumbers(getRows(payload, 0), sortedRows);
          }
        });
    new MessageSorter(bufferManager).sortMessages(sortedRows, null);
    MessageRun rows = sortedRows.getRun(0, sortedRows.getCount());
    slices.add(new Slice(sortedRows.getBuffers(), rows.keys(), 0, rows.count(), 0, 1));
    if (columnCount == 1) {
      slices.add(new Slice(sortedRows.getBuffers(), rows.values(), 0, rows.count(), 1, 1));
    } else {
      List<Integer> columns = IntStream.range(0, columnCount).boxed().toList();
      PinBatch.splitItems(bufferManager, columns, _ -> rowCount * Long.BYTES)
          .forEach(this::sortColumns);
    }
    freePayloads();
  }

  /** Sorts {@code columns} with one pass over the payloads. */
  private void sortColumns(List<Integer> columns) {
    long columnBytes = rowCount * Long.BYTES;
    try (NativeBuffer unsorted = bufferManager.acquireBuffer(columns.size() * columnBytes)) {
      unsorted.transferPinToWorkingSet();
      long[] start = {unsorted.getAddress()};
      forEachPayload(
          payload -> {
            long byteCount = (long) getRows(payload, 0).count() * Long.BYTES;
            for (int index = 0; index < columns.size(); index++) {
              long values = getRows(payload, columns.get(index)).values();
              copyBytes(values, start[0] + index * columnBytes, byteCount);
            }
            start[0] += byteCount;
          });
      for (int index = 0; index < columns.size(); index++) {
        addSortedSlices(unsorted.getAddress() + index * columnBytes, columns.get(index));
      }
    }
  }

  private void addSortedSlices(long unsortedValues, int column) {
    for (int start = 0; start < rowCount; start += MAX_SLICE_LENGTH) {
      int length = (int) Math.min(MAX_SLICE_LENGTH, rowCount - start);
      NativeBuffer values = bufferManager.acquireBuffer((long) length * Long.BYTES);
      sortedValues.add(values);
      gatherValues(unsortedValues, sortedRows.getRun(start, start + length), values.getAddress());
      slices.add(new Slice(values, values.getAddress(), start, length, 1 + column, 1));
      values.sealContent().unpin();
    }
  }

  /** Pins one payload at a time. */
  private void forEachPayload(Consumer<NativeBuffer> action) {
    for (NativeBuffer payload : payloads) {
      try (WorkingSet set = bufferManager.openWorkingSet()) {
        set.pin(payload);
        action.accept(payload);
      }
    }
  }

  private static void addRowNumbers(MessageRun run, MessageList order) {
    for (int row = 0; row < run.count(); row++) {
      order.addMessage(getLong(run.keys(), row), order.getCount());
    }
  }

  private static void gatherValues(long source, MessageRun order, long target) {
    for (int row = 0; row < order.count(); row++) {
      NativeMemory.setLong(target, row, getLong(source, getLong(order.values(), row)));
    }
  }

  @Override
  public void close() {
    freePayloads();
    freeSortedRows();
  }

  /** Returns the address after the copies. */
  private static long copyRuns(
      List<MessageRun> runs, ToLongFunction<MessageRun> array, long start) {
    long target = start;
    for (MessageRun run : runs) {
      long byteCount = (long) run.count() * Long.BYTES;
      copyBytes(array.applyAsLong(run), target, byteCount);
      target += byteCount;
    }
    return target;
  }

  private void freePayloads() {
    payloads.forEach(NativeBuffer::close);
    payloads.clear();
  }

  private void freeSortedRows() {
    slices.clear();
    sortedRows.clearMessages();
    sortedValues.forEach(NativeBuffer::close);
    sortedValues.clear();
  }

  private IdRange scanIds(NativeBuffer payload) {
    try (WorkingSet set = bufferManager.openWorkingSet()) {
      set.pin(payload);
      MessageRun rows = getRows(payload, 0);
      int end = 1;
      while (end < rows.count() && getLong(rows.keys(), end - 1) <= getLong(rows.keys(), end)) {
        end++;
      }
      return new IdRange(
          payload, getLong(rows.keys(), 0), getLong(rows.keys(), end - 1), end == rows.count());
    }
  }

  private static boolean areIdsAscending(List<IdRange> ranges) {
    long previousId = Long.MIN_VALUE;
    for (IdRange range : ranges) {
      if (!range.isAscending || range.firstId < previousId) {
        return false;
      }
      previousId = range.lastId;
    }
    return true;
  }

  private MessageRun getRows(NativeBuffer payload, int column) {
    int count = (int) (payload.getSize() / Long.BYTES - 1) / (1 + columnCount);
    long ids = payload.getAddress() + Long.BYTES;
    return new MessageRun(ids, ids + (1L + column) * count * Long.BYTES, count);
  }
}
