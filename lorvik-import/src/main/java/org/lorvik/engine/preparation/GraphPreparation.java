package org.lorvik.engine.preparation;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lorvik.engine.graph.Sections;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.job.StageRunner;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.preparation.adjacency.AdjacencyStage;
import org.lorvik.engine.preparation.adjacency.FusedExports;
import org.lorvik.engine.preparation.adjacency.GeneratedAdjacencyStage;
import org.lorvik.engine.preparation.chunk.ChunkStage;
import org.lorvik.engine.preparation.chunk.StringInputStage;
import org.lorvik.engine.preparation.derived.Derivation;
import org.lorvik.engine.preparation.derived.GraphReadStage;
import org.lorvik.engine.preparation.generate.GenerateStage;
import org.lorvik.engine.preparation.layout.ExportStage;
import org.lorvik.engine.preparation.layout.RowStage;
import org.lorvik.engine.preparation.layout.TransposeStage;
import org.lorvik.engine.preparation.merge.MergeStage;
import org.lorvik.engine.preparation.read.EdgeSampleStage;
import org.lorvik.engine.preparation.read.InputHosts;
import org.lorvik.engine.preparation.read.InputSplits;
import org.lorvik.engine.preparation.read.InputStage;
import org.lorvik.engine.preparation.read.StringRowStage;
import org.lorvik.engine.preparation.table.JoinedTable;
import org.lorvik.engine.preparation.table.SourceTopics;
import org.lorvik.engine.preparation.table.TableInputStage;
import org.lorvik.engine.preparation.table.TableJoinStage;
import org.lorvik.engine.preparation.table.TableMatchStage;
import org.lorvik.engine.preparation.table.TableWriteStage;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.preparation.task.PreparationStage;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.preparation.vertices.NumberingStage;
import org.lorvik.engine.preparation.vertices.StringMergeStage;
import org.lorvik.engine.preparation.vertices.StringSortStage;
import org.lorvik.engine.preparation.vertices.VertexStage;
import org.lorvik.engine.proto.GraphDescriptor;
import org.lorvik.engine.proto.InputSpec;
import org.lorvik.engine.proto.PreparationPhase;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.SortedRun;
import org.lorvik.engine.proto.Stage;
import org.lorvik.engine.proto.StagePlan;
import org.lorvik.formats.input.InvalidInputException;
import org.lorvik.storage.Durability;

/** Generates, imports and lays out graphs. Stateless. docs/stored-graphs.md lists the stages. */
public final class GraphPreparation implements StageRunner {
  /** The version of the states and temporary files. Lorvik 0.1.0 wrote version 0. */
  private static final int FORMAT_VERSION = 6;

  private static final int MAX_INLINE_STATE_BYTES = 32 << 10;

  /** A planning step runs a stage with one task and this few edges itself. */
  private static final long MAX_INLINE_EDGE_COUNT = 1 << 16;

  private final BufferManager bufferManager;

  public GraphPreparation(BufferManager bufferManager) {
    this.bufferManager = bufferManager;
  }

  private interface Step<T> {
    T runStep() throws IOException;
  }

  @Override
  public ByteString runTask(TaskContext context, Stage stage, int taskIndex) throws IOException {
    PreparationState state = loadState(context, stage);
    if (state.getFormatVersion() != FORMAT_VERSION) {
      return ByteString.EMPTY;
    }
    for (String directory : state.getObsoleteDirectoriesList()) {
      context.runDirectories().releaseLocalFiles(directory);
      if (taskIndex == 0) {
        context
            .storage()
            .deleteRecursively(context.runDirectories().getStorageDirectory(directory));
      }
    }
    PreparationTask task = new PreparationTask(context, bufferManager, state, taskIndex);
    return translateExceptions(() -> getStage(state).runTask(task)).toByteString();
  }

  @Override
  public StagePlan planNextStage(TaskContext context, Stage finishedStage, List<ByteString> results)
      throws IOException {
    return translateExceptions(
        () ->
            SourceTopics.addTopics(
                context,
                finishedStage,
                planStage(context, finishedStage, results),
                GraphPreparation::loadState));
  }

