package org.lorvik.engine.preparation.derived.update;

import java.io.IOException;
import java.util.Arrays;
import org.lorvik.engine.preparation.derived.scan.DerivationTask;
import org.lorvik.engine.preparation.derived.scan.TaskPositions;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.preparation.task.SectionWriter;

/** Reads the vertices of {@link VertexMergeStage} for a task's id ranges. */
final class MergedVertices implements AutoCloseable {
  final long[] firstRanks;
  final long[] firstPositions;
  final TaskPositions positions;
  private final boolean hasStringIds;
  private final ShuffleReader reader;

  MergedVertices(DerivationTask task) throws IOException {
    positions = new TaskPositions(task.stage);
    firstRanks = task.stage.getFirstRanksList().stream().mapToLong(Long::longValue).toArray();
    firstPositions = Arrays.stream(firstRanks).map(positions::getPosition).toArray();
    hasStringIds = task.getGraph().getDictionary() != null;
    reader = task.task.openRuns(task.stage.getData().getVertexRunsList(), firstPositions);
  }

  int getVertexCount(int range) {
    return SectionWriter.checkElementCount(firstRanks[range + 1] - firstRanks[range]);
  }

  /** Passes the next range's records (rank, id, old index), in ascending order. */
  void readRange(int range, BatchSink sink) throws IOException {
    reader.readBatches(
        range,
        batch -> {
          positions.convertToRanks(batch.keys, batch.count);
          if (hasStringIds) {
            System.arraycopy(batch.keys, 0, batch.values, 0, batch.count);
          }
          sink.addBatch(batch);
        });
  }

  @Override
  public void close() {
    reader.close();
  }
}
