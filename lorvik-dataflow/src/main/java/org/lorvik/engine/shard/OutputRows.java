package org.lorvik.engine.shard;

import static org.lorvik.engine.memory.NativeMemory.copyBytes;
import static org.lorvik.engine.memory.NativeMemory.getLong;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.lorvik.engine.compute.message.MessageList;
import org.lorvik.engine.compute.message.MessageRun;
import org.lorvik.engine.exchange.MessageSorter;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

/**
 * The rows of one output file on the worker that writes it. They arrive in payloads of int64: the
 * file's index, some ids, and their values in each column.
 */
final class OutputRows implements AutoCloseable {
  private static final int MAX_PAYLOAD_BYTES = 256 << 10;

  final int file;
  final long rowCount;
  private final BufferManager bufferManager;
  private final int columnCount;
  private final List<NativeBuffer> payloads = new ArrayList<>();
  // These replace the payloads if those overlap. The list has the ids, with a single column's
  // values
  // or else with row numbers.
  private final MessageList sortedRows;
  private final List<NativeBuffer> sortedColumns = new ArrayList<>();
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
   * Sorts the rows by id, and pins them in this thread's working set. In a graph in id order, that
   * only orders the payloads.
   */
  void sortRows() {
    payloads.forEach(NativeBuffer::pinInWorkingSet);
    payloads.sort(Comparator.comparingLong(payload -> getLong(getRows(payload, 0).keys(), 0)));
    if (!payloads.isEmpty() && !areIdsAscending()) {
      replacePayloads();
    }
    sortedRows.pinMessages();
    sortedColumns.forEach(NativeBuffer::pinInWorkingSet);
  }

  private void replacePayloads() {
    freeSortedColumns();
    List<MessageRun> runs = getRuns(0);
    sortedRows.reserveCapacity(MessageRun.sumCounts(runs));
    runs.forEach(columnCount == 1 ? sortedRows::addRun : run -> addRowNumbers(run, sortedRows));
    new MessageSorter(bufferManager).sortMessages(sortedRows, null);
    if (columnCount > 1) {
      gatherColumns();
    }
    freePayloads();
  }

  /** A finished column is evictable until the payloads are freed. */
  private void gatherColumns() {
    long columnBytes = (long) sortedRows.getCount() * Long.BYTES;
    try (NativeBuffer unsorted = bufferManager.acquireBuffer(columnBytes)) {
      for (int column = 0; column < columnCount; column++) {
        copyRuns(getRuns(column), MessageRun::values, unsorted.getAddress());
        NativeBuffer sorted = bufferManager.acquireBuffer(columnBytes);
        sortedColumns.add(sorted);
        gatherValues(unsorted.getAddress(), sortedRows, sorted.getAddress());
        sorted.sealContent().unpin();
      }
    }
  }

  private static void addRowNumbers(MessageRun run, MessageList order) {
    for (int row = 0; row < run.count(); row++) {
      order.addMessage(getLong(run.keys(), row), order.getCount());
    }
  }

  private static void gatherValues(long source, MessageList order, long target) {
    for (int row = 0; row < order.getCount(); row++) {
      NativeMemory.setLong(target, row, getLong(source, order.getValue(row)));
    }
  }

  List<MemorySegment> getIds() {
    return getSegments(0, MessageRun::keys);
  }

  List<MemorySegment> getValues(int column) {
    return sortedColumns.isEmpty()
        ? getSegments(column, MessageRun::values)
        : List.of(sortedColumns.get(column).getSegment());
  }

  @Override
  public void close() {
    freePayloads();
    freeSortedColumns();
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

  private List<MemorySegment> getSegments(int column, ToLongFunction<MessageRun> array) {
    List<MessageRun> runs =
        payloads.isEmpty() ? List.of(sortedRows.getRun(0, sortedRows.getCount())) : getRuns(column);
    return runs.stream()
        .map(
            run -> NativeMemory.getSegment(array.applyAsLong(run), (long) run.count() * Long.BYTES))
        .toList();
  }

  private List<MessageRun> getRuns(int column) {
    return payloads.stream().map(payload -> getRows(payload, column)).toList();
  }

  private void freePayloads() {
    payloads.forEach(NativeBuffer::close);
    payloads.clear();
  }

  private void freeSortedColumns() {
    sortedRows.clearMessages();
    sortedColumns.forEach(NativeBuffer::close);
    sortedColumns.clear();
  }

  private boolean areIdsAscending() {
    long previousId = Long.MIN_VALUE;
    for (MessageRun run : getRuns(0)) {
      for (int row = 0; row < run.count(); row++) {
        long id = getLong(run.keys(), row);
        if (id < previousId) {
          return false;
        }
        previousId = id;
      }
    }
    return true;
  }

  private MessageRun getRows(NativeBuffer payload, int column) {
    int count = (int) (payload.getSize() / Long.BYTES - 1) / (1 + columnCount);
    long ids = payload.getAddress() + Long.BYTES;
    return new MessageRun(ids, ids + (1L + column) * count * Long.BYTES, count);
  }
}