  private StagePlan planStage(TaskContext context, Stage finishedStage, List<ByteString> results)
      throws IOException {
    // The temporary directories that no stage has been told to delete.
    Set<String> directories = new TreeSet<>();
    PreparationTask firstPlanner = createPlanner(context, PreparationState.getDefaultInstance());
    InputPins pins = loadPins(context, finishedStage);
    NextStep next;
    if (finishedStage.getTaskCount() == 0 && !pins.isComplete()) {
      next = planAfterUpgrade(firstPlanner, skipMerge(loadState(context, finishedStage)), pins);
    } else if (finishedStage.getTaskCount() == 0) {
      next = JobPlanner.planFirstStage(firstPlanner);
      if (next instanceof NextStep.RunStage(var firstState)) {
        pins.pinEmptyChangeLists(firstState);
      }
    } else {
      PreparationState state = loadState(context, finishedStage);
      directories.add(state.getTemporaryDirectory());
      directories.addAll(state.getRunDirectoriesList());
      next =
          state.getFormatVersion() == FORMAT_VERSION
              ? finishStage(
                  context, state, PreparationResult.parseFrom(ByteString.copyFrom(results)))
              : planAfterUpgrade(firstPlanner, skipMerge(state), pins);
    }
    for (int stageIndex = 0; next instanceof NextStep.RunStage(var state); stageIndex++) {
      pins.pinInputs(state);
      FusedExports.selectLayout(context, state);
      state.setFormatVersion(FORMAT_VERSION);
      state.setTemporaryDirectory(
          "%s/%s-%s"
              .formatted(
                  context.locations().getShuffleDirectory(), context.attemptName(), stageIndex));
      if (!isInline(state)) {
        state.getRunDirectoriesList().forEach(directories::remove);
        return createPlan(
            context,
            state.clearObsoleteDirectories().addAllObsoleteDirectories(directories).build(),
            pins);
      }
      PreparationState inlineState = state.build();
      directories.add(inlineState.getTemporaryDirectory());
      PreparationResult result =
          getStage(inlineState)
              .runTask(new PreparationTask(context, bufferManager, inlineState, 0));
      next = finishStage(context, inlineState, result);
    }
    StagePlan plan = ((NextStep.Finish) next).plan();
    if (plan.hasGraph()) {
      pins.pinGraph(GraphDescriptor.parseFrom(plan.getGraph().getGraphDescriptor()));
    }
    return plan;
  }

  /** For a stage of an earlier release, recovers the pins from its state and its restart stage. */
  private static InputPins loadPins(TaskContext context, Stage stage) throws IOException {
    InputPins pins = new InputPins(context, stage.getPinnedInputs());
    if (!stage.hasPinnedInputs() && !stage.getState().isEmpty()) {
      pins.pinInputs(loadState(context, stage.getRestartStage()));
      pins.pinEarlierState(skipMerge(loadState(context, stage)));
    }
    return pins;
  }

  /** Only the state of a merge's reader has the graph and the manifest under construction. */
  private static PreparationState skipMerge(PreparationState state) {
    if (!state.hasReaderState()) {
      return state;
    }
    PreparationState.Builder reader =
        state.getReaderState().toBuilder().setFormatVersion(state.getFormatVersion());
    return (state.hasDerivation() ? reader.setDerivation(state.getDerivation()) : reader).build();
  }

  /**
   * Plans the unfinished import, table, layout or step of {@code state} again, without its runs.
   */
  private static NextStep planAfterUpgrade(
      PreparationTask planner, PreparationState state, InputPins pins) throws IOException {
    if (state.hasDerivation()) {
      pins.checkReading(state);
      return Derivation.restartStep(planner, state.getDerivation());
    }
    // A graph without edge lists cannot supply the layout that is under construction.
    if (state.hasGraph()
        && (state.getGraph().getManifestsCount() > 1
            || !planner.openGraph(state.getGraph()).getProperties().getOmitsEdgeLists())) {
      pins.checkReading(state);
      return LayoutPlanner.planLayouts(planner, state.getGraph());
    }
    pins.checkComplete();
    return JobPlanner.planFirstStage(planner);
  }

  private PreparationTask createPlanner(TaskContext context, PreparationState state) {
    return new PreparationTask(context, bufferManager, state, PreparationTask.PLANNING_INDEX);
  }

  /** The input's size is only an estimate, so a planning step never reads the input. */
  private static boolean isInline(PreparationState.Builder state) {
    return state.getTaskBoundsCount() == 2
        && state.getEdgeCount() <= MAX_INLINE_EDGE_COUNT
        && state.getPhase() != PreparationPhase.READ_INPUT
        && state.getPhase() != PreparationPhase.READ_TABLE
        && state.getPhase() != PreparationPhase.DERIVE_GRAPH
        && state.getPhase() != PreparationPhase.READ_GRAPH
        && state.getPhase() != PreparationPhase.READ_STRING_INPUT;
  }

