package org.lorvik.engine.preparation.layout;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.lorvik.engine.graph.BitPacking;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RunWriter;
import org.lorvik.engine.preparation.sort.SortContext;
import org.lorvik.engine.proto.SortedRun;

/**
 * Writes runs of records (vertex index, value) that are ordered only by the vertex's partition.
 * Each partition's records keep their order, which saves the sort here and in the reader.
 */
final class PartitionShuffle implements AutoCloseable {
  private static final int MIN_CAPACITY = 16;
  private static final int MAX_CAPACITY = 1 << 27;
  private static final int MAX_CHUNK_BITS = 6;

  /** A partition with this many records ends a batch, since ascending values encode smaller. */
  private static final int MIN_BATCH_LENGTH = 64;

  private final SortContext task;
  private final long[] firstIndexes;

  // The partition of the first vertex in each range of 2^rangeBits indexes.
  private final int[] partitionsByRange;
  private final int rangeBits;

  // Each partition has a linked list of chunks, and the position after its last record, or 0.
  private final int chunkBits;
  private final int[] firstChunks;
  private final int[] nextChunks;
  private final int[] endPositions;

  // A record has its value less valueBase in the high half, and the local vertex in the low half.
  private final NativeBuffer records;
  private final long weights;

  private final RecordBatch batch = new RecordBatch();
  private final List<SortedRun> runs = new ArrayList<>();
  private int chunkCount;
  private long valueBase;

  /** {@code maxRecordCount} only limits the size of the buffer. */
  PartitionShuffle(
      SortContext task,
      long[] firstIndexes,
      boolean isWeighted,
      long maxRecordCount,
      int memoryShare) {
    this.task = task;
    this.firstIndexes = firstIndexes;
    int partitionCount = firstIndexes.length - 1;
    long vertexCount = firstIndexes[partitionCount];
    rangeBits = BitPacking.countBits(vertexCount / (4L * partitionCount));
    partitionsByRange = new int[(int) Math.ceilDiv(vertexCount, 1L << rangeBits)];
    for (int range = 0, partition = 0; range < partitionsByRange.length; range++) {
      partition = findPartition((long) range << rangeBits, partition);
      partitionsByRange[range] = partition;
    }
    long recordBytes = isWeighted ? 2 * Long.BYTES : Long.BYTES;
    long usefulCount = maxRecordCount + maxRecordCount / 3;
    int capacity =
        Math.clamp(
            Math.min(usefulCount, task.getMemoryBytes(memoryShare) / recordBytes),
            MIN_CAPACITY,
            MAX_CAPACITY);
    chunkBits = Math.min(MAX_CHUNK_BITS, BitPacking.countBits(capacity / (8L * partitionCount)));
    firstChunks = new int[partitionCount];
    nextChunks = new int[capacity >>> chunkBits];
    endPositions = new int[partitionCount];
    records = task.getBufferManager().allocateBuffer(capacity * recordBytes);
    weights = isWeighted ? records.getAddress() + (long) capacity * Long.BYTES : 0;
  }

  /** Adds (value, {@code firstRow} + row) for each entry. {@code firstRow} never decreases. */
  void addTransposed(EntryList entries, long firstRow) throws IOException {
    if (firstRow - valueBase > Integer.MAX_VALUE) {
      spillRecords();
      valueBase = firstRow;
    }
    for (int index = scatterRecords(entries, 0, firstRow - valueBase);
        index < entries.getCount();
        index = scatterRecords(entries, index, firstRow - valueBase)) {
      spillRecords();
    }
  }

  /** Writes the buffered records and returns every run. */
  List<SortedRun> finishRuns() throws IOException {
    spillRecords();
    return runs;
  }

  @Override
  public void close() {
    records.close();
  }

  /** Adds the entries from {@code start} until the buffer is full, and returns the next index. */
  private int scatterRecords(EntryList entries, int start, long rowOffset) {
    long address = records.getAddress();
    int chunkMask = (1 << chunkBits) - 1;
    int count = entries.getCount();
    EntryList.Columns columns = entries.getColumns();
    for (int index = start; index < count; index++) {
      long target = columns.getValue(index);
      int partition = partitionsByRange[(int) (target >>> rangeBits)];
      // Most ranges contain at most one bound, which this passes without a branch.
      partition += (int) ((firstIndexes[partition + 1] - 1 - target) >>> 63);
      partition = findPartition(target, partition);
      int position = endPositions[partition];
      if ((position & chunkMask) == 0) {
        if (chunkCount == nextChunks.length) {
          return index;
        }
        position = addChunk(partition, position);
      }
      endPositions[partition] = position + 1;
      long value = rowOffset + columns.getRow(index);
      NativeMemory.setLong(address, position, value << 32 | (target - firstIndexes[partition]));
      if (weights != 0) {
        NativeMemory.setLong(weights, position, columns.getWeight(index));
      }
    }
    return count;
  }

  private int findPartition(long vertexIndex, int minPartition) {
    int partition = minPartition;
    while (vertexIndex >= firstIndexes[partition + 1]) {
      partition++;
    }
    return partition;
  }

  /** Returns the new chunk's first position. */
  private int addChunk(int partition, int endPosition) {
    if (endPosition == 0) {
      firstChunks[partition] = chunkCount;
    } else {
      nextChunks[(endPosition - 1) >>> chunkBits] = chunkCount;
    }
    return chunkCount++ << chunkBits;
  }

  private void spillRecords() throws IOException {
    if (chunkCount > 0) {
      task.checkCancellation();
      runs.add(RunWriter.writeRun(task, records.getSize(), this::scanRecords));
      Arrays.fill(endPositions, 0);
      chunkCount = 0;
    }
  }

  private void scanRecords(BatchSink sink) throws IOException {
    for (int partition = 0; partition < endPositions.length; partition++) {
      int end = 0;
      for (int chunk = firstChunks[partition];
          end < endPositions[partition];
          chunk = nextChunks[chunk]) {
        if (batch.count + (1 << chunkBits) > RecordBatch.CAPACITY) {
          batch.flushRecords(sink);
        }
        end = Math.min(endPositions[partition], (chunk + 1) << chunkBits);
        copyToBatch(chunk << chunkBits, end, firstIndexes[partition]);
      }
      if (batch.count >= MIN_BATCH_LENGTH) {
        batch.flushRecords(sink);
      }
    }
    batch.flushRecords(sink);
  }

  private void copyToBatch(int start, int end, long firstIndex) {
    long address = records.getAddress();
    int offset = batch.count - start;
    for (int position = start; position < end; position++) {
      long record = NativeMemory.getLong(address, position);
      batch.setRecord(
          offset + position,
          firstIndex + (int) record,
          valueBase + (record >>> 32),
          weights == 0 ? RecordSink.UNIT_WEIGHT : NativeMemory.getLong(weights, position));
    }
    batch.count += end - start;
  }
}
