package org.lorvik.engine.preparation;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.proto.PreparationPhase;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.SectionKind;

/** Writes each partition's distinct vertex ids, which defines the dense indexes. */
final class VertexStage implements PreparationStage {
  @Override
  public PreparationResult runTask(PreparationTask task) throws IOException {
    long[] firstIds = task.getFirstVertexIds();
    List<Long> inEdgeCounts = new ArrayList<>();
    try (ShuffleReader edges = task.openRuns(task.getState().getEdgeRunsList(), firstIds);
        ShuffleReader otherIds = task.openRuns(task.getState().getIdRunsList(), firstIds);
        RecordSorter ids = new RecordSorter(task, 10);
        SectionBuilder section = new SectionBuilder();
        SectionWriter writer = new SectionWriter(task, "ids")) {
      task.forEachPartition(
          partition -> {
            DistinctKeySink sink = new DistinctKeySink(ids);
            edges.readPartition(partition, sink);
            inEdgeCounts.add(sink.getRecordCount());
            otherIds.readPartition(partition, sink);
            AscendingListWriter list = new AscendingListWriter(section);
            ids.scanRecords((id, _, _) -> list.addValue(id));
            ids.clearRecords();
            writer.writeSection(section, SectionKind.VERTEX_IDS, partition, list.getCount());
          });
      return writer.commitFile().addAllEdgeCounts(inEdgeCounts).build();
    }
  }

  @Override
  public NextStep finishStage(PreparationTask planner, PreparationResult results) {
    PreparationState.Builder state =
        planner
            .createNextState(PreparationPhase.INDEX_TARGETS, planner.getState().getEdgeRunsList())
            .clearRunDirectories()
            .addAllRunDirectories(planner.getState().getRunDirectoriesList());
    Manifests.addColumns(state.getManifestBuilder(), results.getColumnsList());
    return TaskBounds.assignTasks(
        planner.getContext(), state, results.getEdgeCountsCount(), results::getEdgeCounts);
  }
}
