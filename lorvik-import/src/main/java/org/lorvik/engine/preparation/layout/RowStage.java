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
      return task.commitFiles(writer::commitFile, ghostWriter::commitFile).build();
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
    private final LocalEdges localEdges;

    private final EdgeSplitter splitter = new EdgeSplitter();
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
      localEdges.startPartition(firstIndex, vertexCount);
      if (PartitionEdges.isMirrored(key)) {
        outEdges.setCount(0);
        edges.readRows(
            partition,
            batch -> {
              splitter.splitRows(batch, firstIndex, firstIndex + vertexCount, outEdges);
              localEdges.addRows(splitter.localRows);
            });
        sorter.sortEntries(outEdges);
        localEdges.addReversedEdges();
      } else {
        edges.readRows(partition, localEdges);
      }
      localEdges.sortRows();
      references.readBatches(partition, batch -> entries.addRecords(batch, firstIndex));
      // The runs are in slot order, unless a stage has merged them.
      if (!isAscending()) {
        sorter.sortEntries(entries);
      }
      EntrySorter.mergeEntries(entries, outEdges);
      int ghostCount = convertSlotsToEntries(vertexCount);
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

    private boolean isAscending() {
      EntryList.Columns columns = entries.getColumns();
      boolean isWeighted = entries.isWeighted();
      for (int index = 1, end = entries.getCount(); index < end; index++) {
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

    /** Appends the distinct slots to the ghosts, and returns their count. */
    private int convertSlotsToEntries(int vertexCount) {
      int end = entries.getCount();
      SectionWriter.checkElementCount((long) end + vertexCount);
      // A difference of more than one byte passes at least 128 slots.
      long longCount = Math.min(end, firstSlots[firstSlots.length - 1] >>> 7);
      long address = ghosts.reserveBytes(end + longCount * DeltaCoding.MAX_NUMBER_BYTES);
      EntryList.Columns columns = entries.getColumns();
      int task = 0;
      long endSlot = 0;
      long slotOffset = 0;
      int ghostCount = 0;
      long previousSlot = -1;
      for (int index = 0; index < end; index++) {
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
