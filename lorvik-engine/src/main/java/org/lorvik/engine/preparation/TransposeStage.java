package org.lorvik.engine.preparation;

import java.io.IOException;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.PreparationPhase;
import org.lorvik.engine.proto.PreparationResult;

/** Shuffles the out-edges as (target index, source index), from which the in-edges are written. */
final class TransposeStage implements PreparationStage {
  @Override
  public PreparationResult runTask(PreparationTask task) throws IOException {
    StoredGraph graph = task.openGraph();
    try (EdgePrefetcher prefetcher = new EdgePrefetcher(task, graph, EdgeDirection.OUT, true);
        RecordSorter sorter = RecordSorter.createForShuffle(task, 12)) {
      task.forEachItem(
          _ -> {
            try (PartitionEdges edges = prefetcher.takeEdges()) {
              edges.scanEdges(
                  PartitionEdges.Scope.ALL,
                  batch -> {
                    batch.addToColumn(batch.values, edges.getFirstIndex());
                    sorter.addBatch(batch);
                  });
            }
          });
      return PreparationResult.newBuilder().addAllEdgeRuns(sorter.finishRuns()).build();
    }
  }

  @Override
  public NextStep finishStage(PreparationTask planner, PreparationResult results) {
    return new NextStep.RunStage(
        planner.createNextState(PreparationPhase.WRITE_ADJACENCY, results.getEdgeRunsList()));
  }
}
