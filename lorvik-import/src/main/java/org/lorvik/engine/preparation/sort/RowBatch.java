package org.lorvik.engine.preparation.sort;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A {@link RecordBatch} with one key per <i>row</i>, which is one or more consecutive records.
 * Several rows may have the same key.
 */
public final class RowBatch {
  /** With shorter rows, each record is a row, which saves the search for their ends. */
  private static final int MIN_MEAN_ROW_LENGTH = 4;

  private static final int[] UNIT_ROW_ENDS =
      IntStream.rangeClosed(1, RecordBatch.CAPACITY).toArray();

  // By row: its key, and the index after its last record.
  public final long[] keys;
  public final int[] ends;

  // By record. Unless isWeighted, every weight is 1, and the array is undefined.
  public final long[] values;
  public long[] weights = new long[0];

  public int rowCount;
  public int count;
  public boolean isWeighted;

  public RowBatch(int capacity) {
    keys = new long[capacity];
    ends = new int[capacity];
    values = new long[capacity];
  }

  public int getStart(int row) {
    return row == 0 ? 0 : ends[row - 1];
  }

  public long getWeight(int index) {
    return isWeighted ? weights[index] : RecordSink.UNIT_WEIGHT;
  }

  public void setWeighted(boolean hasWeights) {
    isWeighted = hasWeights;
    if (hasWeights && weights.length == 0) {
      weights = new long[values.length];
    }
  }

  /** Makes each of the {@link #count} records a row. */
  void setUnitRows() {
    rowCount = count;
    System.arraycopy(UNIT_ROW_ENDS, 0, ends, 0, count);
  }

  /** Replaces the contents by the records of {@code batch} from {@code start} up to {@code end}. */
  void setRecords(RecordBatch batch, int start, int end, boolean hasWeights) {
    copyColumns(batch.values, batch.weights, start, end, hasWeights);
    rowCount = 0;
    int first = start;
    for (; first < end && rowCount <= count / MIN_MEAN_ROW_LENGTH; rowCount++) {
      keys[rowCount] = batch.keys[first];
      first = batch.findKeyEnd(first, end);
      ends[rowCount] = first - start;
    }
    if (first < end) {
      System.arraycopy(batch.keys, start, keys, 0, count);
      setUnitRows();
    }
  }

  /**
   * Replaces the contents by the records of {@code other} from {@code start} up to {@code end},
   * which are in its rows from {@code firstRow} up to {@code endRow}.
   */
  void setRows(RowBatch other, int firstRow, int endRow, int start, int end) {
    copyColumns(other.values, other.weights, start, end, other.isWeighted);
    rowCount = endRow - firstRow;
    System.arraycopy(other.keys, firstRow, keys, 0, rowCount);
    for (int row = 0; row < rowCount; row++) {
      ends[row] = other.ends[firstRow + row] - start;
    }
    ends[rowCount - 1] = count;
  }

  /** Returns the row of the record at {@code index}, which is at least {@code minRow}. */
  int findRow(int minRow, int index) {
    int position = Arrays.binarySearch(ends, minRow, rowCount, index);
    return position < 0 ? ~position : position + 1;
  }

  /** Appends the records from {@code start}, which is in {@code firstRow}, up to {@code end}. */
  void appendRecords(int firstRow, int start, int end, RecordBatch batch) {
    int offset = batch.count;
    batch.count += end - start;
    System.arraycopy(values, start, batch.values, offset, end - start);
    if (isWeighted) {
      System.arraycopy(weights, start, batch.weights, offset, end - start);
    } else {
      Arrays.fill(batch.weights, offset, batch.count, RecordSink.UNIT_WEIGHT);
    }
    if (rowCount == count) {
      System.arraycopy(keys, start, batch.keys, offset, end - start);
      return;
    }
    long[] expandedKeys = batch.keys;
    int rowEnd = start;
    long key = 0;
    for (int index = start, row = firstRow; index < end; index++) {
      if (index == rowEnd) {
        key = keys[row];
        rowEnd = ends[row++];
      }
      expandedKeys[index - start + offset] = key;
    }
  }

  private void copyColumns(
      long[] newValues, long[] newWeights, int start, int end, boolean hasWeights) {
    count = end - start;
    System.arraycopy(newValues, start, values, 0, count);
    setWeighted(hasWeights);
    if (hasWeights) {
      System.arraycopy(newWeights, start, weights, 0, count);
    }
  }
}
