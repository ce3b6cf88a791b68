package org.lorvik.engine.preparation.layout;

import java.io.IOException;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.preparation.task.PreparationStage;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.PreparationPhase;
import org.lorvik.engine.proto.PreparationResult;

/** Shuffles the out-edges as (target index, source index), from which the in-edges are written. */
public final class TransposeStage implements PreparationStage {
  @Override
  public PreparationResult runTask(PreparationTask task) throws IOException {
    StoredGraph graph = task.openGraph();
    try (EdgePrefetcher prefetcher = new EdgePrefetcher(task, graph, EdgeDirection.OUT, true);
        EntryList entries = new EntryList(task.getBufferManager(), graph.isWeighted());
        PartitionShuffle shuffle =
            new PartitionShuffle(
                task,
                graph.getFirstVertexIndexes(),
                graph.isWeighted(),
                prefetcher.countEdges(),
                8)) {
      task.forEachItem(
          _ -> {
            try (PartitionEdges edges = prefetcher.takeEdges()) {
              edges.listEdges(entries);
              shuffle.addTransposed(entries, edges.getFirstIndex());
            }
          });
      return PreparationResult.newBuilder().addAllEdgeRuns(shuffle.finishRuns()).build();
    }
  }

  @Override
  public NextStep finishStage(PreparationTask planner, PreparationResult results) {
    return new NextStep.RunStage(
        planner.createNextState(PreparationPhase.WRITE_ADJACENCY, results.getEdgeRunsList()));
  }
}
