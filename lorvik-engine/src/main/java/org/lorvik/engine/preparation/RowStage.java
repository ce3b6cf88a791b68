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
    private final EdgePrefetcher prefetcher;
    private final RecordSorter rowsBySlot;

    private final SectionBuilder section;
    private int exportingPartition;
    private long maxEntry;
    private long previousSlot;
    private int importEntry;

    RowBuilder(PreparationTask task, StoredGraph graph, SectionWriter writer) {
      this.graph = graph;
      this.writer = writer;
      key = task.getState().getLayoutKey();
      provisionalFirstSlots = ExportStage.getProvisionalFirstSlots(graph, key);
      firstSlots = task.getUnfinishedTable().getFirstElementIndexes(SectionKind.EXPORTS);
      prefetcher = new EdgePrefetcher(task, graph, key.getDirection(), key.getWeighted());
      rowsBySlot = new RecordSorter(task, 10);

      section = new SectionBuilder();
    }

    void writePartition(int partition, ShuffleReader reader) throws IOException {
      long firstIndex = graph.getFirstVertexIndexes()[partition];
      int vertexCount = (int) (graph.getFirstVertexIndexes()[partition + 1] - firstIndex);
      exportingPartition = 0;
      maxEntry = 0;
      reader.readPartition(
          partition,
          (target, slot, weight) -> rowsBySlot.addRecord(slot, target - firstIndex, weight));
      // Entries ascend in both scans, so one counts each row's entries and the other places them.
      try (IntArray lengths = new IntArray(vertexCount);
          PartitionEdges edges = prefetcher.takeEdges()) {
        SectionWriter.checkElementCount(rowsBySlot.getRecordCount() + vertexCount);
        long localCount =
            edges.scanEdges(
                (target, vertex, _) -> {
                  lengths.incrementValue((int) (target - firstIndex));
                  maxEntry = vertex + 1;
                },
                true,
                false);
        int entryCount = SectionWriter.checkElementCount(localCount + rowsBySlot.getRecordCount());
        AscendingListWriter imports = new AscendingListWriter(section);
        rowsBySlot.scanRecords(
            (slot, row, _) -> {
              imports.addValue(toGlobalSlot(slot));
              lengths.incrementValue((int) row);
              maxEntry = vertexCount + imports.getCount();
            });
        writer.writeSection(section, SectionKind.IMPORTS, partition, imports.getCount());
        try (RowWriter rows = new RowWriter(section, key, lengths, maxEntry)) {
          edges.scanEdges(
              (target, vertex, weight) ->
                  rows.addEntry((int) (target - firstIndex), (int) vertex + 1, weight),
              true,
              false);
          previousSlot = -1;
          importEntry = vertexCount;
          rowsBySlot.scanRecords(
              (slot, row, weight) -> {
                importEntry += slot == previousSlot ? 0 : 1;
                previousSlot = slot;
                rows.addEntry((int) row, importEntry, weight);
              });
        }
        rowsBySlot.clearRecords();
        writer.writeSection(section, SectionKind.ROWS, partition, entryCount);
      }
    }

    @Override
    public void close() {
      prefetcher.close();
      rowsBySlot.close();
      section.close();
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
