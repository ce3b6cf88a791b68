package org.lorvik.engine.preparation.read;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.lorvik.engine.preparation.order.LocalitySample;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordBuffer;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.preparation.task.EarlierRules;
import org.lorvik.engine.preparation.task.EdgeFilter;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.preparation.task.StoredHash;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.SortedRun;
import org.lorvik.engine.proto.VertexOrder;

/**
 * Chooses partition bounds from samples of the edges and of the vertices. Hashes select both
 * samples, so the bounds depend neither on the order of the input nor on its division into tasks.
 *
 * <p>An edge is sampled if its hash is below a limit that falls with the edge count. A task knows
 * only a smaller count, so it keeps a superset. The vertex sample is the ids of the smallest
 * hashes.
 */
public final class PartitionSampler implements AutoCloseable {
  public static final int MAX_PARTITION_COUNT = 1 << 20;

  private static final double PARTITIONS_PER_ROOT_EDGE = 0.16384;
  // Smaller partitions cost more per edge, so there are only enough of them to spread the work.
  private static final double SMALL_PARTITION_EDGE_COUNT = 1 << 18;
  private static final int MAX_SMALL_PARTITION_COUNT = 512;
  private static final int EDGE_SAMPLES_PER_PARTITION = 128;
  private static final int MIN_EDGE_SAMPLE_COUNT = 4096;
  private static final int MAX_EDGE_SAMPLE_FLOOR = 1 << 22;
  private static final int VERTEX_SAMPLE_COUNT = 1 << 14;
  private static final int EXPECTED_TASKS_PER_VERTEX = 32;
  private static final double EDGE_HASH_RANGE = 0x1p62;
  private static final long EDGE_TAG = 0;
  private static final long VERTEX_TAG = 1;

  private final PreparationTask task;
  private final int requestedCount;
  private final RecordSorter edgeSample;
  private final RecordBuffer vertexSample;
  private final LocalitySample localitySample;
  private final EdgeFilter filter;

  /** Replaces the edge count if duplicates are dropped, so that they do not change the bounds. */
  private final DistinctEdgeCounter distinctEdges = new DistinctEdgeCounter(EDGE_HASH_RANGE);

  private final BatchSink keptEdgeSink;
  private final long[] hashes = new long[RecordBatch.CAPACITY];

  /** A direct-mapped cache of sampled vertices. A slot's first value belongs in another slot. */
  private final long[] recentHashes = LongStream.rangeClosed(1, VERTEX_SAMPLE_COUNT).toArray();

  private long inputEdgeCount;

  /** Excludes dropped self-loops. */
  private long edgeCount;

  private long maxVertexHash = Long.MAX_VALUE;

  public PartitionSampler(PreparationTask task) {
    this.task = task;
    requestedCount = task.getInput().getPartitionCount();
    filter = new EdgeFilter(PreparationTask.getOptions(task.getContext()));
    keptEdgeSink = filter.omitSelfLoops(this::sampleEdges);
    edgeSample = new RecordSorter(task, 1);
    localitySample = new LocalitySample(task);
    vertexSample = new RecordBuffer(task.getBufferManager(), false, Long.MAX_VALUE);
  }

  /** Samples records (source, target), which it leaves unchanged. */
  void addEdges(RecordBatch edges) throws IOException {
    task.checkCancellation();
    inputEdgeCount += edges.count;
    keptEdgeSink.addBatch(edges);
  }

  private void sampleEdges(RecordBatch edges) throws IOException {
    edgeCount += edges.count;
    long minEdgeCount = filter.dropsDuplicates ? distinctEdges.estimateCount() : edgeCount;
    if (task.getInput().getVertexOrder() == VertexOrder.VERTEX_ORDER_AUTO) {
      localitySample.addEdges(edges, minEdgeCount);
    }
    long generatedEdgeCount = task.getContext().spec().getGenerate().getEdgeCount();
    long hashLimit = getEdgeHashLimit(Math.max(minEdgeCount, generatedEdgeCount));
    hashEdges(edges);
    for (int index = findHash(0, edges.count, hashLimit - 1);
        index < edges.count;
        index = findHash(index + 1, edges.count, hashLimit - 1)) {
      if (filter.dropsDuplicates) {
        distinctEdges.addHash(hashes[index]);
      }
      edgeSample.addRecord(hashes[index], edges.keys[index], RecordSink.UNIT_WEIGHT);
    }
  }

