package org.lorvik.engine.preparation.chunk;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.lorvik.engine.graph.StringFileWriter;
import org.lorvik.engine.preparation.ids.StringTable;
import org.lorvik.engine.preparation.read.EncodedRow;
import org.lorvik.engine.preparation.read.StringRowSink;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.task.IntArray;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.storage.Durability;

/** Divides edges between string ids into chunks. */
final class StringIdSink extends StringRowSink {
  private static final int NO_REFERENCE = Integer.MAX_VALUE;

  private final PreparationTask task;
  private final ChunkWriter chunks;
  private final BatchSink edgeSink;
  private final StringTable ids;

  private final TargetCache cache = new TargetCache();

  /**
   * Edges between references: a string's number, or the complement of its index if it is staged.
   */
  private final RecordBatch pending = new RecordBatch();

  /** The cache slots that may hold a reference to a staged string. */
  private final int[] stagedSlots = new int[RecordBatch.CAPACITY];

  private int stagedSlotCount;
  private int sourceReference = NO_REFERENCE;
  private byte[] target = new byte[0];

  StringIdSink(PreparationTask task, PreparationResult.Builder result) {
    this.task = task;
    chunks = new ChunkWriter(task, result);
    edgeSink = chunks.groupRecords();
    // Shuffled rows repeat an id only within a short distance.
    long usefulBytes =
        task.getState().getShufflesSources() ? RecordSorter.getUsefulBytes(task) : Long.MAX_VALUE;
    ids =
        new StringTable(
            task.getBufferManager(),
            Math.min(
                usefulBytes, task.getMemoryBytes(task.getState().getShufflesSources() ? 9 : 12)));
  }

  @Override
  protected void startRow() {
    sourceReference = ~ids.stageString(source, 0, sourceLength);
    flushIfFull();
  }

  @Override
  protected void addTarget(byte[] bytes, int start, int length, int sharedLength, long weightBits) {
    addPendingEdge(~ids.stageString(bytes, start, length), weightBits);
    flushIfFull();
  }

  void addEncodedRow(EncodedRow row) {
    cache.invalidatePrefixes(
        1 + countSharedBytes(row.bytes, EncodedRow.SOURCE_OFFSET, row.sourceLength));
    setSource(row.bytes, EncodedRow.SOURCE_OFFSET, row.sourceLength);
    while (row.readNextTarget()) {
      int slot = TargetCache.selectSlot(row);
      if (slot != TargetCache.NO_SLOT && cache.containsTarget(slot, row)) {
        addPendingEdge(cache.values[slot], row.weightBits);
        if (pending.count == RecordBatch.CAPACITY) {
          flushIfFull();
        }
      } else {
        addUncachedTarget(row, slot);
      }
    }
  }

  void finishChunk() throws IOException {
    flushRecords();
    int idCount = ids.getStringCount();
    if (idCount == 0) {
      return;
    }
    task.checkCancellation();
    String location = task.createRunLocation();
    int blockBytes = RecordSorter.getBlockBytes(task.getMemoryBytes(10));
    try (StringFileWriter writer =
            new StringFileWriter(
                task.getBufferManager(),
                task.getStorage(),
                location,
                Durability.TEMPORARY,
                blockBytes);
        IntArray numbersByRank = new IntArray(task.getBufferManager(), idCount)) {
      ids.transferStrings(writer, numbersByRank);
      sourceReference = NO_REFERENCE;
      cache.invalidatePrefixes(0);
      chunks
          .finishChunk(idCount, numbersByRank::scanEntries)
          .getStringsBuilder()
          .setSortedIds(writer.commitFile(location));
    }
  }

  @Override
  public void close() throws IOException {
    ids.close();
    chunks.close();
  }

  private void addUncachedTarget(EncodedRow row, int slot) {
    int length = row.getTargetLength();
    if (length + Long.BYTES > target.length) {
      target = new byte[2 * length + Long.BYTES];
    }
    row.decodeTarget(target);
    int reference = ~ids.stageString(target, 0, length);
    if (slot != TargetCache.NO_SLOT) {
      cache.putTarget(slot, row, reference);
      stagedSlots[stagedSlotCount++] = slot;
    }
    addPendingEdge(reference, row.weightBits);
    flushIfFull();
  }

  private void addPendingEdge(int targetReference, long weightBits) {
    if (sourceReference == NO_REFERENCE) {
      sourceReference = ~ids.stageString(source, 0, sourceLength);
    }
    pending.setRecord(pending.count++, sourceReference, targetReference, weightBits);
  }

  private void flushIfFull() {
    if (pending.count < RecordBatch.CAPACITY && ids.canStageEdge()) {
      return;
    }
    try {
      flushRecords();
      if (ids.isFull() || chunks.isFull(ids.getStringCount())) {
        finishChunk();
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void flushRecords() throws IOException {
    int[] numbers = ids.numberStagedStrings();
    sourceReference = resolveReference(sourceReference, numbers);
    for (int index = 0; index < pending.count; index++) {
      pending.keys[index] = resolveReference((int) pending.keys[index], numbers);
      pending.values[index] = resolveReference((int) pending.values[index], numbers);
    }
    for (; stagedSlotCount > 0; stagedSlotCount--) {
      int slot = stagedSlots[stagedSlotCount - 1];
      cache.values[slot] = resolveReference(cache.values[slot], numbers);
    }
    pending.flushRecords(edgeSink);
  }

  /** Has no branch, because cache hits are unpredictable. */
  private static int resolveReference(int reference, int[] stagedNumbers) {
    int stagedMask = reference >> 31;
    return (stagedNumbers[~reference & stagedMask] & stagedMask) | (reference & ~stagedMask);
  }
}
