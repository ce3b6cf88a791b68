package org.lorvik.engine.preparation.order;

import java.io.IOException;
import java.util.List;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.preparation.sort.SortContext;
import org.lorvik.engine.proto.ClusteringResult;
import org.lorvik.engine.proto.ClusteringState;
import org.lorvik.engine.proto.ClusteringStep;
import org.lorvik.engine.proto.RunKind;
import org.lorvik.engine.proto.SortedRun;

/**
 * Runs and sequences the steps that compute a clustered order. Each step is a stage whose tasks
 * read chunks or own a range of ranks. The result depends on neither division. See
 * journal/vertex-order.md.
 */
public final class Clustering {
  /** A task's arrays take at most 88 bytes per rank. The rest is for sorting and reading. */
  private static final long TASK_BYTES_PER_RANK = 160;

  private static final int MAX_TASK_COUNT = 8192;
  private static final int MAX_RANGE_SIZE = 1 << 26;
  private static final int MAX_MERGE_COUNT = 4;

  /** Another merge follows one that made more than one in this many edges internal. */
  private static final int EDGES_PER_MERGED_EDGE = 20;

  private Clustering() {}

  /** Returns the first state, with at least {@code minTaskCount} tasks if each then has a rank. */
  public static ClusteringState createState(
      SortContext planner, long vertexCount, long edgeCount, int partitionCount, int minTaskCount) {
    if (vertexCount >= 1L << Priorities.RANK_BITS) {
      throw new JobFailedException(
          "the graph has %d vertices, but clustering is limited to 2^%d; use --vertex-order id"
              .formatted(vertexCount, Priorities.RANK_BITS));
    }
    long waveCount =
        Math.ceilDiv(vertexCount * TASK_BYTES_PER_RANK, planner.getMemoryBytes(16) * minTaskCount);
    long taskCount = Math.min(MAX_TASK_COUNT, waveCount * minTaskCount);
    return ClusteringState.newBuilder()
        .setVertexCount(vertexCount)
        .setEdgeCount(edgeCount)
        .setPartitionCount(partitionCount)
        .setRangeSize((int) Math.min(MAX_RANGE_SIZE, Math.ceilDiv(vertexCount, taskCount)))
        .build();
  }

  /** Returns whether the step's tasks read chunks. Otherwise each has one range of ranks. */
  public static boolean readsChunks(ClusteringState state) {
    return state.getStep() == ClusteringStep.COUNT_DEGREES
        || state.getStep() == ClusteringStep.SAMPLE_NEIGHBORS;
  }

  public static boolean usesImportTask(ClusteringStep step) {
    return step == ClusteringStep.COUNT_DEGREES
        || step == ClusteringStep.SAMPLE_NEIGHBORS
        || step.getNumber() >= ClusteringStep.ASSIGN_PARTITIONS_VALUE;
  }

  public static int getRangeCount(ClusteringState state) {
    return (int) Math.ceilDiv(state.getVertexCount(), state.getRangeSize());
  }

  public static ClusteringResult runTask(
      SortContext context, ClusteringState state, int taskIndex, ImportTask input)
      throws IOException {
    ClusteringTask task = new ClusteringTask(context, state, taskIndex);
    switch (state.getStep()) {
      case COUNT_DEGREES -> {
        for (int chunk : input.getChunks()) {
          NeighborSampling.countDegrees(task, input, chunk);
        }
      }
      case FIND_SINKS -> NeighborSampling.findSinks(task, input.dropsDuplicates());
      case SAMPLE_NEIGHBORS -> {
        for (int chunk : input.getChunks()) {
          NeighborSampling.sampleNeighbors(task, input, chunk);
        }
      }
      case COLLECT_NEIGHBORS -> NeighborSampling.collectNeighbors(task);
      case PROPAGATE_LABELS -> LabelPropagation.propagateLabels(task);
      case LINK_CLUSTERS -> LabelPropagation.linkClusters(task);
      case CHOOSE_PARENTS -> ClusterMerging.chooseParents(task);
      case FOLLOW_PARENTS -> ClusterMerging.followParents(task);
      case SEND_ROOTS -> ClusterMerging.sendRoots(task);
      case MERGE_CLUSTERS -> ClusterMerging.mergeClusters(task);
      case ASSIGN_PARTITIONS -> PartitionAssignment.assignPartitions(task, input);
      case WRITE_PARTITION_IDS -> PartitionAssignment.writePartitionIds(task, input);
      case WRITE_INDEXES -> PartitionAssignment.writeIndexes(task, input);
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
      if (kind == RunKind.SHUFFLE && step == ClusteringStep.ASSIGN_PARTITIONS) {
        PartitionAssignment.chooseBounds(planner, runs, next);
      } else if (!runs.isEmpty()) {
        next.addRunSetsBuilder().setKind(kind).setDirectory(directory).addAllRuns(runs);
      } else if (isRetained(kind, step)) {
        state.getRunSetsList().stream()
            .filter(set -> set.getKind() == kind)
            .forEach(next::addRunSets);
      }
    }
    if (results.getDegreeSumsCount() == getRangeCount(state)) {
      next.setEdgeCount(results.getDegreeSumsList().stream().mapToLong(Long::longValue).sum());
    }
    if (state.getStep() == ClusteringStep.CHOOSE_PARENTS) {
      long mergedCount =
          results.getParentEdgeCountsList().stream().mapToLong(Long::longValue).sum();
      next.setMergeCount(state.getMergeCount() + 1)
          .setIsLastMerge(
              next.getMergeCount() == MAX_MERGE_COUNT
                  || mergedCount * EDGES_PER_MERGED_EDGE <= state.getEdgeCount());
    }
    return next.build();
  }

  /** Returns the int64 vertex index of each of a chunk's ascending ids, after the last step. */
  public static NativeBuffer readIndexes(
      SortContext context, ClusteringState state, int chunk, int idCount) throws IOException {
    LongArray indexes = new LongArray(idCount);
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
          case SHUFFLE, RESPONSES -> ClusteringStep.COUNT_DEGREES;
          case PARENTS -> ClusteringStep.FOLLOW_PARENTS;
          case LABELS -> ClusteringStep.LINK_CLUSTERS;
          case LABEL_REQUESTS -> ClusteringStep.SEND_ROOTS;
          case CHUNK_REQUESTS, PARTITIONS -> ClusteringStep.WRITE_INDEXES;
          default -> ClusteringStep.MERGE_CLUSTERS;
        };
    return step.getNumber() <= lastReader.getNumber();
  }
}
