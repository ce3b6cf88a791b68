package org.lorvik.engine.preparation.order;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.RecordSource;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.proto.RunKind;
import org.lorvik.engine.proto.SortedRun;

/**
 * The steps that select each vertex's <i>sample</i>: its distinct out-neighbors with the smallest
 * priorities. A <i>sink</i>, which has no out-edges, samples its in-neighbors.
 */
final class NeighborSampling {
  private static final int SAMPLE_SIZE = SampleTable.SAMPLE_SIZE;

  private NeighborSampling() {}

  /**
   * Writes a chunk's requests, and the out-degrees of its sources within the chunk. If edges are
   * dropped, it shuffles the edges instead, since other chunks may have duplicates.
   */
  static void countDegrees(ClusteringTask task, ImportTask input, int chunk) throws IOException {
    try (LongArray ranks = new LongArray(input.readRanks(chunk))) {
      if (input.dropsSelfLoops() || input.dropsDuplicates()) {
        task.shuffleRecords(
            RunKind.SHUFFLE, sorter -> input.scanEdges(chunk, ranks.getBuffer(), sorter));
      } else {
        task.writeRun(
            RunKind.OUT_DEGREES,
            sink ->
                input.scanDegrees(
                    chunk,
                    batch -> {
                      ranks.gatherValues(batch.keys, batch.count);
                      sink.addBatch(batch);
                    }));
      }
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

  /** Adds up the chunks' out-degrees, and responds to the chunks with 1 for each sink. */
  static void findSinks(ClusteringTask task, boolean dropsDuplicates) throws IOException {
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
      countShuffledEdges(task, dropsDuplicates, degrees);
      task.getResult()
          .addDegreeSums(
              IntStream.range(0, degrees.getLength()).mapToLong(degrees::getValue).sum());
      task.writeArray(RunKind.OUT_DEGREES, degrees);
      for (int vertex = 0; vertex < degrees.getLength(); vertex++) {
        degrees.setValue(vertex, degrees.getValue(vertex) == 0 ? 1 : 0);
      }
      RankLookup.writeResponses(task, RunKind.CHUNK_REQUESTS, firstRank, degrees);
    }
  }

  private static void countShuffledEdges(
      ClusteringTask task, boolean dropsDuplicates, LongArray degrees) throws IOException {
    long firstRank = task.getFirstRank();
    try (RecordSorter sorter = new RecordSorter(task.getContext(), 8)) {
      RecordSource edges = sink -> task.readRecords(RunKind.SHUFFLE, sink);
      if (dropsDuplicates) {
        edges.scanBatches(sorter);
        edges = sorter.omitDuplicates();
      }
      edges.scanRecords(
          (source, _, _) -> {
            int vertex = (int) (source - firstRank);
            degrees.setValue(vertex, degrees.getValue(vertex) + 1);
          });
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
            SampleCombiner combiner = new SampleCombiner(sorter);
            input.scanEdges(chunk, priorities.getBuffer(), combiner);
            combiner.flushEntries();
          });
    }
  }

  /** Builds the samples, requests their ranks, and runs the first round, which needs no labels. */
  static void collectNeighbors(ClusteringTask task) throws IOException {
    long firstRank = task.getFirstRank();
    try (SampleTable samples = new SampleTable(task.getRankCount())) {
      task.readRecords(RunKind.SHUFFLE, batch -> samples.addRecords(batch, firstRank));
      try (LongArray labels = chooseFirstLabels(samples, firstRank, task.getRankCount())) {
        task.writeArray(RunKind.LABELS, labels);
      }
      RankLookup.writeRequests(task, RunKind.NEIGHBOR_REQUESTS, samples.getEntries());
      task.writeArray(RunKind.NEIGHBOR_SLOTS, firstRank * SAMPLE_SIZE, samples.getEntries());
    }
  }

  /** All initial labels differ, so each vertex takes the one with the smallest priority. */
  private static LongArray chooseFirstLabels(SampleTable samples, long firstRank, int count) {
    LongArray labels = new LongArray(count);
    for (int vertex = 0; vertex < count; vertex++) {
      long priority = Priorities.getPriority(firstRank + vertex);
      labels.setValue(vertex, Priorities.getRank(Math.min(priority, samples.getEntry(vertex, 0))));
    }
    return labels;
  }
}
