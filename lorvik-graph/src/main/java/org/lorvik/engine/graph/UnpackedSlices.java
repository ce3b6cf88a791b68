package org.lorvik.engine.graph;

import static org.lorvik.engine.graph.SlicedRows.LANE_COUNT;
import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.setInt;

import java.util.function.LongUnaryOperator;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

/**
 * The {@link SlicedRows} of manifest versions 1 and 2, whose entries are whole indexes, and whose
 * lanes end with their padding.
 *
 * <p>The stored arrays, each padded to 16 bytes, are: five int32 (row count, slice count, long
 * slice count, bytes per entry, padded entry count), int32 slice lengths, int32 rows (-1 if
 * unused), entries and weights.
 */
final class UnpackedSlices {
  private interface EntryVisitor {
    void visitEntry(int row, int position);
  }

  private final long address;
  private final int rowCount;
  private final int entryCount;
  private final boolean isWide;
  private final long sliceLengths;
  private final long rows;
  private final long entries;

  private UnpackedSlices(long address) {
    this.address = address;
    rowCount = getInt(address, 0);
    isWide = getInt(address, 3) == Integer.BYTES;
    entryCount = getInt(address, 4);
    long sliceCount = getInt(address, 1);
    long laneRowCount = sliceCount * LANE_COUNT - (LANE_COUNT - 1L) * getInt(address, 2);
    sliceLengths = address + SlicedRows.HEADER_BYTES;
    rows = sliceLengths + Sections.alignSize(sliceCount * Integer.BYTES);
    entries = rows + Sections.alignSize(laneRowCount * Integer.BYTES);
  }

  static boolean isUnpacked(long address) {
    return getInt(address, 3) != 0;
  }

  /** Encodes the rows at {@code address}, like {@link SlicedRowsEncoder#encodeRows}. */
  static void packRows(
      BufferManager manager, long address, boolean isWeighted, LongUnaryOperator allocateZeros) {
    new UnpackedSlices(address).encodeRows(manager, isWeighted, allocateZeros);
  }

  private void encodeRows(
      BufferManager manager, boolean isWeighted, LongUnaryOperator allocateZeros) {
    long weights = entries + Sections.alignSize((long) entryCount * getInt(address, 3));
    try (NativeBuffer offsetBuffer = manager.allocateLongs(rowCount / 2 + 2, 0);
        NativeBuffer indexBuffer = manager.allocateBuffer((long) entryCount * Integer.BYTES);
        NativeBuffer weightBuffer =
            manager.allocateBuffer(isWeighted ? (long) entryCount * Double.BYTES : 0)) {
      long offsets = offsetBuffer.getAddress();
      forEachEntry((row, _) -> setInt(offsets, row + 2L, getInt(offsets, row + 2L) + 1));
      for (long row = 1; row < rowCount; row++) {
        setInt(offsets, row + 1, getInt(offsets, row + 1) + getInt(offsets, row));
      }
      forEachEntry(
          (row, position) -> {
            int target = getInt(offsets, row + 1L);
            setInt(offsets, row + 1L, target + 1);
            setInt(indexBuffer.getAddress(), target, getIndex(position));
            if (isWeighted) {
              NativeMemory.setLong(
                  weightBuffer.getAddress(), target, NativeMemory.getLong(weights, position));
            }
          });
      SlicedRowsEncoder.encodeRows(
          manager,
          new SlicedRowsEncoder.Rows(
              rowCount,
              offsets,
              indexBuffer.getAddress(),
              isWeighted ? weightBuffer.getAddress() : 0),
          allocateZeros);
    }
  }

  /** Visits the entries of each row in order. */
  private void forEachEntry(EntryVisitor visitor) {
    int position = 0;
    int firstLane = 0;
    for (int slice = 0; slice < getInt(address, 1); slice++) {
      int laneMask = slice < getInt(address, 2) ? 0 : LANE_COUNT - 1;
      for (int end = position + getInt(sliceLengths, slice) * LANE_COUNT;
          position < end;
          position++) {
        if (getIndex(position) != 0) {
          visitor.visitEntry(getInt(rows, firstLane + (position & laneMask)), position);
        }
      }
      firstLane += laneMask + 1;
    }
  }

  private int getIndex(int position) {
    return isWide ? getInt(entries, position) : NativeMemory.getUnsignedShort(entries, position);
  }
}
