package org.lorvik.engine.preparation;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.proto.PreparationPhase;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.SortedRun;

/**
 * Writes each partition's distinct vertex ids, which defines the dense indexes. Small ids also go
 * to every task of the next stage, as a bitmap.
 */
final class VertexStage implements PreparationStage {
  @Override
  public PreparationResult runTask(PreparationTask task) throws IOException {
    long[] firstIds = task.getFirstVertexIds();
    List<Long> inEdgeCounts = new ArrayList<>();
    boolean hasSmallIds = task.getState().getSmallIdLimit() > 0;
    try (ShuffleReader edges =
            task.openRuns(hasSmallIds ? List.of() : task.getState().getEdgeRunsList(), firstIds);
        RecordSorter words = RecordSorter.createForShuffle(task, 2);
        ShuffleReader otherIds = task.openRuns(task.getState().getIdRunsList(), firstIds);
        RecordSorter ids = new RecordSorter(task, 10);
        SectionBuilder section = new SectionBuilder();
        SectionWriter writer = new SectionWriter(task, "ids")) {
      IdBitmap.WordWriter bitmap = new IdBitmap.WordWriter(words);
      task.forEachPartition(
          partition -> {
            DistinctKeySink sink = new DistinctKeySink(ids);
            edges.readPartition(partition, sink);
            inEdgeCounts.add(sink.getRecordCount());
            otherIds.readPartition(partition, sink);
            AscendingListWriter list = new AscendingListWriter(section);
            ids.scanRecords(
                (id, _, _) -> {
                  list.addValue(id);
                  if (hasSmallIds) {
                    bitmap.addId(id);
                  }
                });
            ids.clearRecords();
            writer.writeSection(section, SectionKind.VERTEX_IDS, partition, list.getCount());
          });
      bitmap.flushWord();
      List<SortedRun> runs = words.finishRuns();
      return writer.commitFile().addAllEdgeCounts(inEdgeCounts).addAllIdRuns(runs).build();
    }
  }

  @Override
  public NextStep finishStage(PreparationTask planner, PreparationResult results) {
    PreparationState.Builder state =
        planner
            .createNextState(PreparationPhase.INDEX_TARGETS, planner.getState().getEdgeRunsList())
            .addAllRunDirectories(planner.getState().getRunDirectoriesList());
    Manifests.addColumns(state.getManifestBuilder(), results.getColumnsList());
    if (state.getSmallIdLimit() > 0) {
      state.setPhase(PreparationPhase.WRITE_ADJACENCY).addAllIdRuns(results.getIdRunsList());
      return new NextStep.RunStage(state);
    }
    state.clearRunDirectories().addAllRunDirectories(planner.getState().getRunDirectoriesList());
    return TaskBounds.assignTasks(
        planner.getContext(), state, results.getEdgeCountsCount(), results::getEdgeCounts);
  }
}
