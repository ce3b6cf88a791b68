package org.lorvik.engine.preparation.order;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.proto.RunKind;
import org.lorvik.engine.proto.SortedRun;

/**
 * The steps that select each vertex's <i>sample</i>: its distinct out-neighbors with the smallest
 * priorities. A <i>sink</i>, which has no out-edges, samples its in-neighbors.
 */
final class NeighborSampling {
  static final int SAMPLE_SIZE = 8;

  /** Drops most neighbors outside a sample before the shuffle, for consecutive edges and hubs. */
  private static final class Combiner implements BatchSink, AutoCloseable {
    private static final int ENTRY_COUNT = 256;

    private final long[] ranks = new long[ENTRY_COUNT];
    private final LongArray samples = new LongArray(ENTRY_COUNT * SAMPLE_SIZE, Priorities.NONE);
    private final RecordSorter output;

    Combiner(RecordSorter output) {
      this.output = output;
    }

    /** Adds edges between priorities. The priority of a sink is complemented. */
    @Override
    public void addBatch(RecordBatch edges) throws IOException {
      for (int index = 0; index < edges.count; index++) {
        long target = edges.values[index];
        addNeighbor(edges.keys[index], target ^ (target >> (Long.SIZE - 1)));
        if (target < 0) {
          addNeighbor(~target, edges.keys[index]);
        }
      }
    }

    void flushEntries() throws IOException {
      for (int entry = 0; entry < ENTRY_COUNT; entry++) {
        flushEntry(entry);
      }
    }

    @Override
    public void close() {
      samples.close();
    }

    private void addNeighbor(long vertex, long neighbor) throws IOException {
      long rank = Priorities.getRank(vertex);
      int entry = (int) rank & (ENTRY_COUNT - 1);
      if (ranks[entry] != rank) {
        flushEntry(entry);
        ranks[entry] = rank;
      }
      insertNeighbor(samples, entry, neighbor);
    }

    private void flushEntry(int entry) throws IOException {
      for (int index = entry * SAMPLE_SIZE;
          index < (entry + 1) * SAMPLE_SIZE && samples.getValue(index) != Priorities.NONE;
          index++) {
        output.addRecord(
            ranks[entry], Priorities.getRank(samples.getValue(index)), RecordSink.UNIT_WEIGHT);
        samples.setValue(index, Priorities.NONE);
      }
    }
  }

  private NeighborSampling() {}

  /** Writes a chunk's requests, and the out-degrees of its sources within the chunk. */
  static void countDegrees(ClusteringTask task, ImportTask input, int chunk) throws IOException {
    int idCount = input.getIdCount(chunk);
    try (LongArray degrees = new LongArray(idCount, 0)) {
      try (LongArray positions = LongArray.createSequence(0, idCount)) {
        input.scanEdges(chunk, positions.getBuffer(), batch -> countKeys(batch, degrees));
      }
      try (LongArray ranks = new LongArray(input.readRanks(chunk))) {
        task.writeRun(RunKind.OUT_DEGREES, sink -> scanDegrees(ranks, degrees, sink));
        task.writeRun(
            RunKind.CHUNK_REQUESTS,
            sink ->
                ranks.scanRecords(
                    0,
                    batch -> {
                      batch.swapKeysAndValues();
                      Arrays.fill(batch.values, chunk);
                      sink.addBatch(batch);
                    }));
      }
    }
  }

  /** Adds up the chunks' out-degrees, and responds to the chunks with 1 for each sink. */
  static void findSinks(ClusteringTask task) throws IOException {
    long firstRank = task.getFirstRank();
    try (LongArray degrees = new LongArray(task.getRankCount(), 0)) {
      task.readRecords(
          RunKind.OUT_DEGREES,
          batch -> {
            for (int index = 0; index < batch.count; index++) {
              int vertex = (int) (batch.keys[index] - firstRank);
              degrees.setValue(vertex, degrees.getValue(vertex) + batch.values[index]);
            }
          });
      task.writeArray(RunKind.OUT_DEGREES, degrees);
      for (int vertex = 0; vertex < degrees.getLength(); vertex++) {
        degrees.setValue(vertex, degrees.getValue(vertex) == 0 ? 1 : 0);
      }
      RankLookup.writeResponses(task, RunKind.CHUNK_REQUESTS, firstRank, degrees);
    }
  }

