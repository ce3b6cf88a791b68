package org.lorvik.engine.channel.direct;

import org.lorvik.engine.channel.ChannelKind;
import org.lorvik.engine.channel.ChannelRequirements;
import org.lorvik.engine.channel.Encoding;
import org.lorvik.engine.channel.Frontier;
import org.lorvik.engine.exchange.ShardChannel;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.program.ChannelSpec;

/** Channels without a direction, and bytes channels. All their messages are point-to-point. */
public final class DirectKind implements ChannelKind {
  @Override
  public boolean acceptsChannel(ChannelSpec spec) {
    return spec.edges() == null || spec.carriesBytes();
  }

  @Override
  public void addRequirements(ChannelSpec spec, ChannelRequirements requirements) {
    if (spec.edges() == null) {
      requirements.addOutEdges();
    } else {
      requirements.addEdgeList(spec.requireEdges());
    }
  }

  @Override
  public Encoding chooseEncoding(ChannelSpec spec, Frontier frontier, Encoding previous) {
    return Encoding.SPARSE;
  }

  @Override
  public ShardChannel bindChannel(int index, ChannelSpec spec, StoredGraph graph) {
    return new DirectChannel(index, spec, graph);
  }
}
