package org.lorvik.engine.channel.gather;

import org.lorvik.engine.channel.ChannelKind;
import org.lorvik.engine.channel.ChannelRequirements;
import org.lorvik.engine.channel.Encoding;
import org.lorvik.engine.channel.Frontier;
import org.lorvik.engine.exchange.ShardChannel;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.program.ChannelSpec;
import org.lorvik.engine.proto.LayoutMemory;

/**
 * Channels with a direction. Dense supersteps send export vectors, and sparse ones a message per
 * edge.
 */
public final class GatherKind implements ChannelKind {
  // A point-to-point message costs about as much as this many gathered edges.
  private static final int SPARSE_COST_FACTOR = 16;

  @Override
  public boolean acceptsChannel(ChannelSpec spec) {
    return spec.edges() != null && !spec.carriesBytes();
  }

  @Override
  public void addRequirements(ChannelSpec spec, ChannelRequirements requirements) {
    requirements.addLayout(spec.requireEdges());
    requirements.addLayoutMemory(
        LayoutMemory.newBuilder()
            .setLayout(spec.requireEdges())
            .setBytesPerExportSlot(ExportVector.BYTES_PER_SLOT)
            .setBytesPerGhost(DenseInbox.BYTES_PER_GHOST)
            .build());
    requirements.addColumns(GatherChannel.getColumnCount(spec));
    if (!spec.alwaysDense()) {
      requirements.addEdgeList(spec.requireEdges());
    }
  }

  @Override
  public Encoding chooseEncoding(ChannelSpec spec, Frontier frontier, Encoding previous) {
    long threshold = spec.alwaysDense() ? 0 : frontier.getGraphSize() / SPARSE_COST_FACTOR;
    return frontier.getSize() > threshold ? Encoding.DENSE : Encoding.SPARSE;
  }

  @Override
  public ShardChannel bindChannel(int index, ChannelSpec spec, StoredGraph graph) {
    return new GatherChannel(index, spec, graph);
  }
}