  /** Shuffles a superset of the sampled edges of a chunk, as records (vertex, neighbor). */
  static void sampleNeighbors(ClusteringTask task, ImportTask input, int chunk) throws IOException {
    try (LongArray priorities = new LongArray(input.getIdCount(chunk), 0)) {
      int[] position = {0};
      List<SortedRun> requests =
          ClusteringTask.listRuns(task.getState().getRunSetsList(), RunKind.CHUNK_REQUESTS);
      // Every chunk has ids, and therefore one run of requests.
      try (var reader = new ShuffleReader(task.getContext(), List.of(requests.get(chunk)))) {
        reader.readBatches(
            0,
            batch -> {
              Priorities.convertRanks(batch.keys, batch.count);
              priorities.setValues(position[0], batch.keys, batch.count);
              position[0] += batch.count;
            });
      }
      position[0] = 0;
      task.readRecords(
          RunKind.RESPONSES,
          chunk,
          1,
          batch -> {
            int first = position[0];
            for (int index = 0; index < batch.count; index++) {
              priorities.setValue(
                  first + index, priorities.getValue(first + index) ^ -batch.values[index]);
            }
            position[0] += batch.count;
          });
      task.shuffleRecords(
          RunKind.SHUFFLE,
          sorter -> {
            try (Combiner combiner = new Combiner(sorter)) {
              input.scanEdges(chunk, priorities.getBuffer(), combiner);
              combiner.flushEntries();
            }
          });
    }
  }

  /** Builds the samples, requests their ranks, and runs the first round, which needs no labels. */
  static void collectNeighbors(ClusteringTask task) throws IOException {
    long firstRank = task.getFirstRank();
    try (LongArray samples = new LongArray(task.getRankCount() * SAMPLE_SIZE, Priorities.NONE)) {
      task.readRecords(
          RunKind.SHUFFLE,
          batch -> {
            Priorities.convertRanks(batch.values, batch.count);
            for (int index = 0; index < batch.count; index++) {
              insertNeighbor(samples, (int) (batch.keys[index] - firstRank), batch.values[index]);
            }
          });
      try (LongArray labels = new LongArray(task.getRankCount(), 0)) {
        for (int vertex = 0; vertex < labels.getLength(); vertex++) {
          long own = Priorities.getPriority(firstRank + vertex);
          labels.setValue(
              vertex, Priorities.getRank(Math.min(own, samples.getValue(vertex * SAMPLE_SIZE))));
        }
        task.writeArray(RunKind.LABELS, labels);
      }
      RankLookup.writeRequests(task, RunKind.NEIGHBOR_REQUESTS, samples);
      task.writeArray(RunKind.NEIGHBOR_SLOTS, firstRank * SAMPLE_SIZE, samples);
    }
  }

  /** Keeps the smallest distinct priorities of {@code vertex} in ascending order. */
  private static void insertNeighbor(LongArray samples, int vertex, long priority) {
    for (int index = 0; index < SAMPLE_SIZE; index++) {
      // Comparisons of hashes are unpredictable, so this loop selects with masks.
      long current = samples.getValue(vertex * SAMPLE_SIZE + index);
      long difference = priority - current;
      long decrease = difference & (difference >> (Long.SIZE - 1));
      long noneIfDuplicate = (~(difference | -difference) >> (Long.SIZE - 1)) >>> 1;
      samples.setValue(vertex * SAMPLE_SIZE + index, current + decrease);
      priority = (priority - decrease) | noneIfDuplicate;
    }
  }

  private static void countKeys(RecordBatch batch, LongArray counts) {
    for (int index = 0; index < batch.count; index++) {
      int key = (int) batch.keys[index];
      counts.setValue(key, counts.getValue(key) + 1);
    }
  }

  private static void scanDegrees(LongArray ranks, LongArray degrees, BatchSink sink)
      throws IOException {
    RecordBatch batch = new RecordBatch();
    for (int position = 0; position < ranks.getLength(); position++) {
      if (degrees.getValue(position) > 0) {
        batch.addRecord(
            ranks.getValue(position), degrees.getValue(position), RecordSink.UNIT_WEIGHT, sink);
      }
    }
    batch.flushRecords(sink);
  }
}
