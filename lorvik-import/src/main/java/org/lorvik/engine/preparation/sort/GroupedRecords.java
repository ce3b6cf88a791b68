package org.lorvik.engine.preparation.sort;

import java.util.Arrays;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

/**
 * Holds records that arrive in groups with equal keys, such as a page's links. It sorts only by
 * key, and moves one entry per group instead of the records.
 */
final class GroupedRecords extends SortBuffer {
  private static final int MIN_MEAN_GROUP_SIZE = 6;
  private static final int PREFETCH_COUNT = 32;

  private final int fieldCount;

  /** Records (key, first record << 32 | record count). */
  private final RecordBuffer groups;

  /** Each record's value, and its weight if the buffer has weights. */
  private NativeBuffer fields;

  private int scannedGroup;
  private int scannedCountInGroup;

  /** Keeps the compiler from removing the loads that prefetch the groups. */
  long prefetchedBits;

  GroupedRecords(BufferManager manager, boolean weighted, long memoryBytes) {
    super(memoryBytes / 3 / (weighted ? 2 : 1) / Long.BYTES, 1 << 29);
    fields = manager.allocateBuffer(0);
    fieldCount = weighted ? 2 : 1;
    groups = new RecordBuffer(manager, false, memoryBytes / 3);
  }

  /** Returns whether records that start with {@code batch} are likely to have large groups. */
  static boolean isSuitable(RecordBatch batch) {
    return batch.countKeyGroups() * MIN_MEAN_GROUP_SIZE <= batch.count;
  }

  @Override
  public boolean tryAddRecords(RecordBatch batch, int start, int end) {
    if (end - start > groups.getMaxCount() - groups.getCount()
        || (fieldCount == 1 && batch.isWeighted())) {
      return false;
    }
    for (int first = start; first < end; ) {
      int next = batch.findKeyEnd(first, end);
      groups.addRecord(batch.keys[first], (long) (count + first - start) << 32 | (next - first), 0);
      first = next;
    }
    long recordBytes = (long) fieldCount * Long.BYTES;
    long newCount = (long) count + end - start;
    if (newCount * recordBytes > fields.getSize()) {
      fields =
          SortBuffer.growBuffer(
              fields, count * recordBytes, Math.min(4 * newCount, maxCount) * recordBytes);
    }
    long address = fields.getAddress() + count * recordBytes;
    if (fieldCount == 1) {
      WordSort.storeWords(batch.values, start, address, 0, end - start);
    } else {
      for (int index = start; index < end; index++, address += recordBytes) {
        NativeMemory.setLong(address, 0, batch.values[index]);
        NativeMemory.setLong(address, 1, batch.weights[index]);
      }
    }
    count += end - start;
    return true;
  }

  @Override
  public void getRecords(int first, RecordBatch batch) {
    if (first == 0) {
      scannedGroup = 0;
      scannedCountInGroup = 0;
    }
    if (fieldCount == 1) {
      Arrays.fill(batch.weights, 0, batch.count, RecordSink.UNIT_WEIGHT);
    }
    for (int start = 0; start < batch.count; ) {
      if (scannedGroup % PREFETCH_COUNT == 0) {
        prefetchGroups(scannedGroup);
      }
      long group = groups.getValue(scannedGroup);
      int end = Math.min(batch.count, start + (int) group - scannedCountInGroup);
      long key = groups.getKey(scannedGroup);
      for (int index = start; index < end; index++) {
        batch.keys[index] = key;
      }
      copyFields(
          (int) (group >>> 32) + scannedCountInGroup, batch.values, batch.weights, start, end);
      scannedCountInGroup += end - start;
      if (scannedCountInGroup == (int) group) {
        scannedGroup++;
        scannedCountInGroup = 0;
      }
      start = end;
    }
  }

  int getGroupCount() {
    return groups.getCount();
  }

  long getGroupKey(int group) {
    return groups.getKey(group);
  }

  int getGroupLength(int group) {
    return (int) groups.getValue(group);
  }

  /**
   * Copies a group to the arrays from {@code start} on. Without weights, it skips {@code weights}.
   */
  void copyGroup(int group, long[] values, long[] weights, int start) {
    if (group % PREFETCH_COUNT == 0) {
      prefetchGroups(group);
    }
    long range = groups.getValue(group);
    copyFields((int) (range >>> 32), values, weights, start, start + (int) range);
  }

  @Override
  public void sortRecords(boolean sortsValues) {
    groups.sortRecords(false);
  }

  @Override
  public void clearRecords() {
    count = 0;
    groups.clearRecords();
  }

  @Override
  public void close() {
    fields.close();
    groups.close();
  }

  /**
   * Loads the first, middle and last record of the next groups, so that their cache misses overlap.
   */
  private void prefetchGroups(int firstGroup) {
    long address = fields.getAddress();
    long bits = 0;
    for (int index = firstGroup;
        index < Math.min(groups.getCount(), firstGroup + PREFETCH_COUNT);
        index++) {
      int first = (int) (groups.getValue(index) >>> 32) * fieldCount;
      int lastOffset = (int) groups.getValue(index) * fieldCount - 1;
      bits |=
          NativeMemory.getLong(address, first)
              | NativeMemory.getLong(address, first + lastOffset / 2)
              | NativeMemory.getLong(address, first + lastOffset);
    }
    prefetchedBits = bits;
  }

  private void copyFields(int firstRecord, long[] values, long[] weights, int start, int end) {
    long address = fields.getAddress();
    if (fieldCount == 1) {
      for (int index = start, field = firstRecord; index < end; index++, field++) {
        values[index] = NativeMemory.getLong(address, field);
      }
      return;
    }
    for (int index = start, field = 2 * firstRecord; index < end; index++, field += 2) {
      values[index] = NativeMemory.getLong(address, field);
      weights[index] = NativeMemory.getLong(address + Long.BYTES, field);
    }
  }
}
