package org.lorvik.engine.channel.vector;

import org.lorvik.engine.channel.ChannelKind;
import org.lorvik.engine.channel.ChannelRequirements;
import org.lorvik.engine.channel.Encoding;
import org.lorvik.engine.channel.Frontier;
import org.lorvik.engine.exchange.ShardChannel;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.program.ChannelSpec;
import org.lorvik.engine.proto.LayoutMemory;

/**
 * Channels of vectors. They share a gather channel's layout and subscriptions, so one index serves
 * all elements. See journal/vector-channels.md.
 */
public final class VectorKind implements ChannelKind {
  // A point-to-point message of one word costs about as much as this many edges without a vector.
  private static final int SPARSE_COST_FACTOR = 8;
  // A ghost's offset, and its slot in the inbox and in the source's subscription.
  private static final int INDEX_BYTES_PER_GHOST = 3 * Character.BYTES;

  @Override
  public boolean acceptsChannel(ChannelSpec spec) {
    return spec.vectorWordCount() > 0;
  }

  @Override
  public void addRequirements(ChannelSpec spec, ChannelRequirements requirements) {
    int recordBytes = VectorRecords.getMaxRecordBytes(spec.vectorWordCount());
    requirements.addLayout(spec.requireEdges());
    requirements.addLayoutMemory(
        LayoutMemory.newBuilder()
            .setLayout(spec.requireEdges())
            // The log entry and the history; the received record and the stored vector.
            .setBytesPerExportSlot((spec.alwaysDense() ? 2 : 1) * recordBytes)
            .setBytesPerGhost(2 * recordBytes + INDEX_BYTES_PER_GHOST)
            .build());
    requirements.addColumns(spec.vectorWordCount());
    if (!spec.alwaysDense()) {
      requirements.addEdgeList(spec.requireEdges());
    }
  }

  @Override
  public Encoding chooseEncoding(ChannelSpec spec, Frontier frontier, Encoding previous) {
    long threshold =
        spec.alwaysDense()
            ? 0
            : frontier.getGraphSize() / SPARSE_COST_FACTOR / spec.vectorWordCount();
    return frontier.getSize() > threshold ? Encoding.DENSE : Encoding.SPARSE;
  }

  @Override
  public ShardChannel bindChannel(int index, ChannelSpec spec, StoredGraph graph) {
    return new VectorChannel(index, spec, graph);
  }
}
