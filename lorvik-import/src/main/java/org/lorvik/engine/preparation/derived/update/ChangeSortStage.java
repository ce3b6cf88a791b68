package org.lorvik.engine.preparation.derived.update;

import java.io.IOException;
import org.lorvik.engine.preparation.derived.scan.DerivationStage;
import org.lorvik.engine.preparation.derived.scan.DerivationTask;
import org.lorvik.engine.preparation.derived.scan.MappedEdges;
import org.lorvik.engine.preparation.derived.scan.VertexLookup;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.proto.DerivationStageKind;
import org.lorvik.engine.proto.PreparationResult;

/**
 * Shuffles the changes as records (source index, 2 * target index + 1 if the edge is added,
 * weight).
 */
public final class ChangeSortStage implements DerivationStage {
  @Override
  public void runTask(DerivationTask task) throws IOException {
    try (RecordSorter changes = RecordSorter.createForShuffle(task.task, 10)) {
      MappedEdges.scanEdges(
          task,
          DerivationTask.ADDED,
          edges -> {
            for (int index = 0; index < edges.count; index++) {
              edges.values[index] = 2 * edges.values[index] + 1;
            }
            changes.addBatch(edges);
          });
      MappedEdges.scanEdges(
          task,
          DerivationTask.REMOVED,
          edges -> {
            for (int index = 0; index < edges.count; index++) {
              if (edges.keys[index] != VertexLookup.NO_VALUE
                  && edges.values[index] != VertexLookup.NO_VALUE) {
                changes.addRecord(
                    edges.keys[index], 2 * edges.values[index], RecordSink.UNIT_WEIGHT);
              }
            }
          });
      task.result.addAllChangeRuns(changes.finishRuns());
    }
  }

  @Override
  public NextStep finishStage(DerivationTask planner, PreparationResult results) {
    return new NextStep.RunStage(
        planner
            .createNextState(DerivationStageKind.MERGE_EDGES, results)
            .clearTaskBounds()
            .addAllTaskBounds(planner.stage.getFirstPartitionsList()));
  }
}
