package org.lorvik.engine.compute.mode;

import static org.lorvik.engine.compute.mode.ModeGather.ABSENT_BITS;
import static org.lorvik.engine.memory.NativeMemory.getByte;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setByte;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.PartitionLayout;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.ScratchBuffer;

/**
 * One partition's own values and row modes in the last two supersteps of a mode channel. A row
 * whose values equal those of two supersteps ago keeps that mode, which covers constant and
 * alternating values. The history only saves time, so no checkpoint holds it.
 */
public final class ModeHistory implements AutoCloseable {
  // With more than one change per this many own values, most rows have changed.
  private static final int SPARSE_CHANGE_FACTOR = 32;

  private final int vertexCount;
  private final long columnBytes;
  private final NativeBuffer columns;
  // Indexed by the parity of the partition's compute count.
  private final int[] computeCounts = {Integer.MIN_VALUE, Integer.MIN_VALUE};
  private int parity;

  public ModeHistory(int vertexCount) {
    this.vertexCount = vertexCount;
    this.columnBytes = (long) vertexCount * Long.BYTES;
    this.columns = NativeBuffer.allocate(4 * columnBytes);
  }

  /** Returns the address of this superstep's modes, in which the absent bits mean unknown. */
  public long getModesAddress() {
    return columns.getAddress() + parity * columnBytes;
  }

  /**
   * Starts a superstep with the modes of two supersteps ago, and clears those that may be outdated.
   *
   * @param changedImports the indexes of the imports that differ from those of two supersteps ago,
   *     or null if unknown
   */
  public void clearChangedRows(
      int computeCount,
      long ownValues,
      int @Nullable [] changedImports,
      PartitionLayout layout,
      ScratchBuffer scratch) {
    parity = computeCount & 1;
    long stored = columns.getAddress() + (2 + parity) * columnBytes;
    boolean hasHistory = computeCounts[parity] == computeCount - 2;
    computeCounts[parity] = computeCount;
    int changeCount = hasHistory && changedImports != null ? countChanges(ownValues, stored) : 0;
    if (!hasHistory
        || changedImports == null
        || changeCount > 1 + vertexCount / SPARSE_CHANGE_FACTOR) {
      NativeMemory.fillLongs(getModesAddress(), vertexCount, ABSENT_BITS);
    } else if (changeCount == 0 && changedImports.length == 0) {
      return;
    } else {
      long flagCount = 1L + vertexCount + layout.getImportCount();
      long flags = scratch.reserveBytes(flagCount);
      NativeMemory.getSegment(flags, flagCount).fill((byte) 0);
      for (int vertex = 0; vertex < vertexCount; vertex++) {
        if (getLong(ownValues, vertex) != getLong(stored, vertex)) {
          setByte(flags, 1L + vertex, (byte) 1);
        }
      }
      for (int index : changedImports) {
        setByte(flags, 1L + vertexCount + index, (byte) 1);
      }
      clearFlaggedRows(new ModeGather(layout.getPlainRows(), 0), flags);
    }
    NativeMemory.copyBytes(ownValues, stored, columnBytes);
  }

  @Override
  public void close() {
    columns.close();
  }

  private int countChanges(long values, long stored) {
    long changeCount = 0;
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      long difference = getLong(values, vertex) ^ getLong(stored, vertex);
      changeCount += (difference | -difference) >>> 63;
    }
    return (int) changeCount;
  }

  /** Scans the entries without regard to rows, whose ends would cost a mispredicted branch each. */
  private void clearFlaggedRows(ModeGather rows, long flags) {
    int end = rows.getRowStart(vertexCount);
    int row = 0;
    for (int position = findFlag(rows, flags, 0, end);
        position < end;
        position = findFlag(rows, flags, rows.getRowStart(row + 1), end)) {
      while (rows.getRowStart(row + 1) <= position) {
        row++;
      }
      setLong(getModesAddress(), row, ABSENT_BITS);
    }
  }

  private static int findFlag(ModeGather rows, long flags, int start, int end) {
    for (int position = start; position < end; position++) {
      if (getByte(flags, rows.readEntry(position)) != 0) {
        return position;
      }
    }
    return end;
  }
}
