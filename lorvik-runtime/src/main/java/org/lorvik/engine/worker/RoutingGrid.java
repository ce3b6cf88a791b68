package org.lorvik.engine.worker;

import java.util.Arrays;

/**
 * One worker's row of the grid. A batch travels along the sender's row to the target's column, and
 * then along that column, so n workers exchange about 2 n sqrt(n) frames instead of n^2.
 *
 * <p>Rows and columns follow from each worker's key, not from its index, so that losing a worker
 * replaces only the connections that it was on. See journal/routing.md.
 */
final class RoutingGrid {
  private final int[] keys;
  private final int columnCount;
  private final int[] relaysByColumn;
  private final int rowStart;
  private final int rowEnd;

  /** Takes the distinct, ascending and mostly consecutive {@code keys} of all workers. */
  RoutingGrid(int[] keys, int ownIndex) {
    this.keys = keys;
    // The power of two nearest to the square root, which rarely changes with the worker count.
    this.columnCount = 1 << ((Integer.SIZE - Integer.numberOfLeadingZeros(keys.length)) / 2);
    int start = 0;
    int end = findRowEnd(0);
    while (end <= ownIndex) {
      start = end;
      end = findRowEnd(start);
    }
    this.rowStart = start;
    this.rowEnd = end;
    this.relaysByColumn = new int[columnCount];
    // A column without a member in this row gets a substitute.
    Arrays.setAll(relaysByColumn, column -> rowStart + column % (rowEnd - rowStart));
    for (int index = rowEnd - 1; index >= rowStart; index--) {
      relaysByColumn[keys[index] % columnCount] = index;
    }
  }

  boolean isInRow(int workerIndex) {
    return workerIndex >= rowStart && workerIndex < rowEnd;
  }

  /** Returns the member of this row that forwards the row's batches to {@code targetIndex}. */
  int getRelay(int targetIndex) {
    return relaysByColumn[keys[targetIndex] % columnCount];
  }

  /** A row with less than half of its members joins the next one, or the last one before it. */
  private int findRowEnd(int start) {
    int minLength = Math.ceilDiv(columnCount, 2);
    int end = start + minLength;
    while (end < keys.length && keys[end] / columnCount == keys[end - 1] / columnCount) {
      end++;
    }
    return keys.length - end < minLength ? keys.length : end;
  }
}
