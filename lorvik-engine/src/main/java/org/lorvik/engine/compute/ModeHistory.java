package org.lorvik.engine.compute;

import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

/**
 * One partition's own values and row modes in the last two supersteps of a mode channel. It only
 * saves time, so no checkpoint holds it.
 */
final class ModeHistory implements AutoCloseable {

  private final long columnBytes;
  private final NativeBuffer columns;
  // Indexed by the parity of the partition's compute count.
  private final int[] computeCounts = {Integer.MIN_VALUE, Integer.MIN_VALUE};
  private final boolean[] hasEveryRow = new boolean[2];
  private int parity;

  ModeHistory(int vertexCount) {
    columnBytes = (long) vertexCount * Long.BYTES;
    columns = NativeBuffer.allocate(4 * columnBytes);
  }

  /** Stores the own values, and returns whether they equal those of two supersteps ago. */
  boolean recordValues(int computeCount, long values) {
    parity = computeCount & 1;
    long stored = columns.getAddress() + (2 + parity) * columnBytes;
    boolean isRepeated =
        computeCounts[parity] == computeCount - 2
            && NativeMemory.getSegment(values, columnBytes)
                    .mismatch(NativeMemory.getSegment(stored, columnBytes))
                < 0;
    computeCounts[parity] = computeCount;
    if (!isRepeated) {
      NativeMemory.copyBytes(values, stored, columnBytes);
    }
    return isRepeated;
  }

  /** Returns the modes of two supersteps ago, which the caller updates for this one. */
  long getModesAddress() {
    return columns.getAddress() + parity * columnBytes;
  }

  /** Returns false if the modes lack the rows of vertices with point-to-point messages. */
  boolean hasEveryRow() {
    return hasEveryRow[parity];
  }

  void setHasEveryRow(boolean value) {
    hasEveryRow[parity] = value;
  }

  @Override
  public void close() {
    columns.close();
  }
}
