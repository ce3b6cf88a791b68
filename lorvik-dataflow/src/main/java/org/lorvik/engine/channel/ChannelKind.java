package org.lorvik.engine.channel;

import org.lorvik.engine.exchange.ShardChannel;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.program.ChannelSpec;

/**
 * One way to carry a channel's messages. A kind has no state, and is listed in {@code
 * ChannelKinds}. See docs/channels.md and journal/channel-kinds.md.
 */
public interface ChannelKind {
  /** Returns whether this kind can carry {@code spec}. The first listed kind that can is used. */
  boolean acceptsChannel(ChannelSpec spec);

  /** Adds the graph sections and the memory that the channel needs. */
  void addRequirements(ChannelSpec spec, ChannelRequirements requirements);

  /**
   * Chooses the encoding of one superstep's outboxes. It runs on the coordinator, and its arguments
   * do not depend on the placement.
   */
  Encoding chooseEncoding(ChannelSpec spec, Frontier frontier, Encoding previous);

  /** Returns the factory of the channel's outboxes, readers and exchanges on a worker. */
  ShardChannel bindChannel(int index, ChannelSpec spec, StoredGraph graph);
}
