package org.lorvik.engine.preparation.sort;

import java.util.Arrays;
import org.lorvik.engine.memory.BufferManager;

/** Sorts {@link GroupedRecords} by value and weight too, one key's row at a time. */
final class SortedRows extends SortBuffer {
  private static final int MAX_SHORT_LENGTH = 2048;
  private static final int MAX_SHORT_WEIGHTED_LENGTH = 64;

  /** The bytes per record of both buffers, if all records have one key. */
  private static final int MAX_RECORD_BYTES = 96;

  private final GroupedRecords groups;
  private final boolean isWeighted;
  private final int capacity;
  private final long[] values = new long[MAX_SHORT_LENGTH];
  private final long[] weights = new long[MAX_SHORT_LENGTH];
  private final RecordBuffer longRow;
  private int nextGroup;
  private long rowKey;
  private int rowLength;
  private int rowPosition;

  SortedRows(BufferManager manager, boolean isWeighted, long memoryBytes) {
    super(Integer.MAX_VALUE, Integer.MAX_VALUE);
    this.isWeighted = isWeighted;
    groups = new GroupedRecords(manager, isWeighted, memoryBytes / 2);
    capacity = (int) Math.min(groups.getMaxCount(), memoryBytes / MAX_RECORD_BYTES);
    longRow = new RecordBuffer(manager, isWeighted, Math.max(1L, capacity) * MAX_RECORD_BYTES / 2);
    Arrays.fill(weights, RecordSink.UNIT_WEIGHT);
  }

  /** Also returns false if it is full, because the other buffers then hold more records. */
  @Override
  boolean tryAddRecords(RecordBatch batch, int start, int end) {
    boolean isAdded = end - start <= capacity - count && groups.tryAddRecords(batch, start, end);
    count = groups.getCount();
    return isAdded;
  }

  @Override
  void getRecords(int first, RecordBatch batch) {
    if (first == 0) {
      nextGroup = 0;
      rowPosition = rowLength;
    }
    for (int start = 0, end; start < batch.count; start = end) {
      if (rowPosition == rowLength) {
        loadRow();
      }
      end = Math.min(batch.count, start + rowLength - rowPosition);
      copyRow(batch, start, end);
      rowPosition += end - start;
    }
  }

  @Override
  void sortRecords(boolean sortsValues) {
    groups.sortRecords(false);
  }

  @Override
  void clearRecords() {
    groups.clearRecords();
    count = 0;
  }

  @Override
  public void close() {
    groups.close();
    longRow.close();
  }

  private boolean isRowShort() {
    return rowLength <= (isWeighted ? MAX_SHORT_WEIGHTED_LENGTH : MAX_SHORT_LENGTH);
  }

  private void loadRow() {
    int firstGroup = nextGroup;
    rowKey = groups.getGroupKey(firstGroup);
    rowLength = 0;
    rowPosition = 0;
    do {
      rowLength += groups.getGroupLength(nextGroup++);
    } while (nextGroup < groups.getGroupCount() && groups.getGroupKey(nextGroup) == rowKey);

    if (!isRowShort()) {
      loadLongRow(firstGroup);
      return;
    }
    for (int group = firstGroup, length = 0; group < nextGroup; group++) {
      groups.copyGroup(group, values, weights, length);
      length += groups.getGroupLength(group);
    }
    if (isWeighted) {
      sortWeightedRow();
    } else {
      Arrays.sort(values, 0, rowLength);
    }
  }

  /** A group has at most one batch of records. */
  private void loadLongRow(int firstGroup) {
    longRow.clearRecords();
    for (int group = firstGroup; group < nextGroup; group++) {
      groups.copyGroup(group, values, weights, 0);
      for (int index = 0; index < groups.getGroupLength(group); index++) {
        longRow.addRecord(rowKey, values[index], weights[index]);
      }
    }
    longRow.sortRecords(true);
  }

  private void sortWeightedRow() {
    for (int index = 1; index < rowLength; index++) {
      long value = values[index];
      long weight = weights[index];
      int position = index;
      for (; position > 0 && followsRecord(position - 1, value, weight); position--) {
        values[position] = values[position - 1];
        weights[position] = weights[position - 1];
      }
      values[position] = value;
      weights[position] = weight;
    }
  }

  private boolean followsRecord(int index, long value, long weight) {
    return values[index] > value || (values[index] == value && weights[index] > weight);
  }

  private void copyRow(RecordBatch batch, int start, int end) {
    boolean isShort = isRowShort();
    for (int index = start, position = rowPosition; index < end; index++, position++) {
      batch.keys[index] = rowKey;
      batch.values[index] = isShort ? values[position] : longRow.getValue(position);
      batch.weights[index] = isShort ? weights[position] : longRow.getWeightBits(position);
    }
  }
}
