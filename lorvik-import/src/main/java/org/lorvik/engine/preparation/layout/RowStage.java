package org.lorvik.engine.preparation.layout;

import java.io.IOException;
import java.util.Arrays;
import org.lorvik.engine.graph.DeltaCoding;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.graph.SectionPacker;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.preparation.task.Manifests;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.preparation.task.PreparationStage;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.preparation.task.SectionWriter;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.SectionKind;

/** Writes each partition's ghosts, and its rows of local edges and ghost slots. */
public final class RowStage implements PreparationStage {
  @Override
  public PreparationResult runTask(PreparationTask task) throws IOException {
    long[] firstIndexes = task.getFirstVertexIndexes();
    try (ShuffleReader references = task.openRuns(task.getState().getEdgeRunsList(), firstIndexes);
        ShuffleReader edges =
            task.openRuns(task.getState().getRetainedEdgeRunsList(), firstIndexes);
        SectionWriter writer = new SectionWriter(task, "rows");
        // A load reads all ghosts before any rows.
        SectionWriter ghostWriter = new SectionWriter(task, "imports");
        RowBuilder builder = new RowBuilder(task, firstIndexes, writer, ghostWriter)) {
      task.forEachItem(partition -> builder.writePartition(partition, edges, references));
      return writer.commitFile().mergeFrom(ghostWriter.commitFile().build()).build();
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
    private final SectionWriter ghostWriter;

    // By task, which has the same partitions as the one that wrote their exports.
    private final long[] provisionalFirstSlots;
    private final long[] firstSlots;
    private final long[] firstIndexes;

    /** Stays empty in a mirrored layout, whose local edges are entries in both directions. */
    private final LocalEdges localEdges;

    private final EntryList entries;
    private final EntryList outEdges;
    private final EntrySorter sorter;
    private final SectionBuilder ghosts;
    private final SectionPacker rows;

    RowBuilder(
        PreparationTask task,
        long[] firstIndexes,
        SectionWriter writer,
        SectionWriter ghostWriter) {
      outEdges = new EntryList(task.getBufferManager(), false);
      ghosts = new SectionBuilder(task.getBufferManager());
      rows = new SectionPacker(task.getBufferManager());
      this.ghostWriter = ghostWriter;
      this.writer = writer;
      key = task.getState().getLayoutKey();
      PreparationState state = task.getState();
      provisionalFirstSlots = new long[state.getTaskBoundsCount()];
      Arrays.setAll(
          provisionalFirstSlots,
          index -> ExportWriter.getProvisionalFirstSlot(state, firstIndexes, index));
      long[] slotsByPartition =
          task.getUnfinishedTable().getFirstElementIndexes(SectionKind.EXPORTS);
      firstSlots =
          state.getTaskBoundsList().stream().mapToLong(item -> slotsByPartition[item]).toArray();
      this.firstIndexes = firstIndexes;
      localEdges = new LocalEdges(task.getBufferManager(), key.getWeighted());
      entries = new EntryList(task.getBufferManager(), key.getWeighted());
      sorter = new EntrySorter(task.getBufferManager(), key.getWeighted());
    }

    void writePartition(int partition, ShuffleReader edges, ShuffleReader references)
        throws IOException {
      long firstIndex = firstIndexes[partition];
      int vertexCount = (int) (firstIndexes[partition + 1] - firstIndex);
      entries.setCount(0);
      if (PartitionEdges.isMirrored(key)) {
        edges.readBatches(partition, batch -> entries.addRecords(batch, firstIndex));
        entries.moveOutsideEntries(firstIndex, firstIndex + vertexCount, outEdges);
        transposeEntries(firstIndex, 0);
        transposeEntries(1, entries.getCount());
        sorter.sortEntries(entries, 0);
        sorter.sortEntries(outEdges, 0);
      } else {
        localEdges.readEdges(edges, partition, firstIndex, vertexCount);
      }
      int localCount = entries.getCount();
      references.readBatches(partition, batch -> entries.addRecords(batch, firstIndex));
      // The runs are in slot order, unless a stage has merged them.
      if (!isAscending(localCount)) {
        sorter.sortEntries(entries, localCount);
      }
      EntrySorter.mergeEntries(entries, localCount, outEdges);
      int ghostCount = convertSlotsToEntries(localCount, vertexCount);
      ghostWriter.writeSection(ghosts, SectionKind.GHOSTS, partition, ghostCount);
      RowWriter rowWriter = new RowWriter(localEdges, entries, vertexCount);
      rowWriter.appendRows(rows, key);
      writer.writePackedSection(rows, SectionKind.ROWS, partition, rowWriter.getEntryCount());
    }

    @Override
    public void close() {
      localEdges.close();
      entries.close();
      outEdges.close();
      sorter.close();
      ghosts.close();
      rows.close();
    }

    /** Writes (value - {@code firstValue}, row + 1) for each entry, from {@code start} on. */
    private void transposeEntries(long firstValue, int start) {
      int count = entries.getCount();
      entries.setCount((long) start + count);
      EntryList.Columns columns = entries.getColumns();
      for (int index = 0; index < count; index++) {
        int row = columns.getRow(index);
        columns.setRow(start + index, (int) (columns.getValue(index) - firstValue));
        columns.setValue(start + index, row + 1L);
      }
    }

    private boolean isAscending(int start) {
      EntryList.Columns columns = entries.getColumns();
      boolean isWeighted = entries.isWeighted();
      for (int index = start + 1, end = entries.getCount(); index < end; index++) {
        long order = columns.getValue(index) - columns.getValue(index - 1);
        if (isWeighted && order == 0) {
          order =
              2L * (columns.getRow(index) - columns.getRow(index - 1))
                  + Integer.signum(
                      Long.compare(columns.getWeight(index), columns.getWeight(index - 1)));
        }
        if (order < 0) {
          return false;
        }
      }
      return true;
    }

    /** Appends the distinct slots from {@code start} on to the ghosts, and returns their count. */
    private int convertSlotsToEntries(int start, int vertexCount) {
      int end = entries.getCount();
      SectionWriter.checkElementCount((long) end - start + vertexCount);
      // A difference of more than one byte passes at least 128 slots.
      long longCount = Math.min(end - start, firstSlots[firstSlots.length - 1] >>> 7);
      long address = ghosts.reserveBytes(end - start + longCount * DeltaCoding.MAX_NUMBER_BYTES);
      EntryList.Columns columns = entries.getColumns();
      int task = 0;
      long endSlot = 0;
      long slotOffset = 0;
      int ghostCount = 0;
      long previousSlot = -1;
      for (int index = start; index < end; index++) {
        long provisionalSlot = columns.getValue(index);
        while (provisionalSlot >= endSlot) {
          slotOffset = firstSlots[task] - provisionalFirstSlots[task];
          endSlot = provisionalFirstSlots[++task];
        }
        long slot = provisionalSlot + slotOffset;
        if (slot != previousSlot) {
          address = DeltaCoding.writeNumber(address, slot - Math.max(0, previousSlot));
          previousSlot = slot;
          ghostCount++;
        }
        columns.setValue(index, (long) vertexCount + ghostCount);
      }
      ghosts.appendReservedBytes(address);
      return ghostCount;
    }
  }
}
