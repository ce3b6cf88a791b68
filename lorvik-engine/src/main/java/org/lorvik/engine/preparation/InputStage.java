package org.lorvik.engine.preparation;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.proto.DeclaredSplit;
import org.lorvik.engine.proto.GraphManifest;
import org.lorvik.engine.proto.GraphProperties;
import org.lorvik.engine.proto.InputSpec;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.PreparationPhase;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationSplit;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.SortedRun;
import org.lorvik.formats.input.GraphInput;
import org.lorvik.formats.input.InputSplit;
import org.lorvik.formats.input.SplitSummary;

/**
 * Parses, generates or numbers the edges. If the ids are small, it shuffles (source id, target id)
 * and a bitmap of the ids. Otherwise it shuffles (target id, source id) and the other ids.
 */
final class InputStage implements PreparationStage {
  /** Passes one split to a sink of the input's id type. */
  interface SplitReader {
    SplitSummary readSplit(InputSplit split) throws IOException;
  }

  /** Returns the input options of any job that builds a graph. */
  static InputSpec getInput(JobSpec spec) {
    if (spec.hasGenerate()) {
      return InputSpec.newBuilder()
          .setPartitionCount(spec.getGenerate().getPartitionCount())
          .build();
    }
    return spec.hasRun() ? spec.getRun().getInput() : spec.getImportGraph();
  }

  @Override
  public PreparationResult runTask(PreparationTask task) throws IOException {
    JobSpec spec = task.getContext().spec();
    InputSpec input = getInput(spec);
    PreparationResult.Builder result = PreparationResult.newBuilder();
    boolean hasStringIds = task.getState().getPhase() == PreparationPhase.NUMBER_EDGES;
    try (RecordSorter edges = RecordSorter.createForShuffle(task, hasStringIds ? 7 : 10);
        RecordSorter ids = new RecordSorter(task, 2);
        PartitionSampler sampler = new PartitionSampler(task, input.getPartitionCount());
        ShuffleSink sink =
            new ShuffleSink(
                edges, ids, sampler, input.getUndirected(), task.getState().getSmallIdLimit())) {
      if (spec.hasGenerate()) {
        GenerateStage.generateChunks(task, sink);
      } else if (hasStringIds) {
        NumberedEdges.readChunks(task, sink);
      } else {
        readSplits(task, split -> GraphInput.readSplit(task.getStorage(), split, sink), result);
      }
      sink.finishInput();
      sampler.finishSamples(result);
      return result.addAllEdgeRuns(edges.finishRuns()).addAllIdRuns(ids.finishRuns()).build();
    } catch (ShuffleSink.LargeIdException _) {
      return PreparationResult.newBuilder().setHasLargeId(true).build();
    }
  }

  @Override
  public NextStep finishStage(PreparationTask planner, PreparationResult results)
      throws IOException {
    if (results.getHasLargeId()) {
      return new NextStep.RunStage(planner.getState().toBuilder().clearSmallIdLimit());
    }
    checkDeclaredCounts(results);
    return planPartitions(planner, results, PreparationPhase.COLLECT_VERTICES);
  }

  /** Detects a truncated file that several tasks read. */
  private static void checkDeclaredCounts(PreparationResult results) {
    Map<String, Long> lineCounts =
        results.getDeclaredSplitsList().stream()
            .collect(
                Collectors.toMap(
                    DeclaredSplit::getLocation, DeclaredSplit::getEdgeLineCount, Long::sum));
    for (DeclaredSplit split : results.getDeclaredSplitsList()) {
      SplitSummary.checkEdgeCount(
          split.getLocation(),
          split.getDeclaredEdgeCount(),
          lineCounts.getOrDefault(split.getLocation(), 0L));
    }
  }

  /** Chooses the partition bounds from the samples in {@code results}, and plans {@code phase}. */
  static NextStep planPartitions(
      PreparationTask planner, PreparationResult results, PreparationPhase phase)
      throws IOException {
    TaskContext context = planner.getContext();
    InputSpec input = getInput(context.spec());
    checkNotEmpty(context, results.getVertexSampleRunsCount());
    long edgeCount = results.getEdgeCountsList().stream().mapToLong(Long::longValue).sum();
    GraphProperties.Builder properties =
        checkWeights(planner, results)
            .setUndirected(input.getUndirected())
            .setWeighted(
                results.getWeighted()
                    || results.getEdgeRunsList().stream().anyMatch(SortedRun::getWeighted));
    try (PartitionSampler sampler = new PartitionSampler(planner, input.getPartitionCount())) {
      properties.addAllFirstVertexIds(sampler.chooseBounds(results, edgeCount));
    }
    PreparationState.Builder state =
        planner
            .createNextState(phase, results.getEdgeRunsList())
            .addAllIdRuns(results.getIdRunsList())
            .setEdgeCount(edgeCount);
    startManifest(context, state, properties);
    return TaskBounds.assignTasks(context, state, properties.getFirstVertexIdsCount(), _ -> 1);
  }

  static void checkNotEmpty(TaskContext context, int runCount) {
    if (runCount == 0) {
      throw new JobFailedException(
          "input " + getInput(context.spec()).getLocation() + " has no edges or vertices");
    }
  }

  /** Returns the graph's properties so far, with the first invalid weight if that is allowed. */
  static GraphProperties.Builder checkWeights(PreparationTask planner, PreparationResult results) {
    GraphProperties.Builder properties =
        planner.getState().getManifest().getProperties().toBuilder();
    results.getInvalidWeightMessagesList().stream()
        .findFirst()
        .ifPresent(properties::setInvalidWeightMessage);
    LayoutPlanner.checkWeights(planner.getContext(), properties);
    return properties;
  }

  /** Makes the graph's own manifest the one under construction. */
  static void startManifest(
      TaskContext context, PreparationState.Builder state, GraphProperties.Builder properties) {
    String directory =
        context.spec().hasRun()
            ? Manifests.getJobGraphDirectory(context)
            : context.locations().stagingDirectory();
    state
        .setManifest(
            GraphManifest.newBuilder().setName(StoredGraph.GRAPH_NAME).setProperties(properties))
        .setDestination(Manifests.createPrivateReference(StoredGraph.GRAPH_NAME, directory));
  }

  static void readSplits(PreparationTask task, SplitReader reader, PreparationResult.Builder result)
      throws IOException {
    for (InputSplit split : joinAdjacentSplits(task)) {
      SplitSummary summary = reader.readSplit(split);
      if (summary.declaredEdgeCount() >= 0) {
        result
            .addDeclaredSplitsBuilder()
            .setLocation(split.location())
            .setDeclaredEdgeCount(summary.declaredEdgeCount())
            .setEdgeLineCount(summary.edgeLineCount());
      }
      String message = summary.invalidWeightMessage();
      if (!message.isEmpty() && result.getInvalidWeightMessagesCount() == 0) {
        result.addInvalidWeightMessages(message);
      }
    }
  }

  /**
   * Returns the task's input as few splits, since each one opens its file and detects its format.
   */
  private static List<InputSplit> joinAdjacentSplits(PreparationTask task) {
    List<InputSplit> splits = new ArrayList<>();
    for (PreparationSplit split :
        task.getState().getSplitsList().subList(task.getFirstItem(), task.getEndItem())) {
      // A split that does not start its file follows the file's previous split.
      long offset =
          split.getOffset() > 0 && !splits.isEmpty()
              ? splits.removeLast().offset()
              : split.getOffset();
      long length = split.getOffset() + split.getLength() - offset;
      splits.add(new InputSplit(split.getLocation(), offset, length, split.getFormat()));
    }
    return splits;
  }
}
