package org.lorvik.engine.preparation.order;

import java.io.IOException;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.preparation.task.AscendingListWriter;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.preparation.task.SectionWriter;
import org.lorvik.engine.proto.RunKind;
import org.lorvik.engine.proto.SectionKind;

/**
 * Stores the distinct ids of a task's id ranges, and gives each the partition that its {@link
 * PartitionVotes} elect. For {@link VertexIndexes} it keeps <i>placements</i>: records (id range,
 * value), whose values are 2p + 1 for each vertex's partition p, followed by 2c for each of its
 * chunks c.
 */
final class VertexPlacement {
  private final int partitionCount;
  private final CountingShuffle partitionIds;
  private final BatchSink placementSink;
  private final RecordBatch placedIds = new RecordBatch();
  private final RecordBatch placements = new RecordBatch();

  // The current vertex.
  private final int[] chunks;
  private int chunkCount;
  private long id;
  private int vote = Integer.MAX_VALUE;

  private VertexPlacement(
      ClusteringTask task, CountingShuffle partitionIds, BatchSink placementSink) {
    this.partitionIds = partitionIds;
    this.placementSink = placementSink;
    partitionCount = task.getState().getPartitionCount();
    chunks = new int[task.getContext().getState().getInputChunksCount()];
  }

  /** Also shuffles records (partition, id, task). */
  static void placeVertices(ClusteringTask task) throws IOException {
    PreparationTask context = task.getContext();
    try (ShuffleReader reader =
            context.openRuns(context.getState().getIdRunsList(), context.getFirstVertexIds());
        RecordSorter votes = RecordSorter.createForShuffle(context, 6);
        CountingShuffle partitionIds =
            new CountingShuffle(context, task.getState().getPartitionCount(), 6);
        SectionBuilder section = new SectionBuilder(task.getBufferManager());
        SectionWriter writer = new SectionWriter(context, "ids")) {
      task.writeOwnRun(
          RunKind.PLACEMENTS,
          sink -> {
            VertexPlacement placement = new VertexPlacement(task, partitionIds, sink);
            context.forEachItem(
                range -> {
                  reader.readBatches(range, votes);
                  AscendingListWriter ids = new AscendingListWriter(section);
                  votes.scanBatches(
                      batch -> {
                        ids.addValues(batch.keys, batch.count);
                        placement.addVotes(range, batch);
                      });
                  placement.finishVertex(range);
                  votes.clearRecords();
                  writer.writeSection(section, SectionKind.VERTEX_IDS, range, ids.getCount());
                });
            placement.placements.flushRecords(sink);
            placement.placedIds.flushRecords(partitionIds);
          });
      task.addRuns(RunKind.SHUFFLE, partitionIds.finishRuns());
      task.commitSections(writer);
    }
  }

  private void addVotes(int range, RecordBatch votes) throws IOException {
    for (int index = 0; index < votes.count; index++) {
      if (votes.keys[index] != id) {
        finishVertex(range);
        id = votes.keys[index];
      }
      chunks[chunkCount++] = PartitionVotes.getChunk(votes.values[index]);
      vote = Math.min(vote, PartitionVotes.decodeVote(votes.values[index]));
    }
  }

  private void finishVertex(int range) throws IOException {
    if (chunkCount == 0) {
      return;
    }
    int partition = PartitionVotes.getPartition(vote, id, partitionCount);
    placedIds.addRecord(partition, id, RecordSink.UNIT_WEIGHT, partitionIds);
    placements.addRecord(range, 2L * partition + 1, RecordSink.UNIT_WEIGHT, placementSink);
    for (int index = 0; index < chunkCount; index++) {
      placements.addRecord(range, 2L * chunks[index], RecordSink.UNIT_WEIGHT, placementSink);
    }
    chunkCount = 0;
    vote = Integer.MAX_VALUE;
  }
}
