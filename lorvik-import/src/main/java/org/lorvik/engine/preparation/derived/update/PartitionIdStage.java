package org.lorvik.engine.preparation.derived.update;

import java.io.IOException;
import java.util.stream.LongStream;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.preparation.derived.scan.DerivationStage;
import org.lorvik.engine.preparation.derived.scan.DerivationTask;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.preparation.task.AscendingListWriter;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.preparation.task.SectionWriter;
import org.lorvik.engine.proto.DerivationStageKind;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.SectionKind;

/**
 * Writes the ids of a clustered graph's partitions, and placement_runs (rank, partition, offset in
 * it).
 */
public final class PartitionIdStage implements DerivationStage {
  @Override
  public void runTask(DerivationTask task) throws IOException {
    long[] partitions = LongStream.range(0, task.getGraph().getPartitionCount()).toArray();
    try (ShuffleReader runs =
            task.task.openRuns(task.stage.getData().getPlacementRunsList(), partitions);
        RecordSorter members = new RecordSorter(task.task, 3);
        RecordSorter offsets = RecordSorter.createForShuffle(task.task, 8);
        SectionBuilder section = new SectionBuilder(task.task.getBufferManager());
        SectionWriter writer = new SectionWriter(task.task, "partition-ids")) {
      task.task.forEachItem(
          partition -> {
            runs.readBatches(partition, members);
            AscendingListWriter ids = new AscendingListWriter(section);
            members.scanRecords(
                (_, rank, id) -> {
                  offsets.addRecord(rank, partition, ids.getCount());
                  ids.addValue(id);
                });
            members.clearRecords();
            writer.writeSection(section, SectionKind.PARTITION_IDS, partition, ids.getCount());
          });
      task.result.addAllPlacementRuns(offsets.finishRuns());
      task.output.addAllColumns(writer.commitFile().getColumnsList());
    }
  }

  @Override
  public NextStep finishStage(DerivationTask planner, PreparationResult results) {
    return RenumberingStage.planStage(
        planner,
        PlacementStage.replacePlacementRuns(
            planner, DerivationStageKind.RENUMBER_VERTICES, results),
        planner
            .getGraph()
            .getAdjacencyTable(EdgeDirection.OUT)
            .getFirstElementIndexes(SectionKind.TARGETS));
  }
}
