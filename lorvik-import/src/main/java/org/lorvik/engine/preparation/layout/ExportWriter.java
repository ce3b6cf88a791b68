package org.lorvik.engine.preparation.layout;

import java.io.IOException;
import java.util.List;
import org.lorvik.engine.graph.SectionPacker;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.preparation.task.SectionWriter;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.SortedRun;

/**
 * Writes the export slots of a task's partitions, in order, and shuffles (target index, provisional
 * slot) for every direct edge and partial.
 */
public final class ExportWriter implements AutoCloseable {
  private final long[] firstIndexes;
  private final SectionWriter writer;
  private final EntryList remoteEdges;
  private final ExportBuilder builder;
  private final SectionPacker section;
  private final PartitionShuffle references;
  private long nextSlot;

  /** The references take {@code memoryShare} sixteenths of the task's memory. */
  public ExportWriter(PreparationTask task, long[] firstIndexes, long edgeCount, int memoryShare)
      throws IOException {
    section = new SectionPacker(task.getBufferManager());
    PreparationState state = task.getState();
    LayoutKey key = state.getLayoutKey();
    this.firstIndexes = firstIndexes;
    nextSlot = getProvisionalFirstSlot(state, firstIndexes, task.getTaskIndex());
    remoteEdges = new EntryList(task.getBufferManager(), key.getWeighted());
    builder =
        new ExportBuilder(
            task.getBufferManager(),
            key,
            key.getCounted() ? new HubTargets(firstIndexes, state.getHubPartitionsList()) : null);
    references =
        new PartitionShuffle(task, firstIndexes, key.getWeighted(), edgeCount, memoryShare);
    try {
      writer = new SectionWriter(task, "exports");
    } catch (IOException | RuntimeException exception) {
      freeBuffers();
      throw exception;
    }
  }

  /**
   * Returns the number of a task's first slot before the slots are counted. Each task has capacity
   * for its vertices and for all partials of the graph, in both directions.
   */
  static long getProvisionalFirstSlot(PreparationState state, long[] firstIndexes, int taskIndex) {
    long maxPartialCount =
        state.getLayoutKey().getCombined()
            ? 2 * state.getEdgeCount() / ExportBuilder.MIN_PARTIAL_EDGE_COUNT
            : 0;
    return firstIndexes[state.getTaskBounds(taskIndex)] + taskIndex * maxPartialCount;
  }

  /** Adds the next sorted records (source index, target index) of {@code partition}. */
  public void addBatch(int partition, RecordBatch edges) {
    long minIndex = firstIndexes[partition];
    long maxIndex = firstIndexes[partition + 1] - 1;
    int count = remoteEdges.getCount();
    remoteEdges.setCount((long) count + edges.count);
    EntryList.Columns columns = remoteEdges.getColumns();
    for (int index = 0, end = edges.count; index < end; index++) {
      long target = edges.values[index];
      columns.setEntry(count, (int) (edges.keys[index] - minIndex), target, edges.weights[index]);
      count += (int) (((target - minIndex) | (maxIndex - target)) >>> 63);
    }
    remoteEdges.setCount(count);
  }

  /** Adds all edges of the next partition. */
  void addEdges(PartitionEdges edges) {
    edges.listEdges(PartitionEdges.Scope.REMOTE, remoteEdges);
  }

  public void finishPartition(int partition) throws IOException {
    int vertexCount = (int) (firstIndexes[partition + 1] - firstIndexes[partition]);
    long slotCount = builder.buildExports(remoteEdges, vertexCount, section, nextSlot, references);
    writer.writePackedSection(section, SectionKind.EXPORTS, partition, slotCount);
    nextSlot += slotCount;
    remoteEdges.setCount(0);
  }

  /** Returns a result with the sections and the runs of references. */
  public PreparationResult commitFiles() throws IOException {
    List<SortedRun> runs = references.finishRuns();
    return writer.commitFile().addAllEdgeRuns(runs).build();
  }

  @Override
  public void close() throws IOException {
    freeBuffers();
    writer.close();
  }

  private void freeBuffers() {
    remoteEdges.close();
    builder.close();
    section.close();
    references.close();
  }
}
