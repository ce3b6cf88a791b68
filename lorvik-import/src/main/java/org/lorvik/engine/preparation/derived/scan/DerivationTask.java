package org.lorvik.engine.preparation.derived.scan;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.preparation.task.Manifests;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.preparation.task.TaskBounds;
import org.lorvik.engine.proto.DerivationResult;
import org.lorvik.engine.proto.DerivationResultOrBuilder;
import org.lorvik.engine.proto.DerivationStageKind;
import org.lorvik.engine.proto.DerivationStageState;
import org.lorvik.engine.proto.DerivationState;
import org.lorvik.engine.proto.DerivationStep;
import org.lorvik.engine.proto.GraphProperties;
import org.lorvik.engine.proto.PreparationPhase;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.SortedRun;
import org.lorvik.engine.proto.SummaryCount;

/** One attempt of a task or of a planning step, with the input graphs of the current step. */
public final class DerivationTask {
  /** The indexes of a step's input graphs. Only an update has the last two. */
  public static final int INPUT = 0;

  public static final int ADDED = 1;
  public static final int REMOVED = 2;

  public final PreparationTask task;
  public final DerivationStep step;
  public final DerivationStageState stage;
  public final PreparationResult.Builder output = PreparationResult.newBuilder();
  public final DerivationResult.Builder result = output.getDerivationBuilder();
  private final Map<Integer, StoredGraph> graphs = new TreeMap<>();

  public DerivationTask(PreparationTask task) throws IOException {
    this.task = task;
    DerivationState state = task.getState().getDerivation();
    step = state.getSteps(0);
    stage = state.getStage();
    List<String> locations =
        List.of(
            step.getInput().getLocation(),
            step.getUpdate().getAddEdges().getLocation(),
            step.getUpdate().getRemoveEdges().getLocation());
    for (int graph = 0; graph < locations.size(); graph++) {
      if (state.containsGraphs(locations.get(graph))) {
        graphs.put(graph, task.openGraph(state.getGraphsOrThrow(locations.get(graph))));
      }
    }
  }

  public StoredGraph getGraph() {
    return getGraph(INPUT);
  }

  public StoredGraph getGraph(int graph) {
    return Objects.requireNonNull(graphs.get(graph));
  }

  public boolean hasGraph(int graph) {
    return graphs.containsKey(graph);
  }

  /**
   * Returns the key of a graph's vertex 0, a multiple of 64. The keys of all graphs are distinct.
   */
  public long getFirstKey(int graph) {
    return graphs.entrySet().stream()
        .filter(entry -> entry.getKey() < graph)
        .mapToLong(entry -> IndexSet.countWords(entry.getValue()) * Long.SIZE)
        .sum();
  }

  /** Returns the edges plus the vertices of all input graphs. */
  public long countRecords() {
    return graphs.values().stream()
        .mapToLong(graph -> graph.getEdgeCount() + graph.getVertexCount())
        .sum();
  }

  public int chooseTaskCount() {
    return TaskBounds.chooseTaskCount(task.getContext(), countRecords());
  }

  /** Returns the start of this task's equal share of {@code itemCount} items. */
  public long getShareStart(long itemCount) {
    return itemCount * task.getTaskIndex() / task.getTaskCount();
  }

  public long getShareEnd(long itemCount) {
    return itemCount * (task.getTaskIndex() + 1) / task.getTaskCount();
  }

  /** Returns {@code shareCount} + 1 bounds that divide {@code itemCount} items equally. */
  public static List<Long> divideItems(long itemCount, int shareCount) {
    return LongStream.rangeClosed(0, shareCount)
        .map(share -> itemCount * share / shareCount)
        .boxed()
        .toList();
  }

  /** Reads the records of {@code runs} whose keys are in {@code [firstKey, endKey)}, run by run. */
  public void readBatches(List<SortedRun> runs, long firstKey, long endKey, BatchSink sink)
      throws IOException {
    try (ShuffleReader reader =
        new ShuffleReader(task, runs, new long[] {firstKey, endKey}, 0, 1)) {
      reader.readBatches(
          0,
          batch -> {
            task.checkCancellation();
            sink.addBatch(batch);
          });
    }
  }

  public void addCount(String name, long count) {
    result.addCountsBuilder().setName(name).setCount(count);
  }

  /** Returns the sums of {@link #addCount}, as entries of a summary. */
  public static Map<String, String> sumCounts(DerivationResultOrBuilder results) {
    return results.getCountsList().stream()
        .collect(
            Collectors.groupingBy(
                SummaryCount::getName,
                TreeMap::new,
                Collectors.collectingAndThen(
                    Collectors.summingLong(SummaryCount::getCount), Object::toString)));
  }

  /** Returns the state after this stage, which keeps its data and has {@code results} too. */
  public PreparationState.Builder createNextState(
      DerivationStageKind kind, PreparationResult results) {
    PreparationState.Builder state =
        task.getState().toBuilder()
            .setPhase(PreparationPhase.DERIVE_GRAPH)
            .setEdgeCount(countRecords())
            .clearSplits()
            .clearFirstStrings();
    if (!state.getTemporaryDirectory().isEmpty()) {
      state.addRunDirectories(state.getTemporaryDirectory());
    }
    getStageBuilder(state).setKind(kind).getDataBuilder().mergeFrom(results.getDerivation());
    if (results.getColumnsCount() > 0) {
      Manifests.addColumns(state.getManifestBuilder(), results.getColumnsList());
    }
    return state;
  }

  /** Returns the state of the step's first stage, whose data files go to the step's output. */
  public PreparationState.Builder createFirstState(DerivationStageKind kind) {
    PreparationState.Builder state = createNextState(kind, PreparationResult.getDefaultInstance());
    Manifests.startManifest(
        task.getContext(),
        state,
        GraphProperties.newBuilder().setUnsignedIds(getGraph().getProperties().getUnsignedIds()));
    return state;
  }

  public static DerivationStageState.Builder getStageBuilder(PreparationState.Builder state) {
    return state.getDerivationBuilder().getStageBuilder();
  }

  public static NextStep planTasks(PreparationState.Builder state, int taskCount) {
    return new NextStep.RunStage(TaskBounds.assignRanges(state, taskCount, 1));
  }
}
