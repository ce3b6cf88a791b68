package org.lorvik.engine.preparation;

import java.io.IOException;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.ShuffleReader;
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
      task.forEachItem(partition -> builder.writePartition(partition, reader));
      return writer.commitFile().build();
    }
  }

  @Override
  public NextStep finishStage(PreparationTask planner, PreparationResult results)
      throws IOException {
    return Manifests.publishManifest(planner, results.getColumnsList());
  }

  private static final class RowBuilder implements AutoCloseable {
    private final LayoutKey key;
    private final SectionWriter writer;
    private final long[] provisionalFirstSlots;
    private final long[] firstSlots;
    private final EdgePrefetcher prefetcher;
    private final RecordSorter rowsBySlot;

    private final SectionBuilder section;
    private int exportingPartition;
    private long entryCount;
    private long maxEntry;
    private long previousSlot;
    private int importEntry;

    RowBuilder(PreparationTask task, StoredGraph graph, SectionWriter writer) {
      this.writer = writer;
      key = task.getState().getLayoutKey();
      provisionalFirstSlots = ExportStage.getProvisionalFirstSlots(graph, key);
      firstSlots = task.getUnfinishedTable().getFirstElementIndexes(SectionKind.EXPORTS);
      prefetcher = new EdgePrefetcher(task, graph, key.getDirection(), key.getWeighted());
      // Only weights distinguish the entries of parallel edges, and so need an order.
      rowsBySlot =
          key.getWeighted() ? new RecordSorter(task, 10) : RecordSorter.createForShuffle(task, 10);

      section = new SectionBuilder();
    }

    void writePartition(int partition, ShuffleReader reader) throws IOException {
      reader.readBatches(
          partition,
          batch -> {
            batch.swapKeysAndValues();
            rowsBySlot.addBatch(batch);
          });
      // Entries ascend in both scans, so one counts each row's entries and the other stores them.
      try (PartitionEdges edges = prefetcher.takeEdges();
          IntArray lengths = new IntArray(edges.getVertexCount())) {
        long importCount = countEntriesAndAppendImports(edges, lengths);
        writer.writeSection(section, SectionKind.IMPORTS, partition, importCount);
        appendRows(edges, lengths);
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

    /** Adds each row's entry count to {@code lengths}, and returns the import count. */
    private long countEntriesAndAppendImports(PartitionEdges edges, IntArray lengths)
        throws IOException {
      long firstIndex = edges.getFirstIndex();
      int vertexCount = edges.getVertexCount();
      exportingPartition = 0;
      maxEntry = 0;
      entryCount = rowsBySlot.getRecordCount();
      SectionWriter.checkElementCount(entryCount + vertexCount);
      edges.scanEdges(
          PartitionEdges.Scope.LOCAL,
          batch -> {
            lengths.countKeys(batch, firstIndex);
            maxEntry = batch.values[batch.count - 1] + 1;
            entryCount += batch.count;
          });
      SectionWriter.checkElementCount(entryCount);
      AscendingListWriter imports = new AscendingListWriter(section);
      rowsBySlot.scanBatches(
          batch -> {
            convertToGlobalSlots(batch.keys, batch.count);
            imports.addValues(batch.keys, batch.count);
            batch.swapKeysAndValues();
            lengths.countKeys(batch, firstIndex);
            maxEntry = vertexCount + imports.getCount();
          });
      return imports.getCount();
    }

    private void appendRows(PartitionEdges edges, IntArray lengths) throws IOException {
      long firstIndex = edges.getFirstIndex();
      try (RowWriter rows = new RowWriter(section, key, lengths, maxEntry)) {
        edges.scanEdges(
            PartitionEdges.Scope.LOCAL,
            batch -> {
              batch.addToColumn(batch.values, 1);
              rows.addEntries(batch, firstIndex);
            });
        previousSlot = -1;
        importEntry = edges.getVertexCount();
        rowsBySlot.scanBatches(
            batch -> {
              convertSlotsToEntries(batch.keys, batch.count);
              batch.swapKeysAndValues();
              rows.addEntries(batch, firstIndex);
            });
      }
    }

    /** Converts ascending provisional slots. */
    private void convertToGlobalSlots(long[] slots, int count) {
      int partition = exportingPartition;
      for (int index = 0; index < count; index++) {
        while (slots[index] >= provisionalFirstSlots[partition + 1]) {
          partition++;
        }
        slots[index] += firstSlots[partition] - provisionalFirstSlots[partition];
      }
      exportingPartition = partition;
    }

    /** Numbers the distinct slots of an ascending sequence. */
    private void convertSlotsToEntries(long[] slots, int count) {
      for (int index = 0; index < count; index++) {
        importEntry += Long.signum(slots[index] - previousSlot);
        previousSlot = slots[index];
        slots[index] = importEntry;
      }
    }
  }
}
