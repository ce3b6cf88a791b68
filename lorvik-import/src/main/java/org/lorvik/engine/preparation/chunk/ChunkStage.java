package org.lorvik.engine.preparation.chunk;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.lorvik.engine.preparation.ids.IdPositions;
import org.lorvik.engine.preparation.order.Clustering;
import org.lorvik.engine.preparation.order.PartitionVotes;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RowSink;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.preparation.task.PreparationStage;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.proto.PreparationPhase;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;

/**
 * Builds chunks from the edges of consecutive partitions, in partition order. Most targets of such
 * edges are in the same partitions, so the chunks have few distinct ids.
 */
public final class ChunkStage implements PreparationStage {
  @Override
  public PreparationResult runTask(PreparationTask task) throws IOException {
    PreparationResult.Builder result = PreparationResult.newBuilder();
    long[] firstIds = task.getFirstVertexIds();
    PreparationState state = task.getState();
    PartitionVotes votes = state.hasClustering() ? new PartitionVotes(state.getClustering()) : null;
    try (ShuffleReader edges =
            state.hasClustering()
                ? Clustering.openRows(task)
                : task.openRuns(state.getEdgeRunsList(), firstIds);
        ShuffleReader vertices = task.openRuns(task.getState().getIdRunsList(), firstIds);
        IdChunkBuilder chunks = new IdChunkBuilder(task, result, votes)) {
      RowSink edgeSink = votes == null ? chunks : Clustering.createRowDecoder(chunks);
      task.forEachItem(
          partition -> {
            chunks.startPartition(partition);
            long previousEdgeCount = chunks.getEdgeCount();
            edges.readRows(partition, edgeSink);
            result.addPartitionEdgeCounts(chunks.getEdgeCount() - previousEdgeCount);
            vertices.readBatches(partition, chunks::addVertexBatch);
          });
      addStringIds(task, chunks);
      chunks.finishChunk();
    }
    return result.build();
  }

  @Override
  public NextStep finishStage(PreparationTask planner, PreparationResult results) {
    PreparationState.Builder state =
        planner.createNextState(PreparationPhase.COLLECT_VERTICES, List.of());
    state.addAllIdRuns(results.getIdRunsList()).addAllInputChunks(results.getInputChunksList());
    state.setMaxPartitionEdgeCount(Collections.max(results.getPartitionEdgeCountsList()));
    for (int chunk = 0; chunk < state.getInputChunksCount(); chunk++) {
      state
          .getIdRunsBuilder(chunk)
          .setValueBase(
              planner.getState().hasClustering()
                  ? PartitionVotes.getValueBase(chunk)
                  : IdPositions.getFirstOrigin(chunk));
    }
    return new NextStep.RunStage(state);
  }

  /** Every position in the dictionary is a vertex, even one without edges. */
  private static void addStringIds(PreparationTask task, IdChunkBuilder chunks) throws IOException {
    long[] firstIds = task.getFirstDenseIds(task.getStringIdCount());
    RecordBatch batch = new RecordBatch();
    BatchSink sink = chunks::addVertexBatch;
    for (long id = firstIds[task.getFirstItem()]; id < firstIds[task.getEndItem()]; id++) {
      batch.addRecord(id, 0, RecordSink.UNIT_WEIGHT, sink);
    }
    batch.flushRecords(sink);
  }
}
