package org.lorvik.engine.preparation.derived.scan;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.ids.IdBitmap;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.RunWriter;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.proto.DerivationStageKind;
import org.lorvik.engine.proto.DerivationStageState;
import org.lorvik.engine.proto.DerivationStep;
import org.lorvik.engine.proto.EdgeSlice;
import org.lorvik.engine.proto.GraphProperties;
import org.lorvik.engine.proto.PreparationPhase;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.SortedRun;

/**
 * Joins edges with a value per vertex, in three stages, without moving the edges.
 *
 * <ol>
 *   <li>Tasks write the values, as records (key, value); see {@link DerivationTask#getFirstKey}.
 *       They also cut the edges into <i>slices</i>, and request each slice's distinct endpoints as
 *       records (word number, slice key, bits).
 *   <li>This stage responds with records (slice key, value), by ascending vertex index.
 *   <li>{@link MappedEdges} or {@link StringEdges} reads a slice's edges again, with its responses.
 * </ol>
 *
 * <p>A task for which all values are few enough loads them instead, as in a broadcast join.
 *
 * <p>A string response is the id's bytes and at least one zero byte, in both fields of its records.
 */
public final class VertexLookup implements DerivationStage {
  /** The value of a vertex without a record. */
  public static final long NO_VALUE = -1;

  private static final int MIN_SLICE_CAPACITY = 4 * RecordBatch.CAPACITY;
  private static final int MAX_SLICE_CAPACITY = 1 << 26;
  private static final int MAX_BROADCAST_VERTICES_PER_EDGE = 12;
  private static final int BYTES_PER_WORD = 64;
  private static final int ESTIMATED_BYTES_PER_STRING = 96;
  private static final int SLICE_KEY_FIELD_BITS = 24;

  /** Returns whether the responses are the string ids of a graph in id order. */
  public static boolean usesStrings(DerivationStep step, GraphProperties properties) {
    return properties.getDictionaryFilesCount() > 0
        && (step.hasEdgeList() || step.getInput().containsOptions("filter"));
  }

  public static boolean usesStrings(DerivationTask task) {
    return usesStrings(task.step, task.getGraph().getProperties());
  }

  /** Replaces the values of the vertices from {@code firstKey} on by those of their records. */
  static void loadValues(DerivationTask task, long firstKey, NativeBuffer values)
      throws IOException {
    long address = values.getAddress();
    readValues(
        task,
        firstKey,
        firstKey + values.getSize() / Long.BYTES,
        batch -> {
          for (int index = 0; index < batch.count; index++) {
            NativeMemory.setLong(address, batch.keys[index] - firstKey, batch.values[index]);
          }
        });
  }

  /** Requests the endpoints of the input graph's edges that first_edges gives this task. */
  public static void requestEndpoints(DerivationTask task) throws IOException {
    int taskIndex = task.task.getTaskIndex();
    requestEndpoints(
        task,
        DerivationTask.INPUT,
        task.stage.getFirstEdges(taskIndex),
        task.stage.getFirstEdges(taskIndex + 1));
  }

  /** Requests the endpoints of an equal share of the edges of {@code graph}, if the step has it. */
  public static void requestShare(DerivationTask task, int graph) throws IOException {
    if (task.hasGraph(graph)) {
      long edgeCount = task.getGraph(graph).getEdgeCount();
      requestEndpoints(task, graph, task.getShareStart(edgeCount), task.getShareEnd(edgeCount));
    }
  }

  /** Returns the slices that the task with this task's index has cut from {@code graph}. */
  public static List<EdgeSlice> listOwnSlices(DerivationTask task, int graph) {
    long prefix = getFirstSliceKey(graph, task.task.getTaskIndex()) >>> SLICE_KEY_FIELD_BITS;
    return task.stage.getData().getSlicesList().stream()
        .filter(slice -> slice.getKey() >>> SLICE_KEY_FIELD_BITS == prefix)
        .toList();
  }

  /** Reads the records (key, value) of {@code [firstKey, endKey)}, in no order. */
  public static void readValues(DerivationTask task, long firstKey, long endKey, BatchSink sink)
      throws IOException {
    boolean hasPositions = task.step.hasContract() && task.stage.getFirstPositionsCount() > 0;
    TaskPositions positions = new TaskPositions(task.stage);
    task.readBatches(
        task.stage.getData().getValueRunsList(),
        firstKey,
        endKey,
        batch -> {
          if (hasPositions) {
            positions.convertToRanks(batch.values, batch.count);
          }
          sink.addBatch(batch);
        });
  }

  /** Plans this stage and then {@code readerKind}, or the import of the edges if that is null. */
  public static NextStep planStage(
      DerivationTask planner,
      PreparationState.Builder state,
      @Nullable DerivationStageKind readerKind) {
    DerivationStageState.Builder stage =
        DerivationTask.getStageBuilder(state)
            .setKind(DerivationStageKind.LOOK_UP_VERTICES)
            .clearReaderKind();
    if (readerKind != null) {
      stage.setReaderKind(readerKind);
    }
    boolean hasRequests =
        planner.step.hasEdgeList()
            || stage.getData().getSlicesList().stream().anyMatch(EdgeSlice::hasRequests);
    return hasRequests
        ? DerivationTask.planTasks(state, planner.chooseTaskCount())
        : planReader(planner, state);
  }

