package org.lorvik.engine.preparation.vertices;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.preparation.ids.IdBitmap;
import org.lorvik.engine.preparation.ids.IdPositions;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.preparation.task.AscendingListWriter;
import org.lorvik.engine.preparation.task.Manifests;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.preparation.task.PreparationStage;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.preparation.task.SectionWriter;
import org.lorvik.engine.proto.PreparationPhase;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.SectionColumn;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.SortedRun;

/**
 * Writes each partition's distinct vertex ids, which defines the dense indexes. Small ids also go
 * to every task of the next stage, as a bitmap. Of other ids, each chunk gets the positions of its
 * own.
 */
public final class VertexStage implements PreparationStage {
  @Override
  public PreparationResult runTask(PreparationTask task) throws IOException {
    try (SectionBuilder section = new SectionBuilder(task.getBufferManager());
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
        previous.getSmallIdLimit() > 0
            ? planner
                .createNextState(PreparationPhase.WRITE_ADJACENCY, previous.getEdgeRunsList())
                .addAllBitmapRuns(results.getBitmapRunsList())
                .addAllRunDirectories(previous.getRunDirectoriesList())
            : NumberingStage.createState(
                planner,
                results,
                results.getColumnsList().stream().mapToLong(VertexStage::countIds));
    if (previous.getSmallIdLimit() == 0) {
      // The chunks are already divided by source.
      state
          .setPhase(PreparationPhase.WRITE_ADJACENCY)
          .clearTaskBounds()
          .addAllTaskBounds(previous.getTaskBoundsList());
    }
    Manifests.addColumns(state.getManifestBuilder(), results.getColumnsList());
    return new NextStep.RunStage(state);
  }

  private static long countIds(SectionColumn column) {
    return column.getElementCountsList().stream().mapToLong(Integer::longValue).sum();
  }

  private static PreparationResult writeSmallIds(
      PreparationTask task, SectionBuilder section, SectionWriter writer) throws IOException {
    long[] firstIds =
        LongStream.concat(Arrays.stream(task.getFirstVertexIds()), LongStream.of(Long.MAX_VALUE))
            .toArray();
    try (IdBitmap ids = new IdBitmap(task.getBufferManager());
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
      return writer.commitFile().addAllBitmapRuns(runs).build();
    }
  }

  private static PreparationResult writeSortedIds(
      PreparationTask task, SectionBuilder section, SectionWriter writer) throws IOException {
    try (ShuffleReader reader =
            task.openRuns(task.getState().getIdRunsList(), task.getFirstVertexIds());
        RecordSorter origins = RecordSorter.createForShuffle(task, 6);
        IdPositions positions = new IdPositions(task, 7)) {
      long[] firstPosition = {0};
      task.forEachItem(
          partition -> {
            reader.readBatches(partition, origins);
            AscendingListWriter list = new AscendingListWriter(section);
            origins.scanBatches(
                batch -> {
                  for (int index = 0; index < batch.count; index++) {
                    list.addValue(batch.keys[index]);
                    positions.addPosition(
                        batch.values[index], firstPosition[0] + list.getCount() - 1);
                  }
                });
            origins.clearRecords();
            firstPosition[0] += list.getCount();
            writer.writeSection(section, SectionKind.VERTEX_IDS, partition, list.getCount());
          });
      List<SortedRun> runs = positions.finishRuns();
      return writer.commitFile().addAllIdRuns(runs).build();
    }
  }
}
