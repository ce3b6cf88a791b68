package org.lorvik.engine.preparation;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.ShuffleReader;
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
    try (SectionBuilder section = new SectionBuilder();
        SectionWriter writer = new SectionWriter(task, "ids")) {
      return task.getState().getSmallIdLimit() > 0
          ? writeSmallIds(task, section, writer)
          : writeSortedIds(task, section, writer);
    }
  }

  @Override
  public NextStep finishStage(PreparationTask planner, PreparationResult results) {
    PreparationState previous = planner.getState();
    PreparationState.Builder state =
        planner.createNextState(PreparationPhase.INDEX_TARGETS, previous.getEdgeRunsList());
    Manifests.addColumns(state.getManifestBuilder(), results.getColumnsList());
    if (state.getSmallIdLimit() > 0) {
      return new NextStep.RunStage(
          state
              .setPhase(PreparationPhase.WRITE_ADJACENCY)
              .addAllIdRuns(results.getIdRunsList())
              .addAllRunDirectories(previous.getRunDirectoriesList()));
    }
    // This stage wrote no runs for the next one.
    state.clearRunDirectories().addAllRunDirectories(previous.getRunDirectoriesList());
    return TaskBounds.assignTasks(
        planner.getContext(), state, results.getEdgeCountsCount(), results::getEdgeCounts);
  }

  private static PreparationResult writeSmallIds(
      PreparationTask task, SectionBuilder section, SectionWriter writer) throws IOException {
    long[] firstIds =
        LongStream.concat(Arrays.stream(task.getFirstVertexIds()), LongStream.of(Long.MAX_VALUE))
            .toArray();
    try (IdBitmap ids = new IdBitmap();
        RecordSorter words = RecordSorter.createForShuffle(task, 2)) {
      ids.readWords(task, firstIds[task.getFirstItem()], firstIds[task.getEndItem()]);
      task.forEachItem(
          partition -> {
            AscendingListWriter list = new AscendingListWriter(section);
            ids.forEachId(firstIds[partition], firstIds[partition + 1], list::addValue);
            writer.writeSection(section, SectionKind.VERTEX_IDS, partition, list.getCount());
          });
      ids.scanWords(words);
      List<SortedRun> runs = words.finishRuns();
      return writer.commitFile().addAllIdRuns(runs).build();
    }
  }

  private static PreparationResult writeSortedIds(
      PreparationTask task, SectionBuilder section, SectionWriter writer) throws IOException {
    long[] firstIds = task.getFirstVertexIds();
    List<Long> inEdgeCounts = new ArrayList<>();
    try (ShuffleReader edges = task.openRuns(task.getState().getEdgeRunsList(), firstIds);
        ShuffleReader otherIds = task.openRuns(task.getState().getIdRunsList(), firstIds);
        RecordSorter ids = new RecordSorter(task, 10)) {
      task.forEachItem(
          partition -> {
            DistinctKeySink sink = new DistinctKeySink(ids);
            edges.readBatches(partition, sink);
            inEdgeCounts.add(sink.getRecordCount());
            otherIds.readBatches(partition, sink);
            AscendingListWriter list = new AscendingListWriter(section);
            ids.scanBatches(batch -> list.addValues(batch.keys, batch.count));
            ids.clearRecords();
            writer.writeSection(section, SectionKind.VERTEX_IDS, partition, list.getCount());
          });
      return writer.commitFile().addAllEdgeCounts(inEdgeCounts).build();
    }
  }
}