  private NextStep finishStage(
      TaskContext context, PreparationState state, PreparationResult results) throws IOException {
    PreparationTask planner = createPlanner(context, state);
    return state.hasDerivation()
        ? Derivation.finishStage(planner, () -> finishStage(planner, results))
        : finishStage(planner, results);
  }

  private static NextStep finishStage(PreparationTask planner, PreparationResult results)
      throws IOException {
    PreparationState state = planner.getState();
    checkListings(planner);
    NextStep next = getStage(state).finishStage(planner, results);
    if (next instanceof NextStep.PlanLayouts(var graph)) {
      return LayoutPlanner.planLayouts(planner, graph);
    }
    if (next instanceof NextStep.RunStage(var nextState)) {
      next = new NextStep.RunStage(ClusteringStage.insertClustering(planner, results, nextState));
    }
    boolean hasChunks = state.getInputChunksCount() + results.getInputChunksCount() > 0;
    boolean hasNewRuns =
        state.getPhase() != PreparationPhase.MERGE_RUNS
            && (results.getEdgeRunsCount() > 0 || (hasChunks && results.getIdRunsCount() > 0));
    // Only the ids of chunks reach a clustering step through a shuffle. A stage that is repeated
    // with its hubs reads no new run.
    return hasNewRuns
            && next instanceof NextStep.RunStage(var readerState)
            && readerState.getHubPartitionsCount() == state.getHubPartitionsCount()
            && (readerState.getPhase() != PreparationPhase.CLUSTER_VERTICES
                || state.getPhase() == PreparationPhase.BUILD_CHUNKS)
        ? new NextStep.RunStage(MergeStage.insertMerge(planner, readerState))
        : next;
  }

  private StagePlan createPlan(TaskContext context, PreparationState state, InputPins pins)
      throws IOException {
    Enum<?> step =
        state.getPhase() == PreparationPhase.CLUSTER_VERTICES
            ? state.getClustering().getStep()
            : state.getPhase() == PreparationPhase.DERIVE_GRAPH
                ? state.getDerivation().getStage().getKind()
                : state.getPhase();
    Stage.Builder stage =
        Stage.newBuilder()
            .setName(step.name().toLowerCase(Locale.ROOT).replace('_', ' '))
            .setTaskCount(state.getTaskBoundsCount() - 1)
            .setPinnedInputs(pins.savePins())
            .setReadsTemporaryFiles(state.getRunDirectoriesCount() > 0)
            .addAllAffinityKeys(listAffinityKeys(state))
            .setFollowsPlacement(followsPlacement(state))
            .setLocalInputBytes(computeLocalInputBytes(createPlanner(context, state)))
            .addAllInputHosts(InputHosts.listHosts(createPlanner(context, state)));
    if (state.getSerializedSize() > MAX_INLINE_STATE_BYTES) {
      // A restart needs the state after the temporary directory is deleted.
      String location =
          context.locations().getShuffleDirectory() + "/state-" + context.attemptName();
      Sections.writeMessageFile(
          context.storage(),
          location,
          Durability.chooseForAllWorkers(state.getSerializedSize()),
          SectionKind.PREPARATION_STATE,
          state);
      state = PreparationState.newBuilder().setStateLocation(location).build();
    }
    return StagePlan.newBuilder().setStage(stage.setState(state.toByteString())).build();
  }

  /** Returns whether the tasks are the first ones of their partitions, and read no local file. */
  private static boolean followsPlacement(PreparationState state) {
    return switch (state.getPhase()) {
      case BUILD_CHUNKS, TRANSPOSE_EDGES, BUILD_EXPORTS -> true;
      case WRITE_ADJACENCY -> state.getInputChunksCount() == 0;
      default -> false;
    };
  }

  /** Returns the mean bytes of the runs that a task reads whole from its preferred worker. */
  private static long computeLocalInputBytes(PreparationTask planner) {
    PreparationState state = planner.getState();
    Stream<SortedRun> runs =
        switch (state.getPhase()) {
          case NUMBER_EDGES, WRITE_ADJACENCY ->
              state.getInputChunksList().stream()
                  .flatMap(chunk -> chunk.getEdgeRunsList().stream());
          case BUILD_ROWS -> state.getRetainedEdgeRunsList().stream();
          case CLUSTER_VERTICES -> state.getEdgeRunsList().stream();
          default -> Stream.empty();
        };
    // The runs of a local file system are not on the workers' disks.
    return planner.getRequestConcurrency() > 1
        ? runs.mapToLong(SortedRun::getIndexOffset).sum() / Math.max(1, planner.getTaskCount())
        : 0;
  }

