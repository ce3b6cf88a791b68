package org.lorvik.engine.preparation.read;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.ids.StringEntries;

/** Holds {@link EncodedRow}s off-heap, and sorts them by source. */
public final class StringRowBuffer implements AutoCloseable {
  /** Receives a row, which is valid during the call. */
  public interface RowSink {
    void addRow(EncodedRow row) throws IOException;
  }

  private static final int PREFETCH_COUNT = 32;

  private final BufferManager manager;
  private final long maxRowBytes;
  private final long maxRowCount;
  private final EncodedRow scannedRow = new EncodedRow();
  private NativeBuffer rows;
  private long usedBytes;
  private int rowCount;

  /** Keeps the compiler from removing the loads that prefetch the rows. */
  long prefetchedBits;

  /** The sort takes at most another 3/10 of {@code maxRowBytes}. */
  StringRowBuffer(BufferManager manager, long maxRowBytes) {
    this.manager = manager;
    rows = manager.allocateBuffer(0);
    this.maxRowBytes = maxRowBytes;
    maxRowCount = maxRowBytes * 3 / 10 / (2 * StringEntries.RECORD_BYTES);
  }

  boolean isEmpty() {
    return rowCount == 0;
  }

  boolean isFull() {
    return usedBytes >= maxRowBytes || rowCount >= maxRowCount;
  }

  /** Adds the whole rows in the first {@code size} bytes. */
  void addRows(byte[] bytes, int size) {
    if (usedBytes + size > rows.getSize()) {
      rows = StringEntries.growBuffer(rows, usedBytes, usedBytes + size, maxRowBytes);
    }
    MemorySegment.copy(bytes, 0, rows.getSegment(), ValueLayout.JAVA_BYTE, usedBytes, size);
    for (long end = usedBytes + size; usedBytes < end; rowCount++) {
      usedBytes += EncodedRow.getSize(rows.getAddress() + usedBytes);
    }
  }

  /** Passes the rows to {@code sink} in the order of their sources, and removes them. */
  void flushRows(RowSink sink) throws IOException {
    try (NativeBuffer records =
        manager.allocateBuffer(2L * rowCount * StringEntries.RECORD_BYTES)) {
      long row = rows.getAddress();
      for (int position = 0; position < rowCount; position++, row += EncodedRow.getSize(row)) {
        StringEntries.setEntry(records.getAddress(), position, row);
      }
      StringEntries.sortRecords(records.getAddress(), rowCount);
      for (int first = 0; first < rowCount; first += PREFETCH_COUNT) {
        scanRows(records.getAddress(), first, Math.min(rowCount, first + PREFETCH_COUNT), sink);
      }
    }
    usedBytes = 0;
    rowCount = 0;
  }

  @Override
  public void close() {
    rows.close();
  }

  private void scanRows(long records, int first, int end, RowSink sink) throws IOException {
    long bits = 0;
    for (int position = first; position < end; position++) {
      bits |= NativeMemory.getLong(StringEntries.getEntry(records, position), 0);
    }
    prefetchedBits = bits;

    for (int position = first; position < end; position++) {
      scannedRow.loadRow(StringEntries.getEntry(records, position));
      sink.addRow(scannedRow);
    }
  }
}
