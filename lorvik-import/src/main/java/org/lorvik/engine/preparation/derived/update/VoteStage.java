package org.lorvik.engine.preparation.derived.update;

import java.io.IOException;
import org.lorvik.engine.preparation.derived.scan.DerivationStage;
import org.lorvik.engine.preparation.derived.scan.DerivationTask;
import org.lorvik.engine.preparation.derived.scan.MappedEdges;
import org.lorvik.engine.preparation.derived.scan.TaskPositions;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.preparation.task.TaskBounds;
import org.lorvik.engine.proto.DerivationStageKind;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.formats.generator.SplitMix;

/**
 * Lets each added edge of a clustered graph vote for the partitions of its new endpoints, as
 * placement_runs (rank, vote). A vote is an old neighbor's partition. Between two new vertices it
 * is the partition count plus a hash of the target, so that the pages of a new site mostly agree.
 */
public final class VoteStage implements DerivationStage {
  @Override
  public void runTask(DerivationTask task) throws IOException {
    TaskPositions positions = new TaskPositions(task.stage);
    int partitionCount = task.getGraph().getPartitionCount();
    try (RecordSorter votes = RecordSorter.createForShuffle(task.task, 10)) {
      MappedEdges.scanEdges(
          task,
          DerivationTask.ADDED,
          edges -> {
            for (int index = 0; index < edges.count; index++) {
              // The value of an old vertex is its partition, and that of a new one its complemented
              // position.
              long source = edges.keys[index];
              long target = edges.values[index];
              long vote =
                  source < 0 && target < 0
                      ? partitionCount + (SplitMix.mixBits(positions.getRank(~target)) >>> 2)
                      : Math.max(source, target);
              if (source < 0) {
                votes.addRecord(positions.getRank(~source), vote, RecordSink.UNIT_WEIGHT);
              }
              if (target < 0) {
                votes.addRecord(positions.getRank(~target), vote, RecordSink.UNIT_WEIGHT);
              }
            }
          });
      task.result.addAllPlacementRuns(votes.finishRuns());
    }
  }

  @Override
  public NextStep finishStage(DerivationTask planner, PreparationResult results) {
    PreparationState.Builder state =
        planner.createNextState(DerivationStageKind.PLACE_NEW_VERTICES, results);
    DerivationTask.getStageBuilder(state)
        .getDataBuilder()
        .clearValueRuns()
        .clearResponseRuns()
        .clearSlices();
    return TaskBounds.assignTasks(
        state, planner.chooseTaskCount(), planner.getGraph().getPartitionCount(), _ -> 1);
  }
}
