package org.lorvik.engine.preparation.layout;

import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.lorvik.engine.graph.RangeBounds;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.preparation.task.PreparationStage;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.PreparationPhase;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.formats.generator.SplitMix;

/**
 * Chooses the partitions that receive counted partials, from a sample of the edges. A partial is
 * sorted, sent and merged in every superstep, while a direct edge costs nothing unless its value
 * changes. So only partitions that would otherwise be too large for one thread get any.
 */
public final class HubStage implements PreparationStage {
  private static final long BYTES_PER_ENTRY = 6;
  private static final long BYTES_PER_GHOST = 24;

  // A partition is too large if it exceeds the mean by this factor, and also one of the two shares.
  private static final int MAX_LOAD_FACTOR = 2;
  private static final int LAYOUT_SHARE_DIVISOR = 64;
  private static final int TASK_MEMORY_DIVISOR = 3;

  private static final int SAMPLE_COUNT = 1 << 18;
  private static final int MAX_PARTITION_STRIDE = 8;
  private static final int MIN_SAMPLED_PARTITION_COUNT = 256;

  /** A sample is twice its target's partition, plus 1 if the edge adds a ghost to it. */
  @Override
  public PreparationResult runTask(PreparationTask task) throws IOException {
    StoredGraph graph = task.openGraph();
    EdgeDirection direction = PartitionEdges.getDirection(task.getState().getLayoutKey());
    PreparationResult.Builder result = PreparationResult.newBuilder();
    try (EntryList entries = new EntryList(task.getBufferManager(), false);
        EntryList remoteEdges = new EntryList(task.getBufferManager(), false)) {
      task.forEachItem(
          partition -> {
            if (partition % getPartitionStride(graph) == 0) {
              try (PartitionEdges edges = new PartitionEdges(graph, partition, direction, false)) {
                edges.listEdges(entries);
              }
              long[] firstIndexes = graph.getFirstVertexIndexes();
              entries.moveOutsideEntries(
                  firstIndexes[partition], firstIndexes[partition + 1], remoteEdges);
              addSamples(graph, partition, remoteEdges, result);
            }
          });
    }
    return result.build();
  }

  @Override
  public NextStep finishStage(PreparationTask planner, PreparationResult results)
      throws IOException {
    StoredGraph graph = planner.openGraph();
    LayoutKey key = planner.getState().getLayoutKey();
    // A partition's own edges stand for the entries that the samples omit.
    long[] bytes = new long[graph.getPartitionCount()];
    Arrays.setAll(
        bytes,
        partition ->
            BYTES_PER_ENTRY
                * PartitionEdges.countEdges(graph, partition, PartitionEdges.getDirection(key)));
    long sampleWeight = getEdgeStride(graph) * getPartitionStride(graph);
    for (int sample : results.getTargetSamplesList()) {
      bytes[sample / 2] += sampleWeight * (BYTES_PER_ENTRY + sample % 2 * BYTES_PER_GHOST);
    }
    long totalBytes = Arrays.stream(bytes).sum();
    long maxBytes =
        Math.max(
            MAX_LOAD_FACTOR * totalBytes / bytes.length,
            Math.min(
                totalBytes / LAYOUT_SHARE_DIVISOR,
                planner.getContext().taskMemoryBytes() / TASK_MEMORY_DIVISOR));
    PreparationState.Builder state =
        planner.getState().toBuilder().setPhase(PreparationPhase.BUILD_EXPORTS);
    IntStream.range(0, bytes.length)
        .filter(partition -> bytes[partition] > maxBytes)
        .forEach(state::addHubPartitions);

    return new NextStep.RunStage(state);
  }

  private static int getPartitionStride(StoredGraph graph) {
    return Math.clamp(
        graph.getPartitionCount() / MIN_SAMPLED_PARTITION_COUNT, 1, MAX_PARTITION_STRIDE);
  }

  private static long getEdgeStride(StoredGraph graph) {
    return 1 + graph.getEdgeCount() / getPartitionStride(graph) / SAMPLE_COUNT;
  }

  private static void addSamples(
      StoredGraph graph, int sourcePartition, EntryList edges, PreparationResult.Builder result) {
    EntryList.Columns columns = edges.getColumns();
    long[] firstIndexes = graph.getFirstVertexIndexes();
    long stride = getEdgeStride(graph);
    for (long position = Math.floorMod(SplitMix.mixBits(sourcePartition), stride);
        position < edges.getCount();
        position += stride) {
      int edge = (int) position;
      int partition =
          RangeBounds.findRange(firstIndexes, 0, firstIndexes.length - 1, columns.getValue(edge));
      boolean isGhost =
          edge == 0
              || columns.getRow(edge - 1) != columns.getRow(edge)
              || columns.getValue(edge - 1) < firstIndexes[partition];
      result.addTargetSamples(2 * partition + (isGhost ? 1 : 0));
    }
  }
}
