package org.lorvik.engine.compute.mode;

import static org.lorvik.engine.memory.NativeMemory.getLong;

import org.jspecify.annotations.Nullable;

/**
 * Finds modes without counting when the values ascend with their senders, as ids do. Only parallel
 * edges then repeat a value, and a row lists those consecutively.
 *
 * @param lowImportCount the number of imports whose values are below the partition's own
 */
record DistinctValues(ModeGather gather, int vertexCount, int lowImportCount) {

  /** Returns null unless the values ascend strictly, from above the absent bits. */
  static @Nullable DistinctValues detect(ModeGather gather, int vertexCount, int importCount) {
    long values = gather.values();
    if (findLastIfAscending(values, 1, 1 + vertexCount, ModeGather.ABSENT_BITS) == Long.MAX_VALUE) {
      return null;
    }
    int lowImportCount = 0;
    while (lowImportCount < importCount
        && getLong(values, 1L + vertexCount + lowImportCount) < getLong(values, 1)) {
      lowImportCount++;
    }
    int lowEnd = 1 + vertexCount + lowImportCount;
    long last = findLastIfAscending(values, 1 + vertexCount, lowEnd, ModeGather.ABSENT_BITS);
    last = findLastIfAscending(values, 1, 1 + vertexCount, last);
    last = findLastIfAscending(values, lowEnd, 1 + vertexCount + importCount, last);
    return last == Long.MAX_VALUE ? null : new DistinctValues(gather, vertexCount, lowImportCount);
  }

  /** Returns the mode of the entries {@code [start, end)}, of which there is at least one. */
  long findMode(int start, int end) {
    int bestEntry = gather.readEntry(start);
    int bestLength = 1;
    for (int position = findRepeat(start, end, 1);
        position < end;
        position = findRepeat(position, end, bestLength)) {
      bestEntry = gather.readEntry(position);
      bestLength++;
    }
    // The low imports follow the own vertices in a row, but win a tie.
    for (int position = start;
        bestEntry <= vertexCount && position + bestLength <= end;
        position++) {
      int entry = gather.readEntry(position);
      if (entry > vertexCount + lowImportCount) {
        break;
      } else if (entry > vertexCount && entry == gather.readEntry(position + bestLength - 1)) {
        bestEntry = entry;
      }
    }
    return getLong(gather.values(), bestEntry);
  }

  /** Returns the first position whose entry recurs {@code distance} later, or else {@code end}. */
  private int findRepeat(int start, int end, int distance) {
    for (int position = start; position < end - distance; position++) {
      if (gather.readEntry(position) == gather.readEntry(position + distance)) {
        return position;
      }
    }
    return end;
  }

  /**
   * Returns the last of the values that ascend from {@code previous}, or Long.MAX_VALUE if they do
   * not.
   */
  private static long findLastIfAscending(long values, int start, int end, long previous) {
    long last = previous;
    for (int index = start; index < end; index++) {
      long value = getLong(values, index);
      if (value <= last) {
        return Long.MAX_VALUE;
      }
      last = value;
    }
    return last;
  }
}
