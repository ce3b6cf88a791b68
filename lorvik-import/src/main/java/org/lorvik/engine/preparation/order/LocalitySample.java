package org.lorvik.engine.preparation.order;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.RecordSource;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.preparation.sort.SortContext;
import org.lorvik.engine.proto.SortedRun;
import org.lorvik.formats.generator.SplitMix;

/**
 * Predicts whether clustering improves locality, from all out-edges of a sample of the sources. A
 * hash selects the sources, so the prediction depends only on the edges.
 *
 * <p>The sampling rate falls with the edge count. A task knows only a smaller count, so it keeps a
 * superset.
 */
public final class LocalitySample implements AutoCloseable {
  /** Bounds the sampling rate while a task has seen few edges. */
  private static final long MIN_EDGE_COUNT = 1 << 20;

  /** The expected number of edges whose source and target are both sampled. */
  private static final double EXPECTED_PAIR_COUNT = 512;

  private static final int MIN_PAIR_COUNT = 32;
  private static final int NEIGHBOR_COUNT = 16;

  // These limit the influence of a hub that happens to be sampled.
  private static final int MAX_PAIRS_PER_VERTEX = 8;
  private static final int MAX_SOURCE_WEIGHT = 64;

  /** An edge is local if at most one in this many sources has an id between its endpoints. */
  private static final int LOCAL_DISTANCE_DIVISOR = 64;

  /** The fraction of local edges needs only one in this many sampled sources. */
  private static final int LOCALITY_SAMPLE_DIVISOR = 8;

  private static final double MAX_LOCAL_FRACTION = 0.5;
  private static final double MIN_EXCESS_FRACTION = 0.2;

  /** A sampled vertex and its first out-neighbors in a random order, all as hashes. */
  private record Vertex(long hash, TreeSet<Long> neighbors) {
    /** Returns its label after one round of label propagation. */
    long getLabel() {
      return Math.min(hash, neighbors.first());
    }

    boolean sharesNeighbor(Vertex other) {
      return neighbors.stream()
          .anyMatch(
              third -> third != hash && third != other.hash && other.neighbors.contains(third));
    }
  }

  /** An edge between two sampled vertices. */
  private record Pair(Vertex source, Vertex target) {}

  private final RecordSorter edges;

  public LocalitySample(SortContext task) {
    edges = RecordSorter.createForShuffle(task, 1);
  }

  /** Samples records (source, target), unchanged. The graph has at least {@code minEdgeCount}. */
  public void addEdges(RecordBatch batch, long minEdgeCount) throws IOException {
    long hashLimit = getHashLimit(minEdgeCount);
    for (int index = findSample(batch, 0, hashLimit);
        index < batch.count;
        index = findSample(batch, index + 1, hashLimit)) {
      edges.addRecord(hashVertex(batch.keys[index]), batch.values[index], batch.keys[index]);
    }
  }

  /** Returns runs of records (hash of the source, target, source). */
  public List<SortedRun> finishRuns() throws IOException {
    return edges.finishRuns();
  }

  /** Returns whether the id order lacks locality although adjacent vertices share neighbors. */
  public static boolean shouldCluster(
      SortContext planner, List<SortedRun> runs, long edgeCount, boolean dropsDuplicates)
      throws IOException {
    long hashLimit = getHashLimit(edgeCount);
    long[] firstHashes = {0, hashLimit / LOCALITY_SAMPLE_DIVISOR, hashLimit};
    try (RecordSorter sample = new RecordSorter(planner, 8)) {
      RecordSource keptEdges = dropsDuplicates ? sample.omitDuplicates() : sample;
      try (ShuffleReader reader = new ShuffleReader(planner, runs, firstHashes, 0, 1)) {
        reader.readBatches(0, sample);
      }
      if (measureLocalFraction(keptEdges) > MAX_LOCAL_FRACTION) {
        return false;
      }
      try (ShuffleReader reader = new ShuffleReader(planner, runs, firstHashes, 1, 2)) {
        reader.readBatches(1, sample);
      }
      return hasClusters(listPairs(keptEdges));
    }
  }

  @Override
  public void close() {
    edges.close();
  }

