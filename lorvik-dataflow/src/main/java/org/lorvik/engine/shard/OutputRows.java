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
import org.lorvik.engine.memory.BufferPool;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

/**
 * The rows of one output file on the worker that writes it. They arrive in payloads of int64: the
 * file's index, some ids, and their values.
 */
final class OutputRows implements AutoCloseable {
  /** A payload of this many rows fills a 256 KiB buffer. */
  static final int MAX_PAYLOAD_ROW_COUNT = (1 << 14) - 1;

  private static final long ROW_BYTES = 2L * Long.BYTES;

  final int file;
  private final BufferPool pool;
  private final List<NativeBuffer> payloads = new ArrayList<>();
  private final MessageList sortedRows;
  // Views of the payloads, or of sortedRows.
  private final List<MessageRun> runs = new ArrayList<>();
  private long missingRowCount;

  OutputRows(int file, long rowCount, BufferPool pool) {
    this.file = file;
    this.missingRowCount = rowCount;
    this.pool = pool;
    this.sortedRows = new MessageList(pool);
  }

  static NativeBuffer createPayload(int file, List<MessageRun> rows, BufferPool pool) {
    NativeBuffer payload = pool.acquireBuffer(Long.BYTES + MessageRun.sumCounts(rows) * ROW_BYTES);
    NativeMemory.setLong(payload.getAddress(), 0, file);
    MessageRun target = getRows(payload);
    long offset = 0;
    for (MessageRun run : rows) {
      long columnBytes = (long) run.count() * Long.BYTES;
      copyBytes(run.keys(), target.keys() + offset, columnBytes);
      copyBytes(run.values(), target.values() + offset, columnBytes);
      offset += columnBytes;
    }
    return payload;
  }

  static int getFile(NativeBuffer payload) {
    return (int) getLong(payload.getAddress(), 0);
  }

  /** Takes {@code payload}. */
  void addPayload(NativeBuffer payload) {
    payloads.add(payload);
    runs.add(getRows(payload));
    missingRowCount -= runs.getLast().count();
  }

  boolean isComplete() {
    return missingRowCount == 0;
  }

  /** Sorts the rows by id. In a graph in id order, that only orders the payloads. */
  void sortRows() {
    runs.sort(Comparator.comparingLong(run -> getLong(run.keys(), 0)));
    if (!areIdsAscending()) {
      // Reserves the capacity.
      sortedRows.setCount(MessageRun.sumCounts(runs));
      sortedRows.setCount(0);
      runs.forEach(sortedRows::addRun);
      freePayloads();
      new MessageSorter(pool).sortMessages(sortedRows, null);
      sortedRows.addViewTo(runs);
    }
  }

  List<MemorySegment> getSegments(ToLongFunction<MessageRun> column) {
    return runs.stream()
        .map(
            run ->
                NativeMemory.getSegment(column.applyAsLong(run), (long) run.count() * Long.BYTES))
        .toList();
  }

  @Override
  public void close() {
    freePayloads();
    sortedRows.clearMessages();
  }

  private void freePayloads() {
    payloads.forEach(NativeBuffer::close);
    payloads.clear();
    runs.clear();
  }

  private boolean areIdsAscending() {
    long previousId = Long.MIN_VALUE;
    for (MessageRun run : runs) {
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

  private static MessageRun getRows(NativeBuffer payload) {
    int count = (int) (payload.getSize() / ROW_BYTES);
    long ids = payload.getAddress() + Long.BYTES;
    return new MessageRun(ids, ids + (long) count * Long.BYTES, count);
  }
}