  @Override
  public void runTask(DerivationTask task) throws IOException {
    for (int graph = DerivationTask.INPUT; graph <= DerivationTask.REMOVED; graph++) {
      int graphIndex = graph;
      List<SortedRun> requests =
          task.stage.getData().getSlicesList().stream()
              .filter(slice -> slice.getGraph() == graphIndex && slice.hasRequests())
              .map(EdgeSlice::getRequests)
              .toList();
      if (!requests.isEmpty() || (graph == DerivationTask.INPUT && task.step.hasEdgeList())) {
        long wordCount = IndexSet.countWords(task.getGraph(graph));
        long end =
            Math.min(
                task.getGraph(graph).getVertexCount(), task.getShareEnd(wordCount) * Long.SIZE);
        for (long first = task.getShareStart(wordCount) * Long.SIZE; first < end; ) {
          try (ValueWindow window = new ValueWindow(task, graph, first)) {
            first = window.loadValues(end);
            window.writeResponses(requests);
          }
        }
      }
    }
  }

  @Override
  public NextStep finishStage(DerivationTask planner, PreparationResult results) {
    return planReader(
        planner, planner.createNextState(DerivationStageKind.LOOK_UP_VERTICES, results));
  }

  private static NextStep planReader(DerivationTask planner, PreparationState.Builder state) {
    DerivationStageState.Builder stage = DerivationTask.getStageBuilder(state);
    int taskCount = stage.getFirstEdgesCount() - 1;
    if (!stage.hasReaderKind()) {
      state
          .setPhase(PreparationPhase.READ_GRAPH)
          .setSmallIdLimit(
              IdBitmap.chooseIdLimit(planner.task.getContext(), planner.countRecords()));
      return DerivationTask.planTasks(state, taskCount);
    }
    stage.setKind(stage.getReaderKind());
    // The last task of an export writes the vertices without edges.
    return DerivationTask.planTasks(state, planner.step.hasEdgeList() ? taskCount + 1 : taskCount);
  }

  private static long getFirstSliceKey(int graph, int taskIndex) {
    return ((long) graph << SLICE_KEY_FIELD_BITS | taskIndex) << SLICE_KEY_FIELD_BITS;
  }

  private static void requestEndpoints(DerivationTask task, int graph, long firstEdge, long endEdge)
      throws IOException {
    long key = getFirstSliceKey(graph, task.task.getTaskIndex());
    long vertexCount = task.getGraph(graph).getVertexCount();
    // An export needs the requests to find the vertices without edges.
    if (!task.step.hasEdgeList()
        && !usesStrings(task)
        && vertexCount
            <= Math.min(
                MAX_BROADCAST_VERTICES_PER_EDGE * (endEdge - firstEdge),
                Math.min(MAX_SLICE_CAPACITY, task.task.getMemoryBytes(3) / Long.BYTES))) {
      task.result
          .addSlicesBuilder()
          .setGraph(graph)
          .setFirstEdge(firstEdge)
          .setEndEdge(endEdge)
          .setKey(key);
      return;
    }
    long usefulCount =
        Math.min(MAX_SLICE_CAPACITY - MIN_SLICE_CAPACITY, 2 * (endEdge - firstEdge))
            + MIN_SLICE_CAPACITY;
    int maxWordCount =
        Math.clamp(
            task.task.getMemoryBytes(1) / BYTES_PER_WORD, MIN_SLICE_CAPACITY, (int) usefulCount);
    long maxIndexCount =
        Math.min(
            MAX_SLICE_CAPACITY,
            usesStrings(task)
                ? StringEdges.getMaxBytes(task) / ESTIMATED_BYTES_PER_STRING
                : task.task.getMemoryBytes(2) / Long.BYTES);
    RecordBatch batch = new RecordBatch();
    try (EdgeCursor edges = new EdgeCursor(task, graph, firstEdge, endEdge)) {
      for (long start = firstEdge; edges.readBatch(batch); start = edges.getNextEdge(), key++) {
        try (IndexSet endpoints =
                new IndexSet(task.task.getBufferManager(), task.getGraph(graph), maxWordCount);
            RecordSorter words = new RecordSorter(task.task, 3)) {
          do {
            endpoints.addEndpoints(batch);
          } while (endpoints.hasRoomForBatch()
              && endpoints.getIndexCount() < maxIndexCount
              && edges.readBatch(batch));
          endpoints.scanWords(key, words);
          task.result
              .addSlicesBuilder()
              .setGraph(graph)
              .setFirstEdge(start)
              .setEndEdge(edges.getNextEdge())
              .setKey(key)
              .setWordCount(endpoints.getWordCount())
              .setRequests(RunWriter.writeRun(task.task, task.task.getMemoryBytes(16), words));
        }
      }
    }
  }
}
