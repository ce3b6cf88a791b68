package org.lorvik.engine.channel.direct;

import org.lorvik.engine.compute.ChannelReader;
import org.lorvik.engine.compute.CombinedReader;
import org.lorvik.engine.compute.Outbox;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.compute.PartitionChannelReader;
import org.lorvik.engine.compute.UncombinedReader;
import org.lorvik.engine.exchange.ChannelExchange;
import org.lorvik.engine.exchange.ExchangeContext;
import org.lorvik.engine.exchange.ShardChannel;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.program.ChannelSpec;
import org.lorvik.engine.proto.ShardAssignment;

/** A direct channel on a particular graph. */
final class DirectChannel extends ShardChannel {
  DirectChannel(int index, ChannelSpec spec, StoredGraph graph) {
    super(index, spec, graph);
  }

  @Override
  public Outbox createOutbox(Partition partition, long address, BufferManager bufferManager) {
    return new Outbox(getSpec(), partition.getTopology(), bufferManager);
  }

  @Override
  public ChannelReader createReader(int threadIndex) {
    if (getSpec().targetsPartitions()) {
      return new PartitionChannelReader(this);
    }
    return getSpec().reducer() == null ? new UncombinedReader(this) : new CombinedReader(this);
  }

  @Override
  public ChannelExchange createExchange(ExchangeContext context, ShardAssignment shard) {
    return new DirectExchange(context, this, shard);
  }

  @Override
  public boolean allowsEarlyDelivery() {
    return true;
  }
}