  void addVertices(long[] ids, int count) {
    hashIds(ids, count);
    for (int index = findHash(0, count, maxVertexHash >> 2);
        index < count;
        index = findHash(index + 1, count, maxVertexHash >> 2)) {
      addVertex(ids[index]);
    }
  }

  /**
   * Like {@link #finishSamples}, after it adds the task's share of the ids from 0 up to {@code
   * vertexCount}.
   */
  public void finishDenseSamples(long vertexCount, PreparationResult.Builder result)
      throws IOException {
    long share = Math.ceilDiv(vertexCount, task.getTaskCount());
    long firstId = share * task.getTaskIndex();
    LongStream.range(firstId, Math.min(vertexCount, firstId + share)).forEach(this::addVertex);
    finishSamples(result);
  }

  void addVertex(long id) {
    long hash = StoredHash.mixBits(id);
    int slot = (int) hash & (recentHashes.length - 1);
    if (hash <= maxVertexHash && recentHashes[slot] != hash) {
      recentHashes[slot] = hash;
      vertexSample.addRecord(hash, id, RecordSink.UNIT_WEIGHT);
      if (vertexSample.getCount() == 2 * VERTEX_SAMPLE_COUNT) {
        compactVertexSample();
      }
    }
  }

  /** Writes the task's samples and edge count to {@code result}. */
  void finishSamples(PreparationResult.Builder result) throws IOException {
    result.addEdgeCounts(inputEdgeCount).addSelfLoopCounts(inputEdgeCount - edgeCount);
    result.addAllEdgeSampleRuns(edgeSample.finishRuns());
    result.addAllLocalitySampleRuns(localitySample.finishRuns());
    compactVertexSample();
    try (RecordSorter sorter = new RecordSorter(task, 1)) {
      vertexSample.scanRecords(sorter);
      result.addAllVertexSampleRuns(sorter.finishRuns());
    }
  }

  /** Returns the partitions' lower bounds, balanced on out-edges plus vertices. */
  List<Long> chooseBounds(PreparationResult results) throws IOException {
    long totalEdgeCount = estimateEdgeCount(results);
    int partitionCount =
        requestedCount != 0
            ? requestedCount
            : Math.clamp(Math.round(getDefaultCount(totalEdgeCount)), 1, MAX_PARTITION_COUNT);
    List<Long> bounds = new ArrayList<>(List.of(Long.MIN_VALUE));
    try (RecordSorter samples = new RecordSorter(task, 12)) {
      long hashLimit = getEdgeHashLimit(totalEdgeCount);
      RecordSink sink = (_, source, weight) -> samples.addRecord(source, EDGE_TAG, weight);
      // The runs are read one after another, so only a sorter makes duplicates adjacent.
      readEdgeSamples(results, hashLimit, filter.dropsDuplicates ? edgeSample : sink);
      long[] previousHash = {-1};
      edgeSample.scanRecords(
          (hash, source, weight) -> {
            if (hash != previousHash[0]) {
              sink.addRecord(hash, source, weight);
            }
            previousHash[0] = hash;
          });
      readVertexSamples(results.getVertexSampleRunsList());
      vertexSample.scanRecords((_, id, weight) -> samples.addRecord(id, VERTEX_TAG, weight));
      double edgeCost = EDGE_HASH_RANGE / (double) hashLimit;
      double vertexCost = 0x1p64 / ((double) maxVertexHash + 0x1p63);
      double[] totalCost = {0};
      samples.scanRecords((_, tag, _) -> totalCost[0] += tag == EDGE_TAG ? edgeCost : vertexCost);
      double[] costBefore = {0};
      samples.scanRecords(
          (id, tag, _) -> {
            while (bounds.size() < partitionCount
                && costBefore[0] >= totalCost[0] / partitionCount * bounds.size()) {
              bounds.add(id);
            }
            costBefore[0] += tag == EDGE_TAG ? edgeCost : vertexCost;
          });
    }
    bounds.addAll(Collections.nCopies(partitionCount - bounds.size(), Long.MAX_VALUE));
    return bounds;
  }

  @Override
  public void close() {
    edgeSample.close();
    localitySample.close();
    vertexSample.close();
  }

