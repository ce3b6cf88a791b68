package org.lorvik.engine.preparation;

import java.io.IOException;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;

/**
 * Writes out-edges from records (source, target) of indexes or small ids, or in-edges from records
 * (target index, source index), in the format that {@link Adjacency} describes.
 */
final class AdjacencyStage implements PreparationStage {
  @Override
  public PreparationResult runTask(PreparationTask task) throws IOException {
    PreparationState state = task.getState();
    boolean hasSmallIds = state.getSmallIdLimit() > 0;
    boolean weighted =
        state.hasGraph()
            ? task.openGraph().isWeighted()
            : state.getManifest().getProperties().getWeighted();
    long[] firstIndexes = task.getFirstVertexIndexes();
    int targetBitCount = Adjacency.getTargetBitCount(firstIndexes[firstIndexes.length - 1]);
    try (ShuffleReader reader =
            task.openRuns(
                state.getEdgeRunsList(), hasSmallIds ? task.getFirstVertexIds() : firstIndexes);
        RecordSorter edges = new RecordSorter(task, 10);
        IdBitmap smallIds = new IdBitmap();
        SectionWriter writer = new SectionWriter(task, "edges");
        AdjacencyWriter adjacency = new AdjacencyWriter(writer, targetBitCount, weighted)) {
      if (task.getStringIdCount() > 0) {
        GeneratedAdjacencyStage.writeIds(task, firstIndexes, writer);
      }
      smallIds.readWords(task, 0, state.getSmallIdLimit());
      smallIds.numberIds();
      BatchSink sink =
          batch -> {
            smallIds.convertIdsToIndexes(batch.keys, batch.count);
            smallIds.convertIdsToIndexes(batch.values, batch.count);
            edges.addBatch(batch);
          };
      task.forEachItem(
          partition -> {
            reader.readBatches(partition, sink);
            SectionWriter.checkElementCount(edges.getRecordCount());
            long firstIndex = firstIndexes[partition];
            adjacency.startPartition((int) (firstIndexes[partition + 1] - firstIndex));
            edges.scanBatches(
                batch ->
                    adjacency.addEdges(batch, 0, batch.count, index -> (int) (index - firstIndex)));
            edges.clearRecords();
            adjacency.finishPartition(partition);
          });
      return writer.commitFile().build();
    }
  }

  @Override
  public NextStep finishStage(PreparationTask planner, PreparationResult results)
      throws IOException {
    return Manifests.publishManifest(planner, results.getColumnsList());
  }
}
