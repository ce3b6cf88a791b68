package org.lorvik.engine.preparation;

import java.io.IOException;
import org.lorvik.engine.graph.DeltaCoding;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.graph.SectionPacker;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.preparation.sort.RecordBatch;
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
    private final EntryList entries;
    private final RecordSorter sorter;
    private final SectionBuilder imports = new SectionBuilder();
    private final SectionPacker rows = new SectionPacker();

    RowBuilder(PreparationTask task, StoredGraph graph, SectionWriter writer) {
      this.writer = writer;
      key = task.getState().getLayoutKey();
      provisionalFirstSlots = ExportStage.getProvisionalFirstSlots(graph, key);
      firstSlots = task.getUnfinishedTable().getFirstElementIndexes(SectionKind.EXPORTS);
      prefetcher = new EdgePrefetcher(task, graph, key.getDirection(), key.getWeighted());
      entries = new EntryList(key.getWeighted());
      // Only weights distinguish the entries of parallel edges, and so need an order.
      sorter =
          key.getWeighted() ? new RecordSorter(task, 6) : RecordSorter.createForShuffle(task, 6);
    }

    void writePartition(int partition, ShuffleReader reader) throws IOException {
      long firstIndex;
      int vertexCount;
      try (PartitionEdges edges = prefetcher.takeEdges()) {
        firstIndex = edges.getFirstIndex();
        vertexCount = edges.getVertexCount();
        edges.listEdges(PartitionEdges.Scope.LOCAL, entries);
      }
      transposeLocalEdges(firstIndex);
      int localCount = entries.getCount();
      reader.readBatches(partition, batch -> addBatch(batch.keys, firstIndex, batch.values, batch));
      // The runs are in slot order, unless a stage has merged them.
      if (!isAscending(localCount)) {
        sortReferences(localCount);
      }
      int importCount = convertSlotsToEntries(localCount, vertexCount);
      writer.writeSection(imports, SectionKind.IMPORTS, partition, importCount);
      RowWriter.appendRows(rows, key, entries, vertexCount);
      writer.writePackedSection(rows, SectionKind.ROWS, partition, entries.getCount());
    }

    @Override
    public void close() {
      prefetcher.close();
      entries.close();
      sorter.close();
      imports.close();
      rows.close();
    }

    private void transposeLocalEdges(long firstIndex) {
      for (int index = 0, end = entries.getCount(); index < end; index++) {
        int source = entries.getRow(index);
        entries.setRow(index, (int) (entries.getValue(index) - firstIndex));
        entries.setValue(index, source + 1L);
      }
    }

    private void addBatch(long[] targets, long firstIndex, long[] slots, RecordBatch batch) {
      int start = entries.getCount();
      entries.setCount((long) start + batch.count);
      for (int index = 0; index < batch.count; index++) {
        entries.setEntry(
            start + index, (int) (targets[index] - firstIndex), slots[index], batch.weights[index]);
      }
    }

    private boolean isAscending(int start) {
      for (int index = start + 1, end = entries.getCount(); index < end; index++) {
        long order = entries.getValue(index) - entries.getValue(index - 1);
        if (entries.isWeighted() && order == 0) {
          order =
              2L * (entries.getRow(index) - entries.getRow(index - 1))
                  + Integer.signum(
                      Long.compare(entries.getWeight(index), entries.getWeight(index - 1)));
        }
        if (order < 0) {
          return false;
        }
      }
      return true;
    }

    private void sortReferences(int start) throws IOException {
      for (int index = start; index < entries.getCount(); index++) {
        sorter.addRecord(entries.getValue(index), entries.getRow(index), entries.getWeight(index));
      }
      entries.setCount(start);
      sorter.scanBatches(batch -> addBatch(batch.values, 0, batch.keys, batch));
      sorter.clearRecords();
    }

    /** Appends the distinct slots from {@code start} on to the imports, and returns their count. */
    private int convertSlotsToEntries(int start, int vertexCount) {
      int end = entries.getCount();
      SectionWriter.checkElementCount((long) end - start + vertexCount);
      // A difference of more than one byte passes at least 128 slots.
      long longCount = Math.min(end - start, firstSlots[firstSlots.length - 1] >>> 7);
      long address = imports.reserveBytes(end - start + longCount * DeltaCoding.MAX_NUMBER_BYTES);
      int partition = 0;
      int importCount = 0;
      long previousSlot = -1;
      for (int index = start; index < end; index++) {
        long provisionalSlot = entries.getValue(index);
        while (provisionalSlot >= provisionalFirstSlots[partition + 1]) {
          partition++;
        }
        long slot = provisionalSlot - provisionalFirstSlots[partition] + firstSlots[partition];
        if (slot != previousSlot) {
          address = DeltaCoding.writeNumber(address, slot - Math.max(0, previousSlot));
          previousSlot = slot;
          importCount++;
        }
        entries.setValue(index, (long) vertexCount + importCount);
      }
      imports.appendReservedBytes(address);
      return importCount;
    }
  }
}
