package org.lorvik.engine.preparation.derived.scan;

import java.io.IOException;
import java.util.List;
import org.lorvik.engine.graph.ReadAhead;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.proto.DerivationStageKind;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;

/**
 * Starts a {@link VertexLookup} whose values are the graph's own ids. An import also copies the
 * dictionary.
 */
public final class IdRequestStage implements DerivationStage {
  /** {@code firstEdges} are the bounds of the tasks that read the edges. */
  public static NextStep planStage(DerivationTask planner, List<Long> firstEdges) {
    PreparationState.Builder state = planner.createFirstState(DerivationStageKind.REQUEST_IDS);
    DerivationTask.getStageBuilder(state).addAllFirstEdges(firstEdges);
    return DerivationTask.planTasks(state, firstEdges.size() - 1);
  }

  @Override
  public void runTask(DerivationTask task) throws IOException {
    boolean hasDictionary = task.getGraph().getDictionary() != null;
    if (!hasDictionary || !task.step.hasEdgeList()) {
      writeIds(task);
    }
    if (hasDictionary && !task.step.hasEdgeList()) {
      copyDictionary(task);
    }
    VertexLookup.requestEndpoints(task);
  }

  @Override
  public NextStep finishStage(DerivationTask planner, PreparationResult results) {
    return VertexLookup.planStage(
        planner,
        planner.createNextState(DerivationStageKind.LOOK_UP_VERTICES, results),
        planner.step.hasEdgeList() ? DerivationStageKind.EXPORT_EDGES : null);
  }

  private static void writeIds(DerivationTask task) throws IOException {
    StoredGraph graph = task.getGraph();
    long[] firstIndexes = graph.getFirstVertexIndexes();
    try (AscendingRunWriter values = new AscendingRunWriter(task.task)) {
      ReadAhead.loadPartitions(
          (int) task.getShareStart(graph.getPartitionCount()),
          (int) task.getShareEnd(graph.getPartitionCount()),
          partition -> {
            try (NativeBuffer ids =
                graph.getAdjacencyTable(EdgeDirection.OUT).loadVertexIds(partition)) {
              for (long index = firstIndexes[partition];
                  index < firstIndexes[partition + 1];
                  index++) {
                values.addRecord(
                    index, NativeMemory.getLong(ids.getAddress(), index - firstIndexes[partition]));
              }
            }
          });
      task.result.addAllValueRuns(values.finishRuns());
    }
  }

  private static void copyDictionary(DerivationTask task) throws IOException {
    long vertexCount = task.getGraph().getVertexCount();
    try (SortedIds ids = new SortedIds(task.getGraph());
        DictionaryWriter dictionary = new DictionaryWriter(task)) {
      for (long rank = task.getShareStart(vertexCount), end = task.getShareEnd(vertexCount);
          rank < end;
          rank++) {
        dictionary.addString(ids.getKey(rank));
      }
      dictionary.commitFile();
    }
  }
}
