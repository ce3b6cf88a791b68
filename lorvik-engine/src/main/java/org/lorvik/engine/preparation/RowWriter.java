package org.lorvik.engine.preparation;

import java.util.function.IntUnaryOperator;
import org.lorvik.engine.graph.PlainRows;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.graph.SlicedRows;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.LayoutKey;

/** Appends {@link SlicedRows} or {@link PlainRows} to a section, given the rows' lengths first. */
final class RowWriter implements AutoCloseable {
  private static final int LANE_COUNT = SlicedRows.LANE_COUNT;
  private static final int MAX_SHORT_LENGTH = SlicedRows.MAX_SHORT_ROW_LENGTH;

  private final IntArray lengths;
  private final boolean sliced;
  private final int entryBytes;
  private final IntArray positions;
  private long entriesAddress;
  private long weightsAddress;

  /** Appends the arrays. Nothing else may be appended until the last {@link #addEntry}. */
  RowWriter(SectionBuilder section, LayoutKey key, IntArray lengths, long maxEntry) {
    this.lengths = lengths;
    sliced = key.getCombined();
    entryBytes = maxEntry > Character.MAX_VALUE ? Integer.BYTES : Character.BYTES;
    positions = new IntArray(lengths.getLength());
    try {
      int entryCount = sliced ? appendSlices(section) : appendOffsets(section);
      long weightBytes = key.getWeighted() ? (long) entryCount * Double.BYTES : 0;
      long paddingBytes = 32;
      long size = ((long) entryCount + (sliced ? 0 : PlainRows.PADDING_ENTRY_COUNT)) * entryBytes;
      section.reserveBytes(size + weightBytes + paddingBytes);
      entriesAddress = section.appendArray(size);
      if (key.getWeighted()) {
        weightsAddress = section.appendArray(weightBytes);
        NativeMemory.fillLongs(weightsAddress, entryCount, SlicedRows.NO_WEIGHT_BITS);
      }
    } catch (RuntimeException exception) {
      positions.close();
      throw exception;
    }
  }

  /** Adds the next entry of {@code row}. */
  void addEntry(int row, int entry, long weightBits) {
    int position = positions.getValue(row);
    boolean isInterleaved = sliced && lengths.getValue(row) <= MAX_SHORT_LENGTH;
    positions.setValue(row, position + (isInterleaved ? LANE_COUNT : 1));
    if (entryBytes == Integer.BYTES) {
      NativeMemory.setInt(entriesAddress, position, entry);
    } else {
      NativeMemory.setUnsignedShort(entriesAddress, position, entry);
    }
    if (weightsAddress != 0) {
      NativeMemory.setLong(weightsAddress, position, weightBits);
    }
  }

  @Override
  public void close() {
    positions.close();
  }

  /** Appends what precedes the entries of plain rows, and returns the entry count. */
  private int appendOffsets(SectionBuilder section) {
    int rowCount = lengths.getLength();
    section.appendInts(rowCount, entryBytes);
    long offsets = section.appendArray((rowCount + 1L) * Integer.BYTES);
    int entryCount = 0;
    for (int row = 0; row < rowCount; row++) {
      positions.setValue(row, entryCount);
      entryCount = SectionWriter.checkElementCount((long) entryCount + lengths.getValue(row));
      NativeMemory.setInt(offsets, row + 1, entryCount);
    }
    return entryCount;
  }

  /** Appends what precedes the entries of sliced rows, and returns the padded entry count. */
  private int appendSlices(SectionBuilder section) {
    int rowCount = lengths.getLength();
    // A counting sort by rank: long rows, short rows by descending length, and then empty rows.
    int[] rankStarts = new int[MAX_SHORT_LENGTH + 3];
    for (int row = 0; row < rowCount; row++) {
      rankStarts[getRank(row) + 1]++;
    }
    for (int rank = 1; rank < rankStarts.length; rank++) {
      rankStarts[rank] += rankStarts[rank - 1];
    }
    int longCount = rankStarts[1];
    int usedCount = rankStarts[MAX_SHORT_LENGTH + 1];
    int shortSliceCount = Math.ceilDiv(usedCount - longCount, LANE_COUNT);
    try (IntArray order = new IntArray(rowCount);
        IntArray sliceLengths = new IntArray(longCount + shortSliceCount)) {
      for (int row = 0; row < rowCount; row++) {
        order.setValue(rankStarts[getRank(row)]++, row);
      }
      int entryCount = 0;
      for (int slice = 0, first = 0; slice < sliceLengths.getLength(); slice++) {
        boolean isLong = slice < longCount;
        int rowLength = lengths.getValue(order.getValue(first));
        int sliceLength = isLong ? Math.ceilDiv(rowLength, LANE_COUNT) : rowLength;
        sliceLengths.setValue(slice, sliceLength);
        for (int lane = 0; lane < (isLong ? 1 : LANE_COUNT) && first < usedCount; lane++) {
          positions.setValue(order.getValue(first++), entryCount + lane);
        }
        entryCount = SectionWriter.checkElementCount(entryCount + (long) sliceLength * LANE_COUNT);
      }
      section.appendInts(rowCount, sliceLengths.getLength(), longCount, entryBytes, entryCount);
      appendInts(section, sliceLengths.getLength(), sliceLengths::getValue);
      appendInts(
          section,
          longCount + shortSliceCount * LANE_COUNT,
          index -> index < usedCount ? order.getValue(index) : -1);
      return entryCount;
    }
  }

  private int getRank(int row) {
    return Math.max(0, MAX_SHORT_LENGTH + 1 - lengths.getValue(row));
  }

  private static void appendInts(SectionBuilder section, int count, IntUnaryOperator values) {
    long address = section.appendArray((long) count * Integer.BYTES);
    for (int index = 0; index < count; index++) {
      NativeMemory.setInt(address, index, values.applyAsInt(index));
    }
  }
}
