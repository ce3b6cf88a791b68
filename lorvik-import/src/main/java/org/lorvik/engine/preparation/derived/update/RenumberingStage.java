package org.lorvik.engine.preparation.derived.update;

import java.io.IOException;
import java.util.List;
import org.lorvik.engine.graph.IdMap;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.derived.scan.AscendingRunWriter;
import org.lorvik.engine.preparation.derived.scan.DerivationStage;
import org.lorvik.engine.preparation.derived.scan.DerivationTask;
import org.lorvik.engine.preparation.derived.scan.VertexLookup;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.preparation.task.AscendingListWriter;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.preparation.task.SectionWriter;
import org.lorvik.engine.preparation.task.TaskBounds;
import org.lorvik.engine.proto.DerivationResult;
import org.lorvik.engine.proto.DerivationStageKind;
import org.lorvik.engine.proto.DerivationStageState;
import org.lorvik.engine.proto.GraphProperties;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.SectionKind;

/**
 * Writes the updated graph's id ranges. It starts a {@link VertexLookup} of the new indexes for the
 * old, the added and the removed edges. The old vertices keep their order, so their edges stay
 * sorted.
 */
public final class RenumberingStage implements DerivationStage {
  /**
   * {@code firstEdges} has the number of old edges before each new partition, and then their count.
   */
  static NextStep planStage(
      DerivationTask planner, PreparationState.Builder state, long[] firstEdges) {
    DerivationStageState.Builder stage = DerivationTask.getStageBuilder(state).clearFirstEdges();
    NextStep next =
        TaskBounds.assignTasks(
            state,
            planner.chooseTaskCount(),
            firstEdges.length - 1,
            partition ->
                1
                    + firstEdges[partition + 1]
                    - firstEdges[partition]
                    + stage.getFirstRanks(partition + 1)
                    - stage.getFirstRanks(partition));
    state.getTaskBoundsList().forEach(partition -> stage.addFirstEdges(firstEdges[partition]));
    stage.addAllFirstPartitions(state.getTaskBoundsList());
    return next;
  }

  @Override
  public void runTask(DerivationTask task) throws IOException {
    writeRanges(task);
    VertexLookup.requestEndpoints(task);
    VertexLookup.requestShare(task, DerivationTask.ADDED);
    VertexLookup.requestShare(task, DerivationTask.REMOVED);
  }

  @Override
  public NextStep finishStage(DerivationTask planner, PreparationResult results) {
    PreparationState.Builder state =
        planner.createNextState(DerivationStageKind.LOOK_UP_VERTICES, results);
    List<Long> firstRanks = planner.stage.getFirstRanksList();
    List<Long> firstIds = results.getDerivation().getFirstIdsList();
    GraphProperties.Builder properties = state.getManifestBuilder().getPropertiesBuilder();
    // An empty range has the bound of the next one. The last range is not empty.
    for (int range = 0, idIndex = 0; range < firstRanks.size() - 1; range++) {
      properties.addFirstVertexIds(idIndex == 0 ? Long.MIN_VALUE : firstIds.get(idIndex));
      idIndex += firstRanks.get(range) < firstRanks.get(range + 1) ? 1 : 0;
    }
    DerivationTask.getStageBuilder(state)
        .clearFirstRanks()
        .getDataBuilder()
        .clearFirstIds()
        .clearVertexRuns()
        .clearAddedRuns()
        .clearRemovedRuns()
        .clearPlacementRuns();
    return VertexLookup.planStage(planner, state, DerivationStageKind.SORT_CHANGES);
  }

  private static void writeRanges(DerivationTask task) throws IOException {
    DerivationResult data = task.stage.getData();
    boolean isClustered = task.getGraph().getIdMap().isClustered();
    long[] firstIndexes =
        isClustered ? task.task.getUnfinishedTable().getFirstVertexIndexes() : new long[0];
    try (MergedVertices vertices = new MergedVertices(task);
        ShuffleReader added = task.task.openRuns(data.getAddedRunsList(), vertices.firstPositions);
        ShuffleReader removed =
            task.task.openRuns(data.getRemovedRunsList(), vertices.firstPositions);
        ShuffleReader offsets =
            task.task.openRuns(data.getPlacementRunsList(), vertices.firstRanks);
        // Only the old indexes of a clustered graph do not ascend with the ids.
        RecordSorter oldSorter = RecordSorter.createForShuffle(task.task, 6);
        AscendingRunWriter oldValues = new AscendingRunWriter(task.task);
        AscendingRunWriter addedValues = new AscendingRunWriter(task.task);
        AscendingRunWriter removedValues = new AscendingRunWriter(task.task);
        SectionBuilder section = new SectionBuilder(task.task.getBufferManager());
        SectionWriter writer = new SectionWriter(task.task, "ids")) {
      task.task.forEachItem(
          range -> {
            long firstRank = vertices.firstRanks[range];
            int count = vertices.getVertexCount(range);
            try (NativeBuffer buffer =
                task.task
                    .getBufferManager()
                    .allocateBuffer(isClustered ? (long) count * Long.BYTES : 0)) {
              long indexes = isClustered ? buffer.getAddress() : 0;
              offsets.readRecords(
                  range,
                  (rank, partition, offset) ->
                      NativeMemory.setLong(
                          indexes, rank - firstRank, firstIndexes[(int) partition] + offset));
              AscendingListWriter ids = new AscendingListWriter(section);
              vertices.readRange(
                  range,
                  batch -> {
                    if (ids.getCount() == 0) {
                      task.result.addFirstIds(batch.values[0]);
                    }
                    ids.addValues(batch.values, batch.count);
                    convertToValues(batch, batch.weights, indexes, firstRank)
                        .flushRecords(isClustered ? oldSorter : oldValues);
                  });
              for (ShuffleReader matches : List.of(added, removed)) {
                matches.readBatches(
                    range,
                    batch -> {
                      vertices.positions.convertToRanks(batch.keys, batch.count);
                      convertToValues(batch, batch.values, indexes, firstRank)
                          .flushRecords(matches.equals(added) ? addedValues : removedValues);
                    });
              }
              writer.writeSection(section, SectionKind.VERTEX_IDS, range, count);
              if (isClustered) {
                IdMap.appendIndexes(section, indexes, count);
                writer.writeSection(section, SectionKind.VERTEX_INDEXES, range, count);
              }
            }
          });
      task.result
          .addAllValueRuns(oldSorter.finishRuns())
          .addAllValueRuns(oldValues.finishRuns())
          .addAllValueRuns(addedValues.finishRuns())
          .addAllValueRuns(removedValues.finishRuns());
      task.output.addAllColumns(writer.commitFile().getColumnsList());
    }
  }

  /**
   * Replaces records whose keys are ranks by (lookup key, new index), without the new vertices.
   *
   * @param indexes the address of each new index from {@code firstRank} on, or 0 in id order
   */
  private static RecordBatch convertToValues(
      RecordBatch batch, long[] lookupKeys, long indexes, long firstRank) {
    int count = 0;
    for (int index = 0; index < batch.count; index++) {
      long rank = batch.keys[index];
      long key = lookupKeys[index];
      batch.setRecord(
          count,
          key,
          indexes == 0 ? rank : NativeMemory.getLong(indexes, rank - firstRank),
          RecordSink.UNIT_WEIGHT);
      count += key == VertexMergeStage.NEW_VERTEX ? 0 : 1;
    }
    batch.count = count;
    return batch;
  }
}
