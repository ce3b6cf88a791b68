package org.lorvik.engine.preparation;

import java.io.IOException;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.SectionKind;

/** Writes each partition's imports, and its rows of local edges and imported slots. */
final class RowStage implements PreparationStage {
  @Override
  public PreparationResult runTask(PreparationTask task) throws IOException {
    StoredGraph graph = task.openGraph();
    try (ShuffleReader reader =
            task.openRuns(task.getState().getEdgeRunsList(), graph.getFirstVertexIndexes());
        SectionWriter writer = new SectionWriter(task, "rows");
        RowBuilder builder = new RowBuilder(task, graph, writer)) {
      task.forEachPartition(partition -> builder.writePartition(partition, reader));
      return writer.commitFile().build();
    }
  }

  @Override
  public NextStep finishStage(PreparationTask planner, PreparationResult results)
      throws IOException {
    return Manifests.publishManifest(planner, results.getColumnsList());
  }

  private static final class RowBuilder implements AutoCloseable {
    private final StoredGraph graph;
    private final LayoutKey key;
    private final SectionWriter writer;
    private final long[] provisionalFirstSlots;
    private final long[] firstSlots;
    private final RecordSorter rowsBySlot;
    private final RecordSorter entriesByRow;
    private final SectionBuilder section;
    private int exportingPartition;
    private long maxEntry;

    RowBuilder(PreparationTask task, StoredGraph graph, SectionWriter writer) {
      this.graph = graph;
      this.writer = writer;
      key = task.getState().getLayoutKey();
      provisionalFirstSlots = ExportStage.getProvisionalFirstSlots(graph, key);
      firstSlots = task.getUnfinishedTable().getFirstElementIndexes(SectionKind.EXPORTS);
      rowsBySlot = new RecordSorter(task, 5);
      entriesByRow = new RecordSorter(task, 6);
      section = new SectionBuilder();
    }

    void writePartition(int partition, ShuffleReader reader) throws IOException {
      long firstIndex = graph.getFirstVertexIndexes()[partition];
      int vertexCount = (int) (graph.getFirstVertexIndexes()[partition + 1] - firstIndex);
      exportingPartition = 0;
      maxEntry = 0;
      try (IntArray lengths = new IntArray(vertexCount)) {
        try (PartitionEdges edges =
            new PartitionEdges(graph, partition, key.getDirection(), key.getWeighted())) {
          edges.scanEdges(
              (target, vertex, weight) ->
                  addEntry(lengths, target - firstIndex, vertex + 1, weight),
              true,
              false);
        }
        reader.readPartition(
            partition,
            (target, slot, weight) -> rowsBySlot.addRecord(slot, target - firstIndex, weight));
        AscendingListWriter imports = new AscendingListWriter(section);
        rowsBySlot.scanRecords(
            (slot, row, weight) -> {
              imports.addValue(toGlobalSlot(slot));
              addEntry(lengths, row, vertexCount + imports.getCount(), weight);
            });
        rowsBySlot.clearRecords();
        writer.writeSection(section, SectionKind.IMPORTS, partition, imports.getCount());
        int entryCount = SectionWriter.checkElementCount(entriesByRow.getRecordCount());
        try (RowWriter rows =
            new RowWriter(section, key, lengths, SectionWriter.checkElementCount(maxEntry))) {
          entriesByRow.scanRecords(
              (row, entry, weight) -> rows.addEntry((int) row, (int) entry, weight));
        }
        entriesByRow.clearRecords();
        writer.writeSection(section, SectionKind.ROWS, partition, entryCount);
      }
    }

    @Override
    public void close() {
      rowsBySlot.close();
      entriesByRow.close();
      section.close();
    }

    private void addEntry(IntArray lengths, long row, long entry, long weightBits)
        throws IOException {
      lengths.incrementValue((int) row);
      maxEntry = Math.max(maxEntry, entry);
      entriesByRow.addRecord(row, entry, weightBits);
    }

    /** Converts ascending provisional slots. */
    private long toGlobalSlot(long slot) {
      while (slot >= provisionalFirstSlots[exportingPartition + 1]) {
        exportingPartition++;
      }
      return slot - provisionalFirstSlots[exportingPartition] + firstSlots[exportingPartition];
    }
  }
}
