package org.lorvik.engine.preparation;

import java.io.IOException;
import org.lorvik.engine.graph.SectionTable;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.proto.PreparationPhase;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.SectionKind;

/** Replaces target ids by dense indexes, and shuffles (source id, target index). */
final class TargetIndexStage implements PreparationStage {
  @Override
  public PreparationResult runTask(PreparationTask task) throws IOException {
    SectionTable table = task.getUnfinishedTable();
    long[] firstIndexes = table.getFirstElementIndexes(SectionKind.VERTEX_IDS);
    try (ShuffleReader reader =
            task.openRuns(task.getState().getEdgeRunsList(), task.getFirstVertexIds());
        RecordSorter edges = RecordSorter.createForShuffle(task, 12)) {
      task.forEachItem(
          partition -> {
            long firstIndex = firstIndexes[partition];
            try (VertexFinder finder = new VertexFinder(table, partition)) {
              reader.readBatches(
                  partition,
                  batch -> {
                    for (int index = 0; index < batch.count; index++) {
                      batch.keys[index] = firstIndex + finder.findVertex(batch.keys[index]);
                    }
                    batch.swapKeysAndValues();
                    edges.addBatch(batch);
                  });
            }
          });
      return PreparationResult.newBuilder().addAllEdgeRuns(edges.finishRuns()).build();
    }
  }

  @Override
  public NextStep finishStage(PreparationTask planner, PreparationResult results) {
    return TaskBounds.assignTasks(
        planner.getContext(),
        planner.createNextState(PreparationPhase.WRITE_ADJACENCY, results.getEdgeRunsList()),
        planner.getState().getManifest().getProperties().getFirstVertexIdsCount(),
        _ -> 1);
  }
}