  /**
   * Returns the fraction of the edges whose endpoints are close in id order, or 0 without edges.
   */
  private static double measureLocalFraction(RecordSource sample) throws IOException {
    long[] ids = listSources(sample);
    Arrays.sort(ids);
    double[] degrees = new double[ids.length];
    double[] localCounts = new double[ids.length];
    sample.scanRecords(
        (_, target, source) -> {
          int position = Arrays.binarySearch(ids, source);
          int radius = ids.length / LOCAL_DISTANCE_DIVISOR + 1;
          degrees[position]++;
          if ((position < radius || ids[position - radius] < target)
              && (position + radius >= ids.length || target < ids[position + radius])) {
            localCounts[position]++;
          }
        });
    double localWeight = 0;
    double totalWeight = 0;
    for (int position = 0; position < ids.length; position++) {
      double weight = Math.min(degrees[position], MAX_SOURCE_WEIGHT);
      localWeight += weight * localCounts[position] / degrees[position];
      totalWeight += weight;
    }
    return localWeight / Math.max(1, totalWeight);
  }

  /**
   * Returns whether many edges are in triangles, as within a host, or get equal labels without
   * triangles, as in a road network.
   */
  private static boolean hasClusters(List<Pair> pairs) {
    return pairs.size() >= MIN_PAIR_COUNT
        && (measureExcess(pairs, Vertex::sharesNeighbor) >= MIN_EXCESS_FRACTION
            || measureExcess(pairs, (source, target) -> source.getLabel() == target.getLabel())
                >= MIN_EXCESS_FRACTION);
  }

  /** Returns the fraction of matching pairs, minus that of unrelated vertices, which hubs cause. */
  private static double measureExcess(List<Pair> pairs, BiPredicate<Vertex, Vertex> matches) {
    double excessCount = 0;
    for (int index = 0; index < pairs.size(); index++) {
      Pair pair = pairs.get(index);
      Vertex unrelated = pairs.get((index + pairs.size() / 2) % pairs.size()).target();
      excessCount += matches.test(pair.source(), pair.target()) ? 1 : 0;
      excessCount -= matches.test(pair.source(), unrelated) ? 1 : 0;
    }
    return excessCount / pairs.size();
  }

  private static List<Pair> listPairs(RecordSource sample) throws IOException {
    long[] hashes = Arrays.stream(listSources(sample)).map(LocalitySample::hashVertex).toArray();
    byte[] pairCounts = new byte[hashes.length];
    Map<Long, Vertex> verticesByHash = new HashMap<>();
    Function<Long, Vertex> creator = hash -> new Vertex(SplitMix.mixBits(hash), new TreeSet<>());
    List<Pair> pairs = new ArrayList<>();
    sample.scanRecords(
        (sourceHash, targetId, _) -> {
          long targetHash = hashVertex(targetId);
          int target = Arrays.binarySearch(hashes, targetHash);
          if (target >= 0 && targetHash != sourceHash) {
            int source = Arrays.binarySearch(hashes, sourceHash);
            if (Math.max(pairCounts[source], pairCounts[target]) < MAX_PAIRS_PER_VERTEX) {
              pairCounts[source]++;
              pairCounts[target]++;
              pairs.add(
                  new Pair(
                      verticesByHash.computeIfAbsent(sourceHash, creator),
                      verticesByHash.computeIfAbsent(targetHash, creator)));
            }
          }
        });
    sample.scanRecords(
        (sourceHash, targetId, _) -> {
          Vertex source = verticesByHash.get(sourceHash);
          if (source != null) {
            source.neighbors().add(SplitMix.mixBits(hashVertex(targetId)));
            if (source.neighbors().size() > NEIGHBOR_COUNT) {
              source.neighbors().removeLast();
            }
          }
        });
    return pairs;
  }

  /** Returns the distinct sources, ascending by hash. */
  private static long[] listSources(RecordSource sample) throws IOException {
    LongStream.Builder sources = LongStream.builder();
    long[] previousHash = {-1};
    sample.scanRecords(
        (hash, _, source) -> {
          if (hash != previousHash[0]) {
            previousHash[0] = hash;
            sources.add(source);
          }
        });
    return sources.build().toArray();
  }

  private static int findSample(RecordBatch batch, int start, long hashLimit) {
    int index = start;
    while (index < batch.count
        && Long.compareUnsigned(hashVertex(batch.keys[index]), hashLimit) >= 0) {
      index++;
    }
    return index;
  }

  /** A bijection. Its offset makes it independent of the other samples. */
  private static long hashVertex(long id) {
    return SplitMix.mixBits(id + 0x9e3779b97f4a7c15L);
  }

  private static long getHashLimit(long edgeCount) {
    double rate = Math.sqrt(EXPECTED_PAIR_COUNT / (double) Math.max(edgeCount, MIN_EDGE_COUNT));
    return (long) (rate * 0x1p64);
  }
}
