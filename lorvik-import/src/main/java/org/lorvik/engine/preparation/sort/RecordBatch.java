package org.lorvik.engine.preparation.sort;

import java.io.IOException;

/**
 * A few records as columns on the heap. Short loops over them are compiled quickly and without
 * calls, unlike a chain of sinks per record (journal/import-batches.md).
 */
public final class RecordBatch {
  public static final int CAPACITY = 512;

  public long[] keys = new long[CAPACITY];
  public long[] values = new long[CAPACITY];
  public final long[] weights = new long[CAPACITY];
  public int count;

  /** Appends a record, and passes a full batch to {@code sink}. */
  public void addRecord(long key, long value, long weightBits, BatchSink sink) throws IOException {
    setRecord(count++, key, value, weightBits);
    if (count == CAPACITY) {
      flushRecords(sink);
    }
  }

  /** Returns the minimum of {@code column[start, end)} and {@code initial}. */
  static long findMin(long[] column, int start, int end, long initial) {
    long min = initial;
    for (int index = start; index < end; index++) {
      // A rarely taken branch is several times faster than a chain of Math.min.
      if (column[index] < min) {
        min = column[index];
      }
    }
    return min;
  }

  /** Returns the maximum of {@code column[start, end)} and {@code initial}. */
  static long findMax(long[] column, int start, int end, long initial) {
    long max = initial;
    for (int index = start; index < end; index++) {
      if (column[index] > max) {
        max = column[index];
      }
    }
    return max;
  }

  static boolean isAscending(long[] column, int start, int end) {
    int index = start + 1;
    while (index < end && column[index] >= column[index - 1]) {
      index++;
    }
    return index == end;
  }

  /** Returns the number of groups of consecutive records with equal keys. */
  int countKeyGroups() {
    int groupCount = 0;
    for (int start = 0; start < count; start = findKeyEnd(start, count)) {
      groupCount++;
    }
    return groupCount;
  }

  public void setRecord(int index, long key, long value, long weightBits) {
    keys[index] = key;
    values[index] = value;
    weights[index] = weightBits;
  }

  /** Passes the records, if there are any, to {@code sink}, and removes them. */
  public void flushRecords(BatchSink sink) throws IOException {
    if (count > 0) {
      sink.addBatch(this);
      count = 0;
    }
  }

  void scanRecords(RecordSink sink) throws IOException {
    for (int index = 0; index < count; index++) {
      sink.addRecord(keys[index], values[index], weights[index]);
    }
  }

  /** Returns the first index after {@code start} with another key, but at most {@code end}. */
  public int findKeyEnd(int start, int end) {
    long key = keys[start];
    int index = start + 1;
    // One branch tests four keys.
    while (index + 4 <= end
        && ((keys[index] ^ key)
                | (keys[index + 1] ^ key)
                | (keys[index + 2] ^ key)
                | (keys[index + 3] ^ key))
            == 0) {
      index += 4;
    }
    while (index < end && keys[index] == key) {
      index++;
    }
    return index;
  }

  /** Sets the keys from {@code start} up to {@code end}. */
  public void fillKeys(int start, int end, long key) {
    long[] column = keys;
    for (int index = start; index < end; index++) {
      column[index] = key;
    }
  }

  public void swapKeysAndValues() {
    long[] previousKeys = keys;
    keys = values;
    values = previousKeys;
  }

  /** Adds {@code addend} to each record's field in {@code column}. */
  public void addToColumn(long[] column, long addend) {
    for (int index = 0; index < count; index++) {
      column[index] += addend;
    }
  }

  boolean isWeighted() {
    return hasWeights(weights, count);
  }

  /** Returns whether one of the first {@code count} weights is not 1. */
  static boolean hasWeights(long[] weights, int count) {
    long differences = 0;
    for (int index = 0; index < count; index++) {
      differences |= weights[index] ^ RecordSink.UNIT_WEIGHT;
    }
    return differences != 0;
  }
}
