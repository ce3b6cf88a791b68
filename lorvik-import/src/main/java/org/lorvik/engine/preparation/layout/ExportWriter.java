package org.lorvik.engine.preparation.layout;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.SectionPacker;
import org.lorvik.engine.preparation.sort.RowBatch;
import org.lorvik.engine.preparation.sort.RowSink;
import org.lorvik.engine.preparation.sort.RunWriter;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.preparation.task.SectionWriter;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.SortedRun;

/**
 * Writes the export slots of a task's partitions, in order, and shuffles (target index, provisional
 * slot) for every direct edge and partial. It also retains, in one run, the edges that {@link
 * RowStage} needs: (source index, local target) for the local ones, or (source index, target index)
 * for all of a mirrored layout.
 */
public final class ExportWriter implements RowSink, AutoCloseable {
  private final long[] firstIndexes;
  private final SectionWriter writer;
  private final EntryList remoteEdges;
  private final ExportBuilder builder;
  private final SectionPacker section;
  private final PartitionShuffle references;
  private final PreparationTask task;
  private final EdgeSplitter splitter = new EdgeSplitter();
  private final EntrySorter sorter;
  private final @Nullable HubSampler hubSampler;
  private long partitionEdgeCount;
  private int partition;
  private @Nullable RunWriter retainedEdges;
  private long nextSlot;

  /** The references take {@code memoryShare} sixteenths of the task's memory. */
  public ExportWriter(PreparationTask task, long[] firstIndexes, long edgeCount, int memoryShare)
      throws IOException {
    section = new SectionPacker(task.getBufferManager());
    PreparationState state = task.getState();
    LayoutKey key = state.getLayoutKey();
    this.task = task;
    partition = task.getFirstItem();
    this.firstIndexes = firstIndexes;
    nextSlot = getProvisionalFirstSlot(state, firstIndexes, task.getTaskIndex());
    remoteEdges = new EntryList(task.getBufferManager(), key.getWeighted());
    sorter = new EntrySorter(task.getBufferManager(), key.getWeighted());
    builder =
        new ExportBuilder(
            task.getBufferManager(),
            key,
            key.getCounted() ? new HubTargets(firstIndexes, state.getHubPartitionsList()) : null);
    hubSampler =
        key.getCounted() && state.getHubPartitionsCount() == 0
            ? new HubSampler(state, firstIndexes)
            : null;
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

  /**
   * Adds rows (source index, target indexes) of the current partition. In a weighted layout they
   * are ordered by source, target and weight.
   */
  @Override
  public void addRows(RowBatch rows) throws IOException {
    partitionEdgeCount += rows.count;
    splitter.splitRows(rows, firstIndexes[partition], firstIndexes[partition + 1], remoteEdges);
    RowBatch retained =
        PartitionEdges.isMirrored(task.getState().getLayoutKey()) ? rows : splitter.localRows;
    if (retained.count > 0) {
      if (retainedEdges == null) {
        retainedEdges = RunWriter.createForLocalReader(task, task.getMemoryBytes(16));
      }
      retainedEdges.addRows(retained);
    }
  }

  /** Writes the current partition, and starts the next one. */
  public void finishPartition() throws IOException {
    int vertexCount = (int) (firstIndexes[partition + 1] - firstIndexes[partition]);
    sorter.sortByRow(remoteEdges, vertexCount);
    if (hubSampler != null) {
      hubSampler.addPartition(partition, partitionEdgeCount, remoteEdges);
    }
    partitionEdgeCount = 0;
    long slotCount = builder.buildExports(remoteEdges, vertexCount, section, nextSlot, references);
    writer.writePackedSection(section, SectionKind.EXPORTS, partition, slotCount);
    partition++;
    nextSlot += slotCount;
    remoteEdges.setCount(0);
  }

  /** Returns a result with the sections and the runs of references. */
  public PreparationResult.Builder commitFiles() throws IOException {
    List<SortedRun> runs = references.finishRuns();
    PreparationResult.Builder result = writer.commitFile().addAllEdgeRuns(runs);
    if (retainedEdges != null) {
      result.addRetainedEdgeRuns(retainedEdges.commitRun());
    }
    return hubSampler == null ? result : result.mergeFrom(hubSampler.getSamples());
  }

  @Override
  public void close() throws IOException {
    freeBuffers();
    try (RunWriter _ = retainedEdges) {
      writer.close();
    }
  }

  private void freeBuffers() {
    remoteEdges.close();
    sorter.close();
    builder.close();
    section.close();
    references.close();
  }
}
