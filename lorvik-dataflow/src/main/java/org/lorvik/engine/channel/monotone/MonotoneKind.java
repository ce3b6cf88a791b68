package org.lorvik.engine.channel.monotone;

import org.lorvik.engine.channel.ChannelKind;
import org.lorvik.engine.channel.ChannelRequirements;
import org.lorvik.engine.channel.Encoding;
import org.lorvik.engine.channel.Frontier;
import org.lorvik.engine.exchange.ShardChannel;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.program.ChannelSpec;

/**
 * Channels whose messages must improve a property. A sparse superstep pushes candidates along the
 * edges, and a dense one may broadcast a bitmap of the senders.
 */
public final class MonotoneKind implements ChannelKind {
  // A pushed candidate costs about as much as this many edges searched in a frontier bitmap.
  private static final int PUSH_COST_FACTOR = 8;

  // One more search visits only the vertices that the last one missed, which are usually few.
  private static final int EXTENSION_FACTOR = 512;

  @Override
  public boolean acceptsChannel(ChannelSpec spec) {
    return spec.improvesProperty();
  }

  @Override
  public void addRequirements(ChannelSpec spec, ChannelRequirements requirements) {
    requirements.addEdgeList(spec.requireEdges());
    // For each edge list: the shard's part of the candidate table, and the heads of its rows.
    int edgeListCount = StoredGraph.splitDirection(spec.requireEdges().getDirection()).size();
    requirements.addBytesPerVertex(edgeListCount * 2 * Long.BYTES);
  }

  @Override
  public Encoding chooseEncoding(ChannelSpec spec, Frontier frontier, Encoding previous) {
    if (!frontier.hasCommonValue()) {
      return Encoding.SPARSE;
    }
    long size = frontier.getSize();
    long threshold = frontier.getGraphSize() / PUSH_COST_FACTOR;
    if (size > threshold) {
      return Encoding.DENSE;
    }
    return previous == Encoding.DENSE && size > threshold / EXTENSION_FACTOR
        ? Encoding.EXTENDED_DENSE
        : Encoding.SPARSE;
  }

  @Override
  public ShardChannel bindChannel(int index, ChannelSpec spec, StoredGraph graph) {
    return new MonotoneChannel(index, spec, graph);
  }
}
