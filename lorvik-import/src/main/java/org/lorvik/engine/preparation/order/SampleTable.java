package org.lorvik.engine.preparation.order;

import org.lorvik.engine.preparation.sort.RecordBatch;

/** The smallest distinct priorities among the neighbors of each vertex, in ascending order. */
final class SampleTable implements AutoCloseable {
  static final int SAMPLE_SIZE = 8;

  private final LongArray entries;
  private final long[] sample = new long[SAMPLE_SIZE];

  /** Keeps the compiler from removing the loads that prefetch the samples. */
  long prefetchedBits;

  SampleTable(int vertexCount) {
    entries = new LongArray(vertexCount * SAMPLE_SIZE, Priorities.NONE);
  }

  /** Inserts {@code priority} into the ascending sample that starts at index {@code start}. */
  static void insertPriority(long[] samples, int start, long priority) {
    // Comparisons of hashes are unpredictable, so these loops have no branches.
    long isDistinctMask = -1;
    for (int index = 0; index < SAMPLE_SIZE; index++) {
      isDistinctMask &= -(samples[start + index] ^ priority);
    }
    long inserted = priority | (~isDistinctMask >> (Long.SIZE - 1) & Priorities.NONE);
    long lowerBound = inserted;
    for (int index = 0; index < SAMPLE_SIZE; index++) {
      long entry = samples[start + index];
      samples[start + index] = Math.min(entry, lowerBound);
      lowerBound = Math.max(entry, inserted);
    }
  }

  /** Returns all samples, with {@link Priorities#NONE} in the unused entries. */
  LongArray getEntries() {
    return entries;
  }

  long getEntry(int vertex, int index) {
    return entries.getValue(vertex * SAMPLE_SIZE + index);
  }

  /** Adds records (rank, neighbor's rank). Vertex 0 has {@code firstRank}. */
  void addRecords(RecordBatch batch, long firstRank) {
    batch.addToColumn(batch.keys, -firstRank);
    prefetchSamples(batch);
    Priorities.convertRanks(batch.values, batch.count);
    for (int start = 0; start < batch.count; ) {
      int end = batch.findKeyEnd(start, batch.count);
      addPriorities((int) batch.keys[start], batch.values, start, end);
      start = end;
    }
  }

  @Override
  public void close() {
    entries.close();
  }

  private void addPriorities(int vertex, long[] priorities, int start, int end) {
    for (int index = 0; index < SAMPLE_SIZE; index++) {
      sample[index] = getEntry(vertex, index);
    }
    for (int index = start; index < end; index++) {
      insertPriority(sample, 0, priorities[index]);
    }
    for (int index = 0; index < SAMPLE_SIZE; index++) {
      entries.setValue(vertex * SAMPLE_SIZE + index, sample[index]);
    }
  }

  private void prefetchSamples(RecordBatch batch) {
    long bits = 0;
    for (int index = 0; index < batch.count; index++) {
      int vertex = (int) batch.keys[index];
      bits |= getEntry(vertex, 0) | getEntry(vertex, SAMPLE_SIZE - 1);
    }
    prefetchedBits = bits;
  }
}
