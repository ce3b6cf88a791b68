package org.lorvik.engine.preparation.order;

import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.preparation.sort.SortContext;
import org.lorvik.engine.proto.ClusteringResult;
import org.lorvik.engine.proto.ClusteringState;
import org.lorvik.engine.proto.ClusteringStep;
import org.lorvik.engine.proto.RunKind;
import org.lorvik.engine.proto.SortedRun;

/**
 * Runs and sequences the steps that compute a clustered order, each of which is a stage. The first
 * part clusters the sources and routes their rows. The import then divides those into chunks and
 * sorts the ids, and the second part numbers the vertices. The result does not depend on the
 * division into tasks. See journal/clustering-by-rows.md.
 */
public final class Clustering {
  static final int MIN_BUCKET_BITS = 6;
  private static final int MAX_BUCKET_BITS = 14;

  /** The keys of a bucket with this many edges fit in a core's cache. */
  private static final int MAX_BUCKET_EDGE_COUNT = 1 << 18;

  private static final int BUCKET_BYTES_PER_EDGE = 32;

  // A task's arrays take two thirds of these. The rest is for runs.
  private static final long TASK_BYTES_PER_SOURCE = 72;
  private static final long TASK_BYTES_PER_SAMPLED_EDGE = 24;

  private static final long TASK_BYTES_PER_VERTEX = 48;
  private static final int MAX_TASK_COUNT = 8192;
  private static final int MAX_MERGE_COUNT = 4;

  /** Another merge follows one that made more than one in this many edges internal. */
  private static final int EDGES_PER_MERGED_EDGE = 20;

  private Clustering() {}

  /** Returns the first state. Its steps have at least {@code minTaskCount} tasks. */
  public static ClusteringState createState(
      SortContext planner,
      long edgeCount,
      int partitionCount,
      int minTaskCount,
      boolean dropsDuplicates) {
    long bucketEdgeCount =
        Math.clamp(planner.getMemoryBytes(1) / BUCKET_BYTES_PER_EDGE, 1, MAX_BUCKET_EDGE_COUNT);
    long bucketCount = Math.max(edgeCount / bucketEdgeCount, 8L * minTaskCount);
    return ClusteringState.newBuilder()
        .setEdgeCount(edgeCount)
        .setPartitionCount(partitionCount)
        .setMinTaskCount(minTaskCount)
        .setDropsDuplicates(dropsDuplicates)
        .setBucketBits(
            Math.clamp(
                Long.SIZE - Long.numberOfLeadingZeros(bucketCount),
                MIN_BUCKET_BITS,
                MAX_BUCKET_BITS))
        .setRangeSize(ClusteringTask.MAX_SOURCE_COUNT)
        .build();
  }

  /** Returns the state of the second part, once the graph's vertices are counted. */
  public static ClusteringState startNumbering(
      SortContext planner, ClusteringState state, long vertexCount) {
    int rangeSize =
        Math.toIntExact(
            Math.ceilDiv(
                vertexCount, chooseTaskCount(planner, state, vertexCount, TASK_BYTES_PER_VERTEX)));
    return state.toBuilder()
        .clearRunSets()
        .setVertexCount(vertexCount)
        .setRangeSize(rangeSize)
        .setRangeCount((int) Math.ceilDiv(vertexCount, rangeSize))
        .build();
  }

