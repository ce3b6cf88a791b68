package org.lorvik.engine.preparation.chunk;

import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.preparation.order.PartitionVotes;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordBuffer;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.RowBatch;
import org.lorvik.engine.preparation.sort.RowSink;
import org.lorvik.engine.preparation.sort.RunWriter;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.proto.PreparationResult;

/**
 * Divides edges between integer ids into chunks. An id gets a new number whenever it is missing
 * from a direct-mapped cache, and the sort at the chunk's end finds the remaining duplicates.
 */
final class IdChunkBuilder implements RowSink, AutoCloseable {

  /** Holds the sort records of both endpoints of one batch. */
  private static final long MIN_SORT_BYTES = 2 * RecordBatch.CAPACITY * 32;

  private static final int MIN_SLOT_COUNT = 4 * RecordBatch.CAPACITY;
  private static final int MAX_SLOT_COUNT = 1 << 18;
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final PreparationTask task;
  private final PreparationResult.Builder result;
  private final ChunkWriter chunks;

  /** In a clustered graph, these replace the ranks in a chunk's run of ids. */
  private final @Nullable PartitionVotes votes;

  /** Records (id, number). The high half of a number may have its use, for the votes. */
  private final RecordBuffer ids;

  /**
   * Per slot: an id whose low bits, which the slot's index determines, are replaced by its number
   * less {@link #numberBase}. Those are 0 in a free slot.
   */
  private final long[] slots;

  private final int[] slotIndexes = new int[RecordBatch.CAPACITY];
  private final RecordBatch newIds = new RecordBatch();

  /** A slot with a smaller number counts as free. */
  private int minCachedNumber;

  private int numberBase = -1;
  private long targetUse = PartitionVotes.NO_EDGE;
  private long edgeCount;

  /** Keeps the compiler from removing the loads that prefetch the slots. */
  long prefetchedBits;

  IdChunkBuilder(
      PreparationTask task, PreparationResult.Builder result, @Nullable PartitionVotes votes) {
    this.task = task;
    this.votes = votes;
    this.result = result;
    chunks = new ChunkWriter(task, result);

    slots =
        new long
            [Integer.highestOneBit(
                Math.clamp(
                    task.getMemoryBytes(1) / 2 / Long.BYTES, MIN_SLOT_COUNT, MAX_SLOT_COUNT))];
    long usefulBytes = 2 * RecordSorter.getUsefulBytes(task);
    ids =
        new RecordBuffer(
            task.getBufferManager(),
            false,
            Math.clamp(task.getMemoryBytes(votes == null ? 11 : 6), MIN_SORT_BYTES, usefulBytes));
  }

  void startPartition(int partition) {
    if (votes != null) {
      targetUse = PartitionVotes.getTargetUse(partition);
      minCachedNumber = ids.getCount();
      // Slots that are cleared in the middle of a partition would repeat its ids.
      if (minCachedNumber - numberBase > slots.length / 4) {
        clearSlots();
      }
    }
  }

  /** Adds records (source id, target id). */
  @Override
  public void addRows(RowBatch rows) throws IOException {
    finishChunkIfFull(rows.rowCount + rows.count);
    convertIdsToNumbers(rows.keys, rows.rowCount, targetUse);
    convertIdsToNumbers(rows.values, rows.count, targetUse);
    if (votes != null) {
      PartitionVotes.markSources(rows.keys, rows.rowCount, ids);
    }
    chunks.addRows(rows);
    edgeCount += rows.count;
  }

  /** Returns the number of edges in all chunks so far. */
  long getEdgeCount() {
    return edgeCount;
  }

  /** Adds the keys as vertices. */
  void addVertexBatch(RecordBatch batch) throws IOException {
    finishChunkIfFull(batch.count);
    convertIdsToNumbers(batch.keys, batch.count, PartitionVotes.NO_EDGE);
  }

  /** Adds the chunk, unless it is empty, to the task's result. */
  void finishChunk() throws IOException {
    if (ids.getCount() == 0) {
      return;
    }
    ids.sortRecords(false);
    try (RunWriter distinctIds = new RunWriter(task, chunks.getRunMemoryBytes(ids.getCount()))) {
      chunks.finishChunk(ids.getCount(), sink -> rankIds(distinctIds, sink));
      result.addIdRuns(distinctIds.commitRun());
    }
    ids.clearRecords();
    clearSlots();
  }

  @Override
  public void close() throws IOException {
    ids.close();
    chunks.close();
  }

