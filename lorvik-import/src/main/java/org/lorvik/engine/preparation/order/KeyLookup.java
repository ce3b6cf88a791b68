package org.lorvik.engine.preparation.order;

import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.proto.RunKind;

/**
 * Reads values that other tasks hold. A requester writes its distinct keys once, as records
 * (bucket, key, requester). The tasks that own them respond with records (requester, value) in the
 * same order, so a response needs no key. The position of a request is its <i>slot</i>.
 */
final class KeyLookup {

  /**
   * A sorted entry has this many bits for its index, and the rest for its key within its bucket.
   */
  private static final int INDEX_BITS =
      Long.SIZE - VertexKeys.BIT_COUNT + Clustering.MIN_BUCKET_BITS;

  private static final long INDEX_MASK = (1L << INDEX_BITS) - 1;

  private KeyLookup() {}

  /** Requests the keys of {@code priorities}, and replaces each priority by its slot. */
  static void writeRequests(ClusteringTask task, RunKind kind, LongArray priorities)
      throws IOException {
    int bucketBits = task.getState().getBucketBits();
    int[] offsets = countEntries(priorities, bucketBits);
    try (LongArray entries = new LongArray(task.getBufferManager(), offsets[offsets.length - 1]);
        LongArray newKeys = new LongArray(task.getBufferManager(), 0);
        KeyMap slots = task.createKeyMap()) {
      sortEntries(priorities, bucketBits, offsets.clone(), entries);
      task.writeRun(
          kind,
          sink -> {
            RecordBatch requests = new RecordBatch();
            int nextSlot = 0;
            for (int bucket = 0; bucket < 1 << bucketBits; bucket++) {
              slots.resetBuckets(bucket, bucket + 1, slots.getSize());
              int firstSlot = nextSlot;
              newKeys.reserveLength(offsets[bucket + 1] - offsets[bucket]);
              long firstKey = VertexKeys.getFirstKey(bucket, bucketBits);
              numberEntries(
                  entries, offsets[bucket], offsets[bucket + 1], firstKey, slots, newKeys);
              storeSlots(entries, offsets[bucket], offsets[bucket + 1], firstSlot, priorities);
              nextSlot += slots.getSize();
              for (int index = 0; index < slots.getSize(); index++) {
                requests.addRecord(bucket, newKeys.getValue(index), task.getIndex(), sink);
              }
            }
            requests.flushRecords(sink);
            task.getResult().addSlotCounts(nextSlot);
          });
    }
  }

  /**
   * Scans the requests for this task's keys as records (requester, key), in the order to respond.
   */
  static void scanRequests(ClusteringTask task, RunKind kind, BatchSink sink) throws IOException {
    task.readRecords(
        kind,
        task.getFirstBucket(),
        task.getEndBucket() - task.getFirstBucket(),
        batch -> {
          System.arraycopy(batch.weights, 0, batch.keys, 0, batch.count);
          Arrays.fill(batch.weights, RecordSink.UNIT_WEIGHT);
          sink.addBatch(batch);
        });
  }

  /** Stores the fields of this task's responses by slot. {@code weights} may be null. */
  static void readResponses(ClusteringTask task, LongArray values, @Nullable LongArray weights)
      throws IOException {
    int[] slot = {0};
    task.readRecords(
        RunKind.RESPONSES,
        task.getIndex(),
        1,
        batch -> {
          values.setValues(slot[0], batch.values, batch.count);
          if (weights != null) {
            weights.setValues(slot[0], batch.weights, batch.count);
          }
          slot[0] += batch.count;
        });
  }

  /** Replaces the key in each of a bucket's entries by its index in {@code distinctKeys}. */
  private static void numberEntries(
      LongArray entries,
      int start,
      int end,
      long firstKey,
      KeyMap numbers,
      LongArray distinctKeys) {
    for (int index = start; index < end; index++) {
      long entry = entries.getValue(index);
      long key = firstKey | entry >>> INDEX_BITS;
      long number = numbers.putIfAbsent(key, numbers.getSize());
      distinctKeys.setValue((int) number, key);
      entries.setValue(index, number << INDEX_BITS | (entry & INDEX_MASK));
    }
  }

  /** These stores miss the cache, and overlap only in a loop without unpredictable branches. */
  private static void storeSlots(
      LongArray entries, int start, int end, int firstSlot, LongArray slots) {
    for (int index = start; index < end; index++) {
      long entry = entries.getValue(index);
      slots.setValue((int) (entry & INDEX_MASK), firstSlot + (entry >>> INDEX_BITS));
    }
  }

  /** Returns the offset of each bucket among the sorted entries, and then their count. */
  private static int[] countEntries(LongArray priorities, int bucketBits) {
    int[] offsets = new int[(1 << bucketBits) + 1];
    for (int index = 0; index < priorities.getLength(); index++) {
      offsets[
          VertexKeys.getBucket(VertexKeys.getKey(priorities.getValue(index)), bucketBits) + 1]++;
    }
    for (int bucket = 1; bucket < offsets.length; bucket++) {
      offsets[bucket] += offsets[bucket - 1];
    }
    return offsets;
  }

  private static void sortEntries(
      LongArray priorities, int bucketBits, int[] offsets, LongArray entries) {
    for (int index = 0; index < priorities.getLength(); index++) {
      long key = VertexKeys.getKey(priorities.getValue(index));
      entries.setValue(offsets[VertexKeys.getBucket(key, bucketBits)]++, key << INDEX_BITS | index);
    }
  }
}