  public static ClusteringResult runTask(
      SortContext context, ClusteringState state, int taskIndex, ImportTask input)
      throws IOException {
    ClusteringTask task = new ClusteringTask(context, state, taskIndex);
    switch (state.getStep()) {
      case SAMPLE_NEIGHBORS -> NeighborSampling.sampleNeighbors(task, input);
      case COLLECT_SOURCES -> SourceCollection.collectSources(task);
      case PROPAGATE_LABELS -> LabelPropagation.propagateLabels(task);
      case LINK_CLUSTERS -> LabelPropagation.linkClusters(task);
      case CHOOSE_PARENTS -> ClusterMerging.chooseParents(task);
      case FOLLOW_PARENTS -> ClusterMerging.followParents(task);
      case SEND_ROOTS -> ClusterMerging.sendRoots(task);
      case MERGE_CLUSTERS -> ClusterMerging.mergeClusters(task);
      case ASSIGN_SOURCES -> RowRouting.assignSources(task);
      case ROUTE_ROWS -> RowRouting.routeRows(task, input);
      case VOTE_FOR_PARTITIONS -> PartitionVotes.writeVotes(task, input);
      case PLACE_VERTICES -> VertexPlacement.placeVertices(task, input);
      case WRITE_PARTITION_IDS -> VertexPlacement.writePartitionIds(task, input);
      case WRITE_INDEXES -> VertexPlacement.writeIndexes(task, input);
      case CLUSTERING_FINISHED, UNRECOGNIZED ->
          throw new JobFailedException("unknown clustering step " + state.getStepValue());
    }
    return task.getResult().build();
  }

  /** Returns the state after a step whose tasks wrote their runs to {@code directory}. */
  public static ClusteringState finishStep(
      SortContext planner, ClusteringState state, String directory, ClusteringResult results)
      throws IOException {
    ClusteringStep step = chooseNextStep(state);
    ClusteringState.Builder next =
        state.toBuilder()
            .setStep(step)
            .setIteration(step == state.getStep() ? state.getIteration() + 1 : 0)
            .clearFirstKeys()
            .clearRunSets();
    for (RunKind kind : RunKind.values()) {
      List<SortedRun> runs = ClusteringTask.listRuns(results.getRunSetsList(), kind);
      if (kind == RunKind.SHUFFLE && step == ClusteringStep.ASSIGN_SOURCES) {
        RowRouting.chooseBounds(planner, runs, next);
      } else if (kind == RunKind.SHUFFLE && state.getStep() == ClusteringStep.ROUTE_ROWS) {
        next.addAllPartitionEdgeCounts(
            RowRouting.countEdges(planner, runs, state.getPartitionCount()));
      } else if (!runs.isEmpty()) {
        next.addRunSetsBuilder().setKind(kind).setDirectory(directory).addAllRuns(runs);
      } else if (isRetained(kind, step)) {
        state.getRunSetsList().stream()
            .filter(set -> set.getKind() == kind)
            .forEach(next::addRunSets);
      }
    }
    addCounts(planner, state, results, next);
    return next.build();
  }

  /** Opens the routed rows of the partitions from {@code first} up to {@code end}. */
  public static ShuffleReader openRows(
      SortContext context, ClusteringState state, int first, int end) throws IOException {
    long[] partitions = LongStream.rangeClosed(0, end).toArray();
    return new ClusteringTask(context, state, 0)
        .openRuns(RunKind.ROUTED_ROWS, partitions, first, end);
  }

  /**
   * Scans the records (source id, target id, weight) of the next partition of {@link #openRows}.
   */
  public static void scanEdges(
      ShuffleReader rows, int partition, boolean isWeighted, BatchSink sink) throws IOException {
    RowRouting.scanEdges(rows, partition, isWeighted, sink);
  }

  /** Returns the int64 vertex index of each of a chunk's ascending ids, after the last step. */
  public static NativeBuffer readIndexes(
      SortContext context, ClusteringState state, int chunk, int idCount) throws IOException {
    LongArray indexes = new LongArray(context.getBufferManager(), idCount);
    try {
      int[] position = {0};
      new ClusteringTask(context, state, chunk)
          .readRecords(
              RunKind.RESPONSES,
              chunk,
              1,
              batch -> {
                indexes.setValues(position[0], batch.values, batch.count);
                position[0] += batch.count;
              });
      if (position[0] != idCount) {
        throw new IllegalStateException(
            "chunk %d received %d indexes, expected %d".formatted(chunk, position[0], idCount));
      }
      return indexes.getBuffer();
    } catch (IOException | RuntimeException exception) {
      indexes.close();
      throw exception;
    }
  }

