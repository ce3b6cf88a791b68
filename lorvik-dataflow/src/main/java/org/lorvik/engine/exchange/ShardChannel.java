package org.lorvik.engine.exchange;

import org.lorvik.engine.compute.BoundChannel;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.graph.SectionTable;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.program.ChannelSpec;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.ShardAssignment;

/** Adds to a bound channel what a shard needs to exchange its messages. */
public abstract class ShardChannel extends BoundChannel {
  /** Checks that a shard can index the elements of one section by int. */
  @FunctionalInterface
  public interface CountCheck {
    void checkCount(SectionTable table, SectionKind kind, String name);
  }

  protected ShardChannel(int index, ChannelSpec spec, StoredGraph graph) {
    super(index, spec, graph);
  }

  /**
   * May run beside a superstep, so it uses neither the context's executor nor its scratch space.
   */
  public abstract ChannelExchange createExchange(ExchangeContext context, ShardAssignment shard);

  /** Returns whether non-empty outboxes have an encoding that is known before their record. */
  public abstract boolean allowsEarlyDelivery();

  /**
   * Returns each partition's first export slot, and then their count. Requires an export vector.
   */
  public long[] getFirstSlots() {
    throw getSpec().createException("has no export vector");
  }

  /**
   * Returns the most memory that a shard with {@code range} needs to send and receive residuals.
   */
  public long estimateResidualBytes(PartitionRange range) {
    return 0;
  }

  /** Passes the sections that the channel's exchange indexes to {@code check}. */
  public void checkCounts(CountCheck check) {}
}
