package org.lorvik.engine.preparation.order;

import java.io.IOException;
import java.util.Arrays;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;

/**
 * Passes on a superset of the sampled edges, as records (rank, neighbor's rank). A direct-mapped
 * cache of samples drops most other edges of a hub, or of a source whose edges are consecutive.
 */
final class SampleCombiner implements BatchSink {
  private static final int SAMPLE_SIZE = SampleTable.SAMPLE_SIZE;
  private static final int ENTRY_COUNT = 256;

  private final long[] ranks = new long[ENTRY_COUNT];
  private final long[] samples = new long[ENTRY_COUNT * SAMPLE_SIZE];
  private final RecordBatch reversedEdges = new RecordBatch();
  private final RecordBatch pending = new RecordBatch();
  private final BatchSink output;

  SampleCombiner(BatchSink output) {
    this.output = output;
    Arrays.fill(samples, Priorities.NONE);
  }

  /** Adds edges between priorities. The priority of a sink is complemented. */
  @Override
  public void addBatch(RecordBatch edges) throws IOException {
    reverseEdgesOfSinks(edges);
    addRecords(edges);
    addRecords(reversedEdges);
  }

  void flushEntries() throws IOException {
    for (int entry = 0; entry < ENTRY_COUNT; entry++) {
      flushEntry(entry);
    }
    pending.flushRecords(output);
  }

  private void reverseEdgesOfSinks(RecordBatch edges) {
    int count = 0;
    for (int index = 0; index < edges.count; index++) {
      long isSinkMask = edges.values[index] >> (Long.SIZE - 1);
      edges.values[index] ^= isSinkMask;
      reversedEdges.keys[count] = edges.values[index];
      reversedEdges.values[count] = edges.keys[index];
      count -= (int) isSinkMask;
    }
    reversedEdges.count = count;
  }

  private void addRecords(RecordBatch edges) throws IOException {
    for (int index = 0; index < edges.count; index++) {
      long rank = Priorities.getRank(edges.keys[index]);
      int entry = (int) rank & (ENTRY_COUNT - 1);
      if (ranks[entry] == rank) {
        SampleTable.insertPriority(samples, entry * SAMPLE_SIZE, edges.values[index]);
      } else {
        flushEntry(entry);
        ranks[entry] = rank;
        samples[entry * SAMPLE_SIZE] = edges.values[index];
      }
    }
  }

  private void flushEntry(int entry) throws IOException {
    if (pending.count > RecordBatch.CAPACITY - SAMPLE_SIZE) {
      pending.flushRecords(output);
    }
    for (int index = entry * SAMPLE_SIZE;
        index < (entry + 1) * SAMPLE_SIZE && samples[index] != Priorities.NONE;
        index++) {
      long neighbor = Priorities.getRank(samples[index]);
      pending.setRecord(pending.count++, ranks[entry], neighbor, RecordSink.UNIT_WEIGHT);
      samples[index] = Priorities.NONE;
    }
  }
}
