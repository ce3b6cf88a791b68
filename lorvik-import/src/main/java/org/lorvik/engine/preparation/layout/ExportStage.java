package org.lorvik.engine.preparation.layout;

import java.io.IOException;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.task.Manifests;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.preparation.task.PreparationStage;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.PreparationPhase;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;

/** Passes the stored edges of each partition to an {@link ExportWriter}. */
public final class ExportStage implements PreparationStage {
  @Override
  public PreparationResult runTask(PreparationTask task) throws IOException {
    StoredGraph graph = task.openGraph();
    LayoutKey key = task.getState().getLayoutKey();
    try (EdgePrefetcher prefetcher =
            new EdgePrefetcher(task, graph, PartitionEdges.getDirection(key), key.getWeighted());
        ExportWriter exports =
            new ExportWriter(task, graph.getFirstVertexIndexes(), prefetcher.countEdges(), 8)) {
      BatchSink sink = exports.groupRecords();
      task.forEachItem(
          _ -> {
            try (PartitionEdges edges = prefetcher.takeEdges()) {
              edges.scanBatches(sink);
            }
            exports.finishPartition();
          });
      return exports.commitFiles().build();
    }
  }

  @Override
  public NextStep finishStage(PreparationTask planner, PreparationResult results) {
    PreparationState.Builder state =
        planner
            .createNextState(PreparationPhase.BUILD_ROWS, results.getEdgeRunsList())
            .addAllRetainedEdgeRuns(results.getRetainedEdgeRunsList());
    Manifests.addColumns(state.getManifestBuilder(), results.getColumnsList());
    return HubSampler.planRepetition(planner, results).orElse(new NextStep.RunStage(state));
  }
}
