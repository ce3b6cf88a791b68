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
    private long entryCount;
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
      // Only weights distinguish the entries of parallel edges, and so need an order.
      rowsBySlot =
          key.getWeighted() ? new RecordSorter(task, 10) : RecordSorter.createForShuffle(task, 10);

      section = new SectionBuilder();
    }

    void writePartition(int partition, ShuffleReader reader) throws IOException {
      long firstIndex = graph.getFirstVertexIndexes()[partition];
      int vertexCount = (int) (graph.getFirstVertexIndexes()[partition + 1] - firstIndex);
      exportingPartition = 0;
      maxEntry = 0;
      reader.readBatches(
          partition,
          batch -> {
            batch.swapKeysAndValues();
            rowsBySlot.addBatch(batch);
          });
      entryCount = rowsBySlot.getRecordCount();
      // Entries ascend in both scans, so one counts each row's entries and the other places them.
      try (IntArray lengths = new IntArray(vertexCount);
          PartitionEdges edges = prefetcher.takeEdges()) {
        SectionWriter.checkElementCount(entryCount + vertexCount);
        edges.scanEdges(
            batch -> {
              lengths.countKeys(batch, firstIndex);
              maxEntry = batch.values[batch.count - 1] + 1;
              entryCount += batch.count;
            },
            true,
            false);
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
        writer.writeSection(section, SectionKind.IMPORTS, partition, imports.getCount());
        try (RowWriter rows = new RowWriter(section, key, lengths, maxEntry)) {
          edges.scanEdges(
              batch -> {
                batch.addToColumn(batch.values, 1);
                rows.addEntries(batch, firstIndex);
              },
              true,
              false);
          previousSlot = -1;
          importEntry = vertexCount;
          rowsBySlot.scanBatches(
              batch -> {
                convertSlotsToEntries(batch.keys, batch.count);
                batch.swapKeysAndValues();
                rows.addEntries(batch, firstIndex);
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
