package org.lorvik.engine.preparation.order;

import java.io.IOException;
import java.util.stream.LongStream;
import org.lorvik.engine.graph.IdMap;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.preparation.task.AscendingListWriter;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.preparation.task.SectionWriter;
import org.lorvik.engine.proto.RunKind;
import org.lorvik.engine.proto.SectionKind;

/** The steps that number the vertices: by partition, and within a partition by id. */
final class VertexIndexes {
  /** By partition, the index of the task's next vertex in it. */
  private final long[] nextIndexes;

  /** The indexes of the current id range's vertices. */
  private final LongArray indexes;

  private final CountingShuffle responses;
  private int vertexCount;
  private long currentIndex;

  private VertexIndexes(long[] nextIndexes, LongArray indexes, CountingShuffle responses) {
    this.nextIndexes = nextIndexes;
    this.indexes = indexes;
    this.responses = responses;
  }

  /** Stores the partitions' ids, and tells each task where its ids start in each partition. */
  static void writePartitionIds(ClusteringTask task) throws IOException {
    PreparationTask context = task.getContext();
    try (ShuffleReader reader = context.openRuns(task.listRuns(RunKind.SHUFFLE), listItems(task));
        SectionBuilder section = new SectionBuilder(task.getBufferManager());
        SectionWriter writer = new SectionWriter(context, "partition-ids")) {
      task.shuffleRecords(
          RunKind.SHUFFLE,
          offsets ->
              context.forEachItem(
                  partition -> {
                    AscendingListWriter ids = new AscendingListWriter(section);
                    readIds(reader, partition, ids, offsets);
                    writer.writeSection(
                        section, SectionKind.PARTITION_IDS, partition, ids.getCount());
                  }));
      task.commitSections(writer);
    }
  }

  /** Stores each vertex's index, and sends it to its chunks in the order of their ids. */
  static void writeIndexes(ClusteringTask task) throws IOException {
    PreparationTask context = task.getContext();
    long[] nextIndexes = context.getUnfinishedTable().getFirstVertexIndexes();
    task.readRecords(
        RunKind.SHUFFLE,
        task.getIndex(),
        task.getIndex() + 1L,
        batch -> {
          for (int index = 0; index < batch.count; index++) {
            nextIndexes[(int) batch.values[index]] += batch.weights[index];
          }
        });
    try (ShuffleReader reader =
            context.openRuns(task.listOwnRuns(RunKind.PLACEMENTS), listItems(task));
        LongArray indexes = new LongArray(task.getBufferManager(), 0);
        CountingShuffle responses =
            new CountingShuffle(context, context.getState().getInputChunksCount(), 8);
        SectionBuilder section = new SectionBuilder(task.getBufferManager());
        SectionWriter writer = new SectionWriter(context, "indexes")) {
      VertexIndexes numbering = new VertexIndexes(nextIndexes, indexes, responses);
      context.forEachItem(
          range -> {
            numbering.vertexCount = 0;
            reader.readBatches(range, numbering::addPlacements);
            IdMap.appendIndexes(section, indexes.getBuffer().getAddress(), numbering.vertexCount);
            writer.writeSection(section, SectionKind.VERTEX_INDEXES, range, numbering.vertexCount);
          });
      task.addRuns(RunKind.RESPONSES, responses.finishRuns());
      task.commitSections(writer);
    }
  }

  private static long[] listItems(ClusteringTask task) {
    return LongStream.range(0, task.getState().getPartitionCount()).toArray();
  }

  /** Reads a partition's ids, and adds a record (task, partition, offset) for each task. */
  private static void readIds(
      ShuffleReader reader, int partition, AscendingListWriter ids, RecordSink offsets)
      throws IOException {
    long[] previousTask = {-1};
    reader.readBatches(
        partition,
        batch -> {
          for (int index = 0; index < batch.count; index++) {
            if (batch.weights[index] != previousTask[0]) {
              previousTask[0] = batch.weights[index];
              offsets.addRecord(previousTask[0], partition, ids.getCount() + index);
            }
          }
          ids.addValues(batch.values, batch.count);
        });
  }

  /** Replaces the placements by records (chunk, vertex index). */
  private void addPlacements(RecordBatch batch) throws IOException {
    indexes.reserveLength(vertexCount + batch.count);
    int count = 0;
    for (int index = 0; index < batch.count; index++) {
      int value = (int) batch.values[index];
      if (value % 2 == 1) {
        currentIndex = nextIndexes[value / 2]++;
        indexes.setValue(vertexCount++, currentIndex);
      } else {
        batch.keys[count] = value / 2;
        batch.values[count++] = currentIndex;
      }
    }
    batch.count = count;
    responses.addBatch(batch);
  }
}