  /** Returns the number of kept edges, as an estimate if duplicates are dropped. */
  public long estimateEdgeCount(PreparationResult results) throws IOException {
    long maxCount =
        results.getEdgeCountsList().stream().mapToLong(Long::longValue).sum()
            - results.getSelfLoopCountsList().stream().mapToLong(Long::longValue).sum();
    if (!filter.dropsDuplicates) {
      return maxCount;
    }
    long hashLimit = 0;
    for (long count = maxCount;
        !distinctEdges.isFull() && hashLimit < (long) EDGE_HASH_RANGE;
        count /= 8) {
      hashLimit = getEdgeHashLimit(count);
      readEdgeSamples(results, hashLimit, (hash, _, _) -> distinctEdges.addHash(hash));
    }
    return distinctEdges.estimateCount();
  }

  /** Passes the records (hash, source) below {@code hashLimit} to {@code sink}. */
  private void readEdgeSamples(PreparationResult results, long hashLimit, RecordSink sink)
      throws IOException {
    try (ShuffleReader reader =
        new ShuffleReader(task, results.getEdgeSampleRunsList(), new long[] {0, hashLimit}, 0, 1)) {
      reader.readRecords(0, sink);
    }
  }

  /** Reads the tasks' smallest hashes first, and the others only if those are too few. */
  private void readVertexSamples(List<SortedRun> runs) throws IOException {
    double meanRange =
        runs.stream().mapToDouble(run -> (double) run.getMaxKey() + 0x1p63).average().orElseThrow();
    double fraction = Math.min(1, (double) EXPECTED_TASKS_PER_VERTEX / runs.size());
    long[] firstHashes = {Long.MIN_VALUE, (long) (meanRange * fraction - 0x1p63)};
    for (int range = 0;
        range < firstHashes.length && vertexSample.getCount() < VERTEX_SAMPLE_COUNT;
        range++) {
      try (ShuffleReader reader = new ShuffleReader(task, runs, firstHashes, range, range + 1)) {
        reader.readRecords(range, (_, id, _) -> addVertex(id));
      }
      compactVertexSample();
    }
  }

  // The compiler vectorizes these two loops.
  private void hashIds(long[] ids, int count) {
    for (int index = 0; index < count; index++) {
      hashes[index] = StoredHash.mixBits(ids[index]) >> 2;
    }
  }

  private void hashEdges(RecordBatch edges) {
    long[] sources = edges.keys;
    long[] targets = edges.values;
    for (int index = 0; index < edges.count; index++) {
      hashes[index] =
          StoredHash.mixBits(StoredHash.mixBits(~sources[index]) + targets[index]) >>> 2;
    }
  }

  /** Both the hashes and {@code maxHash} have 62 bits, so their differences do not overflow. */
  private int findHash(int start, int end, long maxHash) {
    long[] values = hashes;
    long limit = maxHash + 1;
    int index = start;
    // One branch tests four hashes.
    while (index + 4 <= end
        && ((values[index] - limit)
                | (values[index + 1] - limit)
                | (values[index + 2] - limit)
                | (values[index + 3] - limit))
            >= 0) {
      index += 4;
    }
    while (index < end && values[index] > maxHash) {
      index++;
    }
    return index;
  }

  private double getDefaultCount(long edgeCount) {
    double maxCount = PARTITIONS_PER_ROOT_EDGE * Math.sqrt((double) edgeCount);
    return EarlierRules.usesVersion3Rules(task.getContext())
        ? maxCount
        : Math.min(
            maxCount,
            Math.max(MAX_SMALL_PARTITION_COUNT, (double) edgeCount / SMALL_PARTITION_EDGE_COUNT));
  }

  private long getEdgeHashLimit(long count) {
    long minSampleCount =
        Math.clamp(
            (long) requestedCount * EDGE_SAMPLES_PER_PARTITION,
            MIN_EDGE_SAMPLE_COUNT,
            MAX_EDGE_SAMPLE_FLOOR);
    // Both terms fall monotonically with count, also after rounding.
    double rate =
        Math.max(
            (double) minSampleCount / (double) count,
            EDGE_SAMPLES_PER_PARTITION * PARTITIONS_PER_ROOT_EDGE / Math.sqrt((double) count));
    return (long) (Math.min(1, rate) * EDGE_HASH_RANGE);
  }

  private void compactVertexSample() {
    vertexSample.retainDistinctKeys(VERTEX_SAMPLE_COUNT);
    if (vertexSample.getCount() == VERTEX_SAMPLE_COUNT) {
      maxVertexHash = vertexSample.getKey(VERTEX_SAMPLE_COUNT - 1);
    }
  }
}
