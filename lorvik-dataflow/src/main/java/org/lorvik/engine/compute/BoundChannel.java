package org.lorvik.engine.compute;

import java.util.List;
import java.util.function.DoubleBinaryOperator;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.program.ChannelSpec;
import org.lorvik.engine.program.ProgramSchema;
import org.lorvik.engine.program.Reducer;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.LayoutKey;

/**
 * A declared channel on a particular graph.
 *
 * @param layoutKey normalized for the graph, or null if the channel is monotone or has no direction
 * @param edgeFunction applied on each edge of a weighted graph
 * @param sourceFunction the edge function on an unweighted graph, applied once by the sender
 */
public record BoundChannel(
    int index,
    ChannelSpec spec,
    @Nullable LayoutKey layoutKey,
    @Nullable DoubleBinaryOperator edgeFunction,
    @Nullable DoubleBinaryOperator sourceFunction,
    @Nullable MonotoneChannel monotone) {

  /** Binds each channel of {@code schema} to {@code graph}. */
  public static List<BoundChannel> bindChannels(ProgramSchema schema, StoredGraph graph) {
    BoundChannel[] channels = new BoundChannel[schema.getChannels().size()];
    for (int index = 0; index < channels.length; index++) {
      ChannelSpec spec = schema.getChannels().get(index);
      LayoutKey key = spec.layoutKey();
      channels[index] =
          new BoundChannel(
              index,
              spec,
              key == null ? null : graph.normalizeKey(key),
              graph.isWeighted() ? spec.edgeFunction() : null,
              graph.isWeighted() ? null : spec.edgeFunction(),
              spec.monotone() == null ? null : new MonotoneChannel(spec, graph));
    }
    return List.of(channels);
  }

  /** Returns the reducer of a channel that has a combiner. */
  public Reducer getReducer() {
    Reducer reducer = spec.reducer();
    if (reducer == null) {
      throw spec.createException("has no combiner");
    }
    return reducer;
  }

  /** Returns the layout key of a channel that has a direction. */
  public LayoutKey getLayoutKey() {
    if (layoutKey == null) {
      throw spec.createException("has no direction");
    }
    return layoutKey;
  }

  /** Returns the edge lists, OUT or IN, along which sendToNeighbors delivers. */
  List<EdgeDirection> getEdgeDirections() {
    return StoredGraph.splitDirection(getLayoutKey().getDirection());
  }

  /** Returns whether a superstep whose record has {@code denseChannels} uses export vectors. */
  public boolean isDense(long denseChannels) {
    return layoutKey != null && (denseChannels >>> index & 1) != 0;
  }

  /** Returns the message for one edge, or the absent bits if {@code function} suppresses it. */
  long applyFunction(DoubleBinaryOperator function, long bits, double weight) {
    double message = function.applyAsDouble(Double.longBitsToDouble(bits), weight);
    return Double.doubleToLongBits(getReducer().normalizeEdgeMessage(message));
  }
}
