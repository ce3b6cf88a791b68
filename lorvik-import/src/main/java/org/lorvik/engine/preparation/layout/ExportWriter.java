package org.lorvik.engine.preparation.layout;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.SectionPacker;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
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
 * RowStage} needs: the local ones, or all of a mirrored layout.
 */
public final class ExportWriter implements AutoCloseable {
  private final long[] firstIndexes;
  private final SectionWriter writer;
  private final EntryList remoteEdges;
  private final ExportBuilder builder;
  private final SectionPacker section;
  private final PartitionShuffle references;
  private final PreparationTask task;
  private final RecordBatch localEdges = new RecordBatch();
  private final int[] remoteIndexes = new int[RecordBatch.CAPACITY];
  private @Nullable RunWriter retainedEdges;
  private long nextSlot;

  /** The references take {@code memoryShare} sixteenths of the task's memory. */
  public ExportWriter(PreparationTask task, long[] firstIndexes, long edgeCount, int memoryShare)
      throws IOException {
    section = new SectionPacker(task.getBufferManager());
    PreparationState state = task.getState();
    LayoutKey key = state.getLayoutKey();
    this.task = task;
    Arrays.fill(localEdges.weights, RecordSink.UNIT_WEIGHT);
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

  /**
   * Adds the next records (source index, target index) of {@code partition}. They are ordered by
   * source, and in a weighted layout also by target and weight.
   */
  public void addBatch(int partition, RecordBatch edges) throws IOException {
    LayoutKey key = task.getState().getLayoutKey();
    long firstIndex = firstIndexes[partition];
    int remoteCount = splitRecords(edges, firstIndex, firstIndexes[partition + 1] - 1);
    addRemoteRecords(edges, remoteCount, firstIndex);
    if (key.getWeighted()) {
      copyLocalWeights(edges, remoteCount);
    }
    RecordBatch retained = PartitionEdges.isMirrored(key) ? edges : localEdges;
    if (retained.count > 0) {
      if (retainedEdges == null) {
        retainedEdges = RunWriter.createForLocalReader(task, task.getMemoryBytes(16));
      }
      retainedEdges.addBatch(retained);
    }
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
    PreparationResult.Builder result = writer.commitFile().addAllEdgeRuns(runs);
    if (retainedEdges != null) {
      result.addRetainedEdgeRuns(retainedEdges.commitRun());
    }
    return result.build();
  }

  @Override
  public void close() throws IOException {
    freeBuffers();
    try (RunWriter _ = retainedEdges) {
      writer.close();
    }
  }

  /** Copies the local edges and lists the others, without a branch. Returns the others' count. */
  private int splitRecords(RecordBatch edges, long minIndex, long maxIndex) {
    long[] sources = edges.keys;
    long[] targets = edges.values;
    long[] localSources = localEdges.keys;
    long[] localTargets = localEdges.values;
    int[] indexes = remoteIndexes;
    int remoteCount = 0;
    for (int index = 0, end = edges.count; index < end; index++) {
      long target = targets[index];
      int position = (index - remoteCount) & (RecordBatch.CAPACITY - 1);
      localSources[position] = sources[index];
      localTargets[position] = target;
      indexes[remoteCount & (RecordBatch.CAPACITY - 1)] = index;
      remoteCount += (int) (((target - minIndex) | (maxIndex - target)) >>> 63);
    }
    localEdges.count = edges.count - remoteCount;
    return remoteCount;
  }

  private void addRemoteRecords(RecordBatch edges, int remoteCount, long firstIndex) {
    int start = remoteEdges.getCount();
    remoteEdges.setCount((long) start + remoteCount);
    EntryList.Columns columns = remoteEdges.getColumns().skipEntries(start);
    for (int position = 0; position < remoteCount; position++) {
      int index = remoteIndexes[position];
      columns.setEntry(
          position,
          (int) (edges.keys[index] - firstIndex),
          edges.values[index],
          edges.weights[index]);
    }
  }

  private void copyLocalWeights(RecordBatch edges, int remoteCount) {
    for (int position = 0, start = 0; position <= remoteCount; position++) {
      int end = position < remoteCount ? remoteIndexes[position] : edges.count;
      System.arraycopy(edges.weights, start, localEdges.weights, start - position, end - start);
      start = end + 1;
    }
  }

  private void freeBuffers() {
    remoteEdges.close();
    builder.close();
    section.close();
    references.close();
  }
}
