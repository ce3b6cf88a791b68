package org.lorvik.engine.channel.histogram;

import org.lorvik.engine.channel.gather.GatherExchange;
import org.lorvik.engine.compute.Outbox;
import org.lorvik.engine.compute.message.MessageSegments;
import org.lorvik.engine.exchange.ExchangeContext;
import org.lorvik.engine.memory.ScratchBuffer;
import org.lorvik.engine.proto.ShardAssignment;

/** Sends the counted partials of a dense superstep as messages beside the export vector. */
final class HistogramExchange extends GatherExchange {
  private final ScratchBuffer[] scratches;

  HistogramExchange(ExchangeContext context, HistogramChannel channel, ShardAssignment shard) {
    super(context, channel, shard);
    this.scratches = context.scratches;
  }

  @Override
  protected boolean expandsValues(Outbox outbox, boolean isDense) {
    return !isDense || ((HistogramOutbox) outbox).hasCountedPartials();
  }

  @Override
  protected void expandValues(
      int threadIndex,
      Outbox outbox,
      boolean isDense,
      MessageSegments localList,
      MessageSegments remoteList) {
    if (isDense) {
      ((HistogramOutbox) outbox)
          .addCountedPartials(scratches[threadIndex], remoteList.prepareList());
    } else {
      super.expandValues(threadIndex, outbox, isDense, localList, remoteList);
    }
  }
}
