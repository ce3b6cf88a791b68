package org.lorvik.engine.preparation;

import java.io.IOException;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.graph.SectionTable;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.SectionKind;

/**
 * Writes out-edges from records (source id, target index or small id), or in-edges from records
 * (target index, source index), in the format that {@link Adjacency} describes.
 */
final class AdjacencyStage implements PreparationStage {
  @Override
  public PreparationResult runTask(PreparationTask task) throws IOException {
    boolean isOut = !task.getState().hasGraph();
    StoredGraph graph = isOut ? null : task.openGraph();
    SectionTable table =
        graph == null ? task.getUnfinishedTable() : graph.getAdjacencyTable(EdgeDirection.OUT);
    boolean weighted =
        graph == null
            ? task.getState().getManifest().getProperties().getWeighted()
            : graph.isWeighted();
    long[] firstIndexes = table.getFirstElementIndexes(SectionKind.VERTEX_IDS);
    int targetBitCount = Adjacency.getTargetBitCount(firstIndexes[firstIndexes.length - 1]);
    try (ShuffleReader reader =
            task.openRuns(
                task.getState().getEdgeRunsList(),
                isOut ? task.getFirstVertexIds() : firstIndexes);
        RecordSorter edges = new RecordSorter(task, 10);
        IdBitmap smallIds = new IdBitmap();
        SectionWriter writer = new SectionWriter(task, "edges");
        AdjacencyWriter adjacency = new AdjacencyWriter(writer, targetBitCount, weighted)) {
      smallIds.readWords(task, 0, task.getState().getSmallIdLimit());
      smallIds.numberIds();
      BatchSink sink =
          batch -> {
            smallIds.convertIdsToIndexes(batch.values, batch.count);
            edges.addBatch(batch);
          };
      task.forEachItem(
          partition -> {
            reader.readBatches(partition, sink);
            SectionWriter.checkElementCount(edges.getRecordCount());
            adjacency.startPartition(table.getElementCount(SectionKind.VERTEX_IDS, partition));
            if (isOut) {
              try (VertexFinder finder = new VertexFinder(table, partition)) {
                edges.scanBatches(
                    batch -> adjacency.addEdges(batch, 0, batch.count, finder::findVertex));
              }
            } else {
              long firstIndex = firstIndexes[partition];
              edges.scanBatches(
                  batch ->
                      adjacency.addEdges(
                          batch, 0, batch.count, index -> (int) (index - firstIndex)));
            }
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
