package org.lorvik.engine.preparation.task;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.stream.LongStream;
import org.lorvik.engine.graph.SectionTable;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.job.JobLocations;
import org.lorvik.engine.job.JobSpecs;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.preparation.sort.SortContext;
import org.lorvik.engine.proto.DerivationStep;
import org.lorvik.engine.proto.GraphDescriptor;
import org.lorvik.engine.proto.InputSpec;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.PreparationPhase;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.SortedRun;
import org.lorvik.engine.proto.StringFile;
import org.lorvik.storage.Storage;

/** One attempt of a task or of a planning step, with the state of its stage. */
public final class PreparationTask implements SortContext {
  /** Processes one partition, chunk or range of string ids. */
  public interface ItemAction {
    void processItem(int item) throws IOException;
  }

  /** Commits a task's file, and returns the result that describes it. */
  public interface FileCommit {
    PreparationResult.Builder commitFile() throws IOException;
  }

  /** The task index of a planning step. */
  public static final int PLANNING_INDEX = -1;

  private final TaskContext context;
  private final BufferManager bufferManager;
  private final PreparationState state;
  private final int taskIndex;
  private int runCount;

  public PreparationTask(
      TaskContext context, BufferManager bufferManager, PreparationState state, int taskIndex) {
    this.bufferManager = bufferManager;
    this.context =
        state.hasDerivation() ? selectStep(context, state.getDerivation().getSteps(0)) : context;
    this.state = state;
    this.taskIndex = taskIndex;
  }

  /**
   * Returns {@code context} as that of an import job that has the step's input and staging
   * directory.
   */
  private static TaskContext selectStep(TaskContext context, DerivationStep step) {
    return new TaskContext(
        context.storage(),
        context.spec().toBuilder().setImportGraph(step.getInput()).build(),
        context.requirements(),
        new JobLocations(context.locations().jobDirectory(), step.getOutputLocation()),
        context.attemptName(),
        context.clusterThreadCount(),
        context.taskMemoryBytes(),
        context.isCancelled(),
        context.runDirectories());
  }

  /** Returns this attempt as a planning step of a stage with {@code otherState}. */
  public PreparationTask createPlanner(PreparationState otherState) {
    return new PreparationTask(context, bufferManager, otherState, PLANNING_INDEX);
  }

  @Override
  public BufferManager getBufferManager() {
    return bufferManager;
  }

  public TaskContext getContext() {
    return context;
  }

  /** Returns the input options of any job that builds a graph. */
  public static InputSpec getInput(JobSpec spec) {
    return JobSpecs.getInput(spec);
  }

  public InputSpec getInput() {
    return getInput(context.spec());
  }

  public static Map<String, String> getOptions(TaskContext context) {
    return getInput(context.spec()).getOptionsMap();
  }

  public PreparationState getState() {
    return state;
  }

  @Override
  public Storage getStorage() {
    return context.storage();
  }

  @Override
  public int getRequestConcurrency() {
    return getStorage().getRequestConcurrency(state.getTemporaryDirectory());
  }

  @Override
  public int getTaskCount() {
    return state.getTaskBoundsCount() - 1;
  }

  @Override
  public int getTaskIndex() {
    return taskIndex;
  }

  /** Returns the task's first split, chunk or partition. */
  public int getFirstItem() {
    return state.getTaskBounds(taskIndex);
  }

  public int getEndItem() {
    return state.getTaskBounds(taskIndex + 1);
  }

  @Override
  public long getMemoryBytes(int memoryShare) {
    return context.taskMemoryBytes() / 16 * memoryShare;
  }

  @Override
  public void checkCancellation() {
    if (context.isCancelled().getAsBoolean()) {
      throw new CancellationException("attempt " + context.attemptName() + " was cancelled");
    }
  }

  public void forEachItem(ItemAction action) throws IOException {
    for (int item = getFirstItem(); item < getEndItem(); item++) {
      checkCancellation();
      action.processItem(item);
    }
  }

  @Override
  public String createRunLocation() {
    return "%s/run-%s-%s-%s"
        .formatted(
            context.runDirectories().resolveDirectory(state.getTemporaryDirectory()),
            taskIndex,
            runCount++,
            context.attemptName());
  }

  public ShuffleReader openRuns(List<SortedRun> runs, long[] firstKeys) throws IOException {
    return new ShuffleReader(this, runs, firstKeys, getFirstItem(), getEndItem());
  }

  /**
   * Commits files concurrently, since each waits for its replicas' disks, and merges their results.
   */
  public PreparationResult.Builder commitFiles(FileCommit... commits) {
    PreparationResult[] results = new PreparationResult[commits.length];
    runRequests(commits.length, (_, index) -> results[index] = commits[index].commitFile().build());
    PreparationResult.Builder merged = PreparationResult.newBuilder();
    Arrays.stream(results).forEach(merged::mergeFrom);
    return merged;
  }

  /** Opens the manifests that are finished. */
  public StoredGraph openGraph() throws IOException {
    return openGraph(state.getGraph());
  }

  public StoredGraph openGraph(GraphDescriptor graph) throws IOException {
    return StoredGraph.open(
        getStorage(), getStorage()::readImmutableRange, bufferManager, graph.toByteString());
  }

  /** Returns the sections of the manifest under construction. */
  public SectionTable getUnfinishedTable() {
    return new SectionTable(
        getStorage(),
        getStorage()::readImmutableRange,
        bufferManager,
        state.getDestination().getDataDirectory(),
        state.getManifest().getColumnsList());
  }

  /** Returns the partition bounds of the graph under construction. */
  public long[] getFirstVertexIds() {
    return state.getManifest().getProperties().getFirstVertexIdsList().stream()
        .mapToLong(Long::longValue)
        .toArray();
  }

  /** Returns the size of the dictionary of the graph under construction, or 0 if it has none. */
  public long getStringIdCount() {
    return state.getManifest().getProperties().getDictionaryFilesList().stream()
        .mapToLong(StringFile::getStringCount)
        .sum();
  }

  /** Returns each partition's first vertex index, and then the vertex count. */
  public long[] getFirstVertexIndexes() throws IOException {
    if (state.hasGraph()) {
      return openGraph().getFirstVertexIndexes();
    }
    long stringCount = getStringIdCount();
    return stringCount > 0 && !StoredGraph.isClustered(state.getManifest())
        ? getFirstDenseIds(stringCount)
        : getUnfinishedTable().getFirstVertexIndexes();
  }

  /**
   * Returns each partition's first id, and then {@code vertexCount}, if the ids are their own
   * indexes.
   */
  public long[] getFirstDenseIds(long vertexCount) {
    return LongStream.concat(Arrays.stream(getFirstVertexIds()), LongStream.of(vertexCount))
        .map(id -> Math.clamp(id, 0, vertexCount))
        .toArray();
  }

  /** Returns the next stage's state, which reads {@code runs} and keeps the manifests. */
  public PreparationState.Builder createNextState(PreparationPhase phase, List<SortedRun> runs) {
    return state.toBuilder()
        .setPhase(phase)
        .clearSplits()
        .clearIdRuns()
        .clearBitmapRuns()
        .clearEdgeRuns()
        .addAllEdgeRuns(runs)
        .clearRetainedEdgeRuns()
        .clearInputChunks()
        .clearClustering()
        .clearChunkDirectories()
        .clearFirstRangeIndexes()
        .clearFirstStrings()
        .clearMergedStrings()
        .clearRunDirectories()
        .addRunDirectories(state.getTemporaryDirectory());
  }
}
