package org.lorvik.engine.compute;

import static org.lorvik.engine.memory.NativeMemory.getLong;

import org.jspecify.annotations.Nullable;

/**
 * Finds modes without counting when the values ascend with their senders, as ids do. Only parallel
 * edges then repeat a value, and a row lists those consecutively.
 *
 * @param lowImportCount the number of imports whose values are below the partition's own
 */
record DistinctValues(ModeGather gather, int vertexCount, int lowImportCount) {

  /** Returns null unless the values are all present and strictly ascending. */
  static @Nullable DistinctValues detect(ModeGather gather, int vertexCount, int importCount) {
    long values = gather.values();
    int lowImportCount = 0;
    while (lowImportCount < importCount
        && getLong(values, 1L + vertexCount + lowImportCount) < getLong(values, 1)) {
      lowImportCount++;
    }
    DistinctValues order = new DistinctValues(gather, vertexCount, lowImportCount);
    long previous = Long.MIN_VALUE;
    for (int rank = 1; rank <= vertexCount + importCount; rank++) {
      long value = order.getValue(rank);
      if (value <= previous || value == ModeGather.ABSENT_BITS) {
        return null;
      }
      previous = value;
    }
    return order;
  }

  /** Returns the mode of the entries {@code [start, end)}, or the absent bits if there are none. */
  long findMode(int start, int end) {
    long bestScore = 0;
    long runLength = 0;
    int previous = 0;
    for (int position = start; position < end; position++) {
      int entry = gather.readEntry(position);
      // Entries ascend, so the mask is 0 at the start of a run and -1 within it.
      runLength = (runLength & ~((previous - entry) >> 31)) + 1;
      previous = entry;
      bestScore = Math.max(bestScore, (runLength << Integer.SIZE) - getRank(entry));
    }
    return getValue((int) -bestScore);
  }

  private int getRank(int entry) {
    int ownMask = (entry - 1 - vertexCount) >> 31;
    int lowMask = (entry - 1 - vertexCount - lowImportCount) >> 31;
    return entry + (lowImportCount & ownMask) - (vertexCount & lowMask & ~ownMask);
  }

  /** Rank 0 is the padding entry. */
  private long getValue(int rank) {
    int entry;
    if (rank == 0 || rank > lowImportCount + vertexCount) {
      entry = rank;
    } else {
      entry = rank > lowImportCount ? rank - lowImportCount : rank + vertexCount;
    }
    return getLong(gather.values(), entry);
  }
}
