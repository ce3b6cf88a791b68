package org.lorvik.engine.preparation.layout;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.lorvik.engine.graph.RangeBounds;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.formats.generator.SplitMix;

/**
 * Chooses the partitions that receive counted partials, from a sample of the edges. A partial is
 * sorted, sent and merged in every superstep, while a direct edge costs nothing unless its value
 * changes. So only partitions that would otherwise be too large for one thread get any.
 *
 * <p>Most graphs have none. So a stage builds the exports without partials while it samples, and is
 * repeated if the sample finds a hub.
 */
public final class HubSampler {
  private static final long BYTES_PER_ENTRY = 6;
  private static final long BYTES_PER_GHOST = 24;

  // A partition is too large if it exceeds the mean by this factor, and also one of the two shares.
  private static final int MAX_LOAD_FACTOR = 2;
  private static final int LAYOUT_SHARE_DIVISOR = 64;
  private static final int TASK_MEMORY_DIVISOR = 3;

  private static final int SAMPLE_COUNT = 1 << 18;

  /** The earlier edges of a sample's source that are searched for the same target partition. */
  private static final int MAX_SEARCHED_EDGE_COUNT = 64;

  private final long[] firstIndexes;
  private final long stride;
  private final PreparationResult.Builder samples = PreparationResult.newBuilder();

  HubSampler(PreparationState state, long[] firstIndexes) {
    this.firstIndexes = firstIndexes;
    stride = getEdgeStride(state);
  }

  /** Returns the finished stage again, with its hubs, if its samples show any. */
  public static Optional<NextStep> planRepetition(
      PreparationTask planner, PreparationResult results) {
    // A partition's own edges stand for the entries that the samples omit.
    long[] bytes =
        results.getPartitionEdgeCountsList().stream()
            .mapToLong(count -> BYTES_PER_ENTRY * count)
            .toArray();
    long sampleWeight = getEdgeStride(planner.getState());
    for (int sample : results.getTargetSamplesList()) {
      bytes[sample / 2] += sampleWeight * (BYTES_PER_ENTRY + sample % 2 * BYTES_PER_GHOST);
    }
    long totalBytes = Arrays.stream(bytes).sum();
    long maxBytes =
        Math.max(
            MAX_LOAD_FACTOR * totalBytes / Math.max(1, bytes.length),
            Math.min(
                totalBytes / LAYOUT_SHARE_DIVISOR,
                planner.getContext().taskMemoryBytes() / TASK_MEMORY_DIVISOR));
    List<Integer> hubs =
        IntStream.range(0, bytes.length)
            .filter(partition -> bytes[partition] > maxBytes)
            .boxed()
            .toList();
    return hubs.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new NextStep.RunStage(planner.getState().toBuilder().addAllHubPartitions(hubs)));
  }

  /**
   * Samples the next partition. A sample is twice its target's partition, plus 1 if the edge adds a
   * ghost to it.
   *
   * @param remoteEdges (source, target index), ordered by source
   */
  void addPartition(int sourcePartition, long edgeCount, EntryList remoteEdges) {
    samples.addPartitionEdgeCounts(edgeCount);
    EntryList.Columns edges = remoteEdges.getColumns();
    for (long position = Math.floorMod(SplitMix.mixBits(sourcePartition), stride);
        position < remoteEdges.getCount();
        position += stride) {
      int edge = (int) position;
      int partition =
          RangeBounds.findRange(firstIndexes, 0, firstIndexes.length - 1, edges.getValue(edge));
      samples.addTargetSamples(
          2 * partition + (isFirstEdgeToPartition(edges, edge, partition) ? 1 : 0));
    }
  }

  PreparationResult getSamples() {
    return samples.build();
  }

  private boolean isFirstEdgeToPartition(EntryList.Columns edges, int edge, int partition) {
    for (int other = edge - 1;
        other >= Math.max(0, edge - MAX_SEARCHED_EDGE_COUNT)
            && edges.getRow(other) == edges.getRow(edge);
        other--) {
      long target = edges.getValue(other);
      if (target >= firstIndexes[partition] && target < firstIndexes[partition + 1]) {
        return false;
      }
    }
    return true;
  }

  private static long getEdgeStride(PreparationState state) {
    return 1 + state.getEdgeCount() / SAMPLE_COUNT;
  }
}