  private void finishChunkIfFull(int newIdCount) throws IOException {
    if (chunks.isFull(ids.getCount()) || ids.getCount() + newIdCount > ids.getMaxCount()) {
      finishChunk();
    }
  }

  /**
   * Writes records (id, rank or vote) to {@code distinctIds}, and (rank, number) to {@code
   * numberSink}.
   */
  private void rankIds(BatchSink distinctIds, BatchSink numberSink) throws IOException {
    RecordBatch batch = new RecordBatch();
    long previousId = ~ids.getKey(0);
    long idCount = 0;
    for (int first = 0; first < ids.getCount(); first += RecordBatch.CAPACITY) {
      batch.count = Math.min(RecordBatch.CAPACITY, ids.getCount() - first);
      ids.getRecords(first, batch);
      if (votes != null) {
        votes.extractVotes(batch, distinctIds);
      }
      previousId = rankRecords(batch, previousId, idCount);
      idCount += newIds.count;
      if (votes == null && newIds.count > 0) {
        distinctIds.addBatch(newIds);
      }
      numberSink.addBatch(batch);
    }
    if (votes != null) {
      votes.finishChunk(distinctIds);
    }
  }

  /** Replaces sorted ids by ranks, collects the new ids, and returns the last id. */
  private long rankRecords(RecordBatch batch, long idBefore, long firstRank) {
    long previousId = idBefore;
    int count = 0;
    for (int index = 0; index < batch.count; index++) {
      long id = batch.keys[index];
      newIds.keys[count] = id;
      count += countDifference(id, previousId);
      batch.keys[index] = firstRank + count - 1;
      previousId = id;
    }
    numberNewIds(firstRank, count);
    return previousId;
  }

  private void convertIdsToNumbers(long[] column, int count, long use) {
    int firstNumber = ids.getCount();
    if (firstNumber + count - numberBase > slots.length) {
      clearSlots();
    }
    computeSlots(column, count);
    prefetchSlots(count);
    numberNewIds(use | firstNumber, lookUpIds(column, count, firstNumber));
    ids.tryAddRecords(newIds, 0, newIds.count);
  }

  private void clearSlots() {
    Arrays.fill(slots, 0);
    minCachedNumber = ids.getCount();
    numberBase = minCachedNumber - 1;
  }

  private void computeSlots(long[] column, int count) {
    int slotBits = Integer.numberOfTrailingZeros(slots.length);
    for (int index = 0; index < count; index++) {
      long id = column[index];
      // Consecutive ids get consecutive slots.
      slotIndexes[index] =
          (int) (id + ((id >>> slotBits) * HASH_MULTIPLIER >>> -slotBits)) & (slots.length - 1);
    }
  }

  /** Cache misses overlap only in a loop without stores. */
  private void prefetchSlots(int count) {
    long bits = 0;
    for (int index = 0; index < count; index++) {
      bits |= slots[slotIndexes[index]];
    }
    prefetchedBits = bits;
  }

  /**
   * Collects the new ids, and returns their count. Has no branch, because hits are unpredictable.
   */
  private int lookUpIds(long[] column, int count, int firstNumber) {
    long[] table = slots;
    long[] newKeys = newIds.keys;
    long numberMask = table.length - 1L;
    long base = numberBase;
    long minNumber = minCachedNumber - base;
    int newCount = 0;
    for (int index = 0; index < count; index++) {
      long id = column[index];
      int slot = slotIndexes[index];
      long highBits = id & ~numberMask;
      // It exceeds the mask, as an unsigned number, if the slot has another id.
      long cachedNumber = table[slot] ^ highBits;
      long missMask =
          (cachedNumber | (numberMask - cachedNumber) | (cachedNumber - minNumber)) >> 63;
      long number = cachedNumber ^ ((cachedNumber ^ (firstNumber - base + newCount)) & missMask);
      newKeys[newCount] = id;
      newCount -= (int) missMask;
      table[slot] = highBits | number;
      column[index] = base + number;
    }
    return newCount;
  }

  private void numberNewIds(long firstValue, int count) {
    for (int index = 0; index < count; index++) {
      newIds.values[index] = firstValue + index;
    }
    Arrays.fill(newIds.weights, 0, count, RecordSink.UNIT_WEIGHT);
    newIds.count = count;
  }

  /** Returns 1 if the values differ, and otherwise 0. */
  private static int countDifference(long left, long right) {
    return (int) (((left - right) | (right - left)) >>> 63);
  }
}
