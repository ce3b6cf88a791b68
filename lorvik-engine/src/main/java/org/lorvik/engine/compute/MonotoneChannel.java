package org.lorvik.engine.compute;

import java.util.List;
import java.util.Objects;
import java.util.function.DoubleBinaryOperator;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.program.ChannelSpec;
import org.lorvik.engine.program.Reducer;
import org.lorvik.engine.proto.EdgeDirection;

/**
 * A monotone channel on a particular graph. The engine compares its values as <i>ranks</i>: longs
 * of which the smaller is the better for every type and combiner. See journal/monotone-channels.md.
 */
public final class MonotoneChannel {
  private final int property;
  private final boolean isDouble;
  private final long maxMask;
  private final List<EdgeDirection> directions;
  private final List<EdgeDirection> reverseDirections;
  private final @Nullable DoubleBinaryOperator edgeFunction;

  MonotoneChannel(ChannelSpec spec, StoredGraph graph) {
    ChannelSpec.Monotone monotone = Objects.requireNonNull(spec.monotone());
    Reducer reducer = spec.reducer();
    this.property = monotone.property();
    this.isDouble = reducer == Reducer.DOUBLE_MIN || reducer == Reducer.DOUBLE_MAX;
    this.maxMask = reducer == Reducer.DOUBLE_MAX || reducer == Reducer.LONG_MAX ? -1 : 0;
    this.directions =
        StoredGraph.splitDirection(graph.normalizeKey(monotone.edges()).getDirection());
    this.reverseDirections =
        spec.edgeFunction() != null
            ? List.of()
            : directions.stream()
                .map(
                    direction ->
                        direction == EdgeDirection.IN || graph.isUndirected()
                            ? EdgeDirection.OUT
                            : EdgeDirection.IN)
                .toList();
    this.edgeFunction = graph.isWeighted() ? spec.edgeFunction() : null;
  }

  /** Returns the rank of a value. Every NaN has the same. */
  public long toRank(long bits) {
    return isDouble ? toRank(Double.longBitsToDouble(bits)) : bits ^ maxMask;
  }

  long toRank(double value) {
    return flipNegative(Double.doubleToLongBits(value)) ^ maxMask;
  }

  /** Reverses {@link #toRank(long)}. */
  public long toBits(long rank) {
    return isDouble ? flipNegative(rank ^ maxMask) : rank ^ maxMask;
  }

  /** Returns the address of the values that a message to {@code partition} must improve. */
  public long getBoundsAddress(Partition partition) {
    return partition.getColumnAddress(property);
  }

  /**
   * Returns the edge lists that lead from a receiver to its senders. None with an edge function.
   */
  public List<Adjacency> getReverseEdges(PartitionTopology topology) {
    return reverseDirections.stream()
        .map(direction -> topology.getEdges(direction, false))
        .toList();
  }

  boolean usesOnlyOutEdges() {
    return !directions.contains(EdgeDirection.IN);
  }

  boolean hasReverseEdges() {
    return !reverseDirections.isEmpty();
  }

  /** Offers one message per edge of each sender in {@code partition}'s outbox to {@code batch}. */
  public void pushValues(PartitionTopology topology, MessageList senders, CandidateBatch batch) {
    PushKernel kernel =
        PushKernel.COPIES.get(edgeFunction == null ? Void.class : edgeFunction.getClass());
    for (EdgeDirection direction : directions) {
      Adjacency edges = topology.getEdges(direction, edgeFunction != null);
      CompilationBarrier.runSeparately(
          () -> kernel.pushValues(this, edgeFunction, edges, senders, batch));
    }
    batch.flushCandidates();
  }

  void loadEdges(PartitionTopology topology) {
    directions.forEach(direction -> topology.getEdges(direction, edgeFunction != null));
    reverseDirections.forEach(direction -> topology.getEdges(direction, false));
  }

  private static long flipNegative(long bits) {
    return bits ^ (bits >> 63 >>> 1);
  }
}