  /** Sends a task to the worker that wrote its chunks, or the first replica of its partitions. */
  static List<Integer> listAffinityKeys(PreparationState state) {
    IntStream tasks = IntStream.range(0, state.getTaskBoundsCount() - 1);
    IntStream keys =
        switch (state.getPhase()) {
          case NUMBER_EDGES ->
              tasks.map(task -> ~state.getInputChunks(state.getTaskBounds(task)).getTaskIndex());
          case READ_INPUT,
              READ_STRING_INPUT,
              DERIVE_GRAPH,
              READ_GRAPH,
              BUILD_CHUNKS,
              BUILD_STRING_CHUNKS,
              WRITE_ADJACENCY,
              TRANSPOSE_EDGES,
              BUILD_EXPORTS,
              BUILD_ROWS ->
              tasks;
          case COLLECT_VERTICES, SORT_STRING_IDS -> tasks.map(task -> ~task);
          case CLUSTER_VERTICES -> tasks.map(task -> ClusteringStage.getAffinityKey(state, task));
          default -> IntStream.empty();
        };
    return keys.boxed().toList();
  }

  private static PreparationState loadState(TaskContext context, Stage stage) throws IOException {
    PreparationState state = PreparationState.parseFrom(stage.getState());
    return state.getStateLocation().isEmpty()
        ? state
        : Sections.readMessageFile(
            context.storage(),
            state.getStateLocation(),
            SectionKind.PREPARATION_STATE,
            PreparationState.parser());
  }

  private static PreparationStage getStage(PreparationState state) {
    return switch (state.getPhase()) {
      case GENERATE_TEXT -> new GenerateStage();
      case READ_INPUT -> new InputStage();
      case SAMPLE_EDGES -> new EdgeSampleStage();
      case GENERATE_ADJACENCY -> new GeneratedAdjacencyStage();
      case BUILD_CHUNKS -> new ChunkStage();
      case MERGE_RUNS -> new MergeStage();
      case READ_STRING_INPUT ->
          state.getShufflesSources() ? new StringRowStage() : new StringInputStage();
      case BUILD_STRING_CHUNKS -> new StringInputStage();
      case MERGE_STRING_IDS -> new StringMergeStage();
      case SORT_STRING_IDS -> new StringSortStage();
      case COLLECT_VERTICES -> new VertexStage();
      case CLUSTER_VERTICES -> new ClusteringStage();
      case NUMBER_EDGES -> new NumberingStage();
      case WRITE_ADJACENCY -> new AdjacencyStage();
      case TRANSPOSE_EDGES -> new TransposeStage();
      case BUILD_EXPORTS -> new ExportStage();
      case BUILD_ROWS -> new RowStage();
      case DERIVE_GRAPH -> new Derivation.Stages();
      case READ_GRAPH -> new GraphReadStage();
      case READ_TABLE -> new TableInputStage();
      case MATCH_TABLE_STRINGS -> new TableMatchStage();
      case JOIN_TABLE -> new TableJoinStage();
      case WRITE_TABLE -> new TableWriteStage();
      case UNRECOGNIZED ->
          throw new JobFailedException("unknown preparation phase " + state.getPhaseValue());
    };
  }

  private static <T> T translateExceptions(Step<T> step) throws IOException {
    try {
      return step.runStep();
    } catch (InvalidInputException exception) {
      throw new JobFailedException(String.valueOf(exception.getMessage()), exception);
    } catch (UncheckedIOException exception) {
      throw Objects.requireNonNull(exception.getCause());
    }
  }

  /** After a stage that reads input files, refuses an input that has changed since its listing. */
  private static void checkListings(PreparationTask planner) throws IOException {
    InputSpec input = planner.getInput();
    switch (planner.getState().getPhase()) {
      case READ_INPUT, READ_STRING_INPUT -> {
        InputSplits.checkListing(planner, input.getLocation(), false);
        InputSplits.checkListing(planner, input.getVertexFileLocation(), true);
      }
      case READ_TABLE ->
          InputSplits.checkListing(
              planner, JoinedTable.forTask(planner).getSpec().getLocation(), true);
      default -> {}
    }
  }
}
