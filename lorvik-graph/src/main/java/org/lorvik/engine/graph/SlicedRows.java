package org.lorvik.engine.graph;

import org.lorvik.engine.memory.NativeMemory;

/**
 * Rows of scratch array indexes, interleaved in slices of 8 lanes. Valid until its layout is
 * closed.
 *
 * <p>Long slices come first: a row with more than 128 entries is one slice, with entry i in lane i
 * % 8. The other rows follow by descending length, 8 per slice. Empty rows are in no slice.
 *
 * <p>The stored arrays, each padded to 16 bytes, are: five int32 (row count, slice count, long
 * slice count, bytes per entry, padded entry count), slice lengths, rows, entries and weights.
 */
public final class SlicedRows {
  public static final int LANE_COUNT = 8;
  public static final int MAX_SHORT_ROW_LENGTH = 128;

  /** The weight of a ghost partial, whose edge function was already applied. A NaN. */
  public static final long NO_WEIGHT_BITS = 0x7ff8_0000_0000_0001L;

  private final int rowCount;
  private final int sliceCount;
  private final int longSliceCount;
  private final boolean wide;
  private final long sliceLengthsAddress;
  private final long rowsAddress;
  private final long entriesAddress;
  private final long weightsAddress;

  SlicedRows(long address, boolean weighted) {
    rowCount = NativeMemory.getInt(address, 0);
    sliceCount = NativeMemory.getInt(address, 1);
    longSliceCount = NativeMemory.getInt(address, 2);
    long entryBytes = NativeMemory.getInt(address, 3);
    long entryCount = NativeMemory.getInt(address, 4);
    long laneRowCount = longSliceCount + (long) (sliceCount - longSliceCount) * LANE_COUNT;
    wide = entryBytes == Integer.BYTES;
    sliceLengthsAddress = address + Sections.alignSize(5 * Integer.BYTES);
    rowsAddress = sliceLengthsAddress + Sections.alignSize((long) sliceCount * Integer.BYTES);
    entriesAddress = rowsAddress + Sections.alignSize(laneRowCount * Integer.BYTES);
    weightsAddress = weighted ? entriesAddress + Sections.alignSize(entryCount * entryBytes) : 0;
  }

  public int getRowCount() {
    return rowCount;
  }

  public int getSliceCount() {
    return sliceCount;
  }

  public int getLongSliceCount() {
    return longSliceCount;
  }

  /** Returns whether entries are int32 instead of uint16. */
  public boolean isWide() {
    return wide;
  }

  /** Returns the address of one int32 per slice: its entries per lane. */
  public long getSliceLengthsAddress() {
    return sliceLengthsAddress;
  }

  /** Returns the address of int32 row indexes: 1 per long slice, then 8 per slice, -1 if unused. */
  public long getRowsAddress() {
    return rowsAddress;
  }

  /** Returns the address of the slices. In a slice, entry k of lane j is at k * 8 + j. */
  public long getEntriesAddress() {
    return entriesAddress;
  }

  /** Returns the address of one double per entry, or 0 if the layout is not weighted. */
  public long getWeightsAddress() {
    return weightsAddress;
  }
}