  private static void addCounts(
      SortContext planner,
      ClusteringState state,
      ClusteringResult results,
      ClusteringState.Builder next) {
    switch (state.getStep()) {
      case SAMPLE_NEIGHBORS -> {
        long sourceCount = NeighborSampling.estimateSourceCount(state, results);
        long sampleSize =
            Math.min(
                NeighborSampling.SAMPLE_SIZE,
                Math.ceilDiv(sumCounts(results.getSampleCountsList()), sourceCount));
        int taskCount =
            chooseTaskCount(
                planner,
                state,
                sourceCount,
                TASK_BYTES_PER_SOURCE + sampleSize * TASK_BYTES_PER_SAMPLED_EDGE);
        next.setVertexCount(sourceCount)
            .setMeanSampleSize((int) sampleSize)
            .setRangeCount(Math.min(taskCount, 1 << state.getBucketBits()));
      }
      case COLLECT_SOURCES ->
          next.addAllSourceCounts(results.getSourceCountsList())
              .addAllNeighborSlotCounts(results.getSlotCountsList())
              .setVertexCount(sumCounts(results.getSourceCountsList()))
              .setEdgeCount(sumCounts(results.getDegreeSumsList()));
      case LINK_CLUSTERS ->
          next.clearLabelSlotCounts().addAllLabelSlotCounts(results.getSlotCountsList());
      case CHOOSE_PARENTS ->
          next.clearClusterCounts()
              .addAllClusterCounts(results.getClusterCountsList())
              .setMergeCount(state.getMergeCount() + 1)
              .setIsLastMerge(
                  next.getMergeCount() == MAX_MERGE_COUNT
                      || sumCounts(results.getParentEdgeCountsList()) * EDGES_PER_MERGED_EDGE
                          <= state.getEdgeCount());
      case ROUTE_ROWS ->
          next.clearSourceCounts()
              .setDroppedSelfLoopCount(sumCounts(results.getSelfLoopCountsList()));
      default -> {}
    }
  }

  private static long sumCounts(List<? extends Number> counts) {
    return counts.stream().mapToLong(Number::longValue).sum();
  }

  /** Returns a count of whole waves of tasks, whose items fit in their memory. */
  private static int chooseTaskCount(
      SortContext planner, ClusteringState state, long itemCount, long itemBytes) {
    long maxItemCount =
        Math.clamp(planner.getMemoryBytes(16) / itemBytes, 1, ClusteringTask.MAX_SOURCE_COUNT / 2);
    long waveCount = Math.ceilDiv(itemCount, maxItemCount * state.getMinTaskCount());
    return Math.clamp(waveCount * state.getMinTaskCount(), 1, MAX_TASK_COUNT);
  }

  private static ClusteringStep chooseNextStep(ClusteringState state) {
    int iterationCount =
        switch (state.getStep()) {
          case PROPAGATE_LABELS -> LabelPropagation.ROUND_COUNT;
          case FOLLOW_PARENTS -> ClusterMerging.FOLLOW_COUNT;
          default -> 1;
        };
    if (state.getIteration() + 1 < iterationCount) {
      return state.getStep();
    }
    return state.getStep() == ClusteringStep.MERGE_CLUSTERS && !state.getIsLastMerge()
        ? ClusteringStep.LINK_CLUSTERS
        : ClusteringStep.forNumber(state.getStepValue() + 1);
  }

  /** Returns whether {@code step} or a later one reads runs that are older than its predecessor. */
  private static boolean isRetained(RunKind kind, ClusteringStep step) {
    ClusteringStep lastReader =
        switch (kind) {
          case SHUFFLE, RESPONSES, ROUTED_ROWS, NEIGHBOR_REQUESTS ->
              ClusteringStep.SAMPLE_NEIGHBORS;
          case PARENTS -> ClusteringStep.FOLLOW_PARENTS;
          case LABELS -> ClusteringStep.LINK_CLUSTERS;
          case LABEL_REQUESTS -> ClusteringStep.SEND_ROOTS;
          case SOURCE_KEYS, ORIGINS, HIGH_KEY_BITS, LOW_KEY_BITS -> ClusteringStep.ASSIGN_SOURCES;
          case VOTES, PARTITIONS -> ClusteringStep.WRITE_INDEXES;
          default -> ClusteringStep.MERGE_CLUSTERS;
        };
    return step.getNumber() <= lastReader.getNumber();
  }
}
