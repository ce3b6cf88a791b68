package org.lorvik.engine.channel.histogram;

import org.lorvik.engine.memory.NativeMemory;

/** A reusable list of distinct rows of one partition. */
final class RowList {
  int[] rows = new int[0];
  int count;

  /** Empties the list for a partition with {@code rowCount} rows. */
  void clearRows(int rowCount) {
    if (rows.length < rowCount) {
      rows = new int[rowCount];
    }
    count = 0;
  }

  void addRow(int row) {
    rows[count++] = row;
  }

  /** Sets each row's bit in {@code bitmap}. */
  void markRows(long[] bitmap) {
    for (int index = 0; index < count; index++) {
      bitmap[rows[index] >>> 6] |= 1L << rows[index];
    }
  }

  long countEntries(ModeGather gather) {
    long entryCount = 0;
    for (int index = 0; index < count; index++) {
      entryCount += gather.getRowStart(rows[index] + 1) - gather.getRowStart(rows[index]);
    }
    return entryCount;
  }

  /** Writes only the values that these rows read to the array of {@code gather}. */
  void fetchValues(ModeGather gather, long ownValues, int vertexCount, TrackedGhosts ghosts) {
    for (int index = 0; index < count; index++) {
      int end = gather.getRowStart(rows[index] + 1);
      for (int position = gather.getRowStart(rows[index]); position < end; position++) {
        int entry = gather.readEntry(position);
        long value =
            entry <= vertexCount
                ? NativeMemory.getLong(ownValues, entry - 1)
                : ghosts.getValue(entry - 1 - vertexCount);
        NativeMemory.setLong(gather.values(), entry, value);
      }
    }
  }

  void addNonEmptyRows(ModeGather gather, int rowCount) {
    int newCount = count;
    for (int row = 0; row < rowCount; row++) {
      rows[newCount] = row;
      newCount += (gather.getRowStart(row) - gather.getRowStart(row + 1)) >>> 31;
    }
    count = newCount;
  }
}
