package org.lorvik.engine.graph;

import org.lorvik.engine.memory.NativeMemory;

/**
 * Consecutive rows of scratch array indexes. Valid until its layout is closed.
 *
 * <p>The stored arrays, each padded to 16 bytes, are: two int32 (row count, bytes per entry),
 * offsets, entries and weights.
 */
public final class PlainRows {
  /** The zero entries after the last row, so that a kernel can read whole blocks. */
  public static final int PADDING_ENTRY_COUNT = 8;

  private final int rowCount;
  private final boolean wide;
  private final long offsetsAddress;
  private final long entriesAddress;
  private final long weightsAddress;

  PlainRows(long address, boolean weighted) {
    rowCount = NativeMemory.getInt(address, 0);
    long entryBytes = NativeMemory.getInt(address, 1);
    wide = entryBytes == Integer.BYTES;
    offsetsAddress = address + Sections.alignSize(2 * Integer.BYTES);
    entriesAddress = offsetsAddress + Sections.alignSize((rowCount + 1L) * Integer.BYTES);
    long entryCount = (long) NativeMemory.getInt(offsetsAddress, rowCount) + PADDING_ENTRY_COUNT;
    weightsAddress = weighted ? entriesAddress + Sections.alignSize(entryCount * entryBytes) : 0;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns whether entries are int32 instead of uint16. */
  public boolean isWide() {
    return wide;
  }

  /** Returns the address of one int32 per row, followed by the entry count. */
  public long getOffsetsAddress() {
    return offsetsAddress;
  }

  public long getEntriesAddress() {
    return entriesAddress;
  }

  /** Returns the address of one double per entry, or 0 if the layout is not weighted. */
  public long getWeightsAddress() {
    return weightsAddress;
  }
}
