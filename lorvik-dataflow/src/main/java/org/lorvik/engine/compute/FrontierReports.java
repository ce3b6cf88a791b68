package org.lorvik.engine.compute;

import java.util.List;
import org.lorvik.engine.proto.ShardReport;

/** Describes a shard's outboxes to the coordinator, which chooses their encoding. */
public final class FrontierReports {
  // A receiver may hold these messages beside the input of its own unfinished superstep.
  private static final int MAX_SMALL_MESSAGE_COUNT = 1 << 16;

  private FrontierReports() {}

  /**
   * Returns whether a shard's outboxes need no encoding from the coordinator. A channel without
   * export slots may always use its sparse encoding, and the dense one would save little with fewer
   * messages than vertices.
   */
  public static boolean hasSmallOutboxes(
      List<? extends BoundChannel> channels, Partition[] partitions) {
    for (BoundChannel channel : channels) {
      if (channel.hasExportVector()) {
        return false;
      }
    }
    long messageCount = 0;
    for (Partition partition : partitions) {
      if (!partition.wasIdle()) {
        for (Outbox outbox : partition.getOutboxes()) {
          messageCount += outbox.estimateMessageCount();
        }
      }
    }
    PartitionTopology last = partitions[partitions.length - 1].getTopology();
    long vertexCount =
        last.getFirstVertexIndex()
            + last.getVertexCount()
            - partitions[0].getTopology().getFirstVertexIndex();
    return messageCount <= Math.min(MAX_SMALL_MESSAGE_COUNT, vertexCount);
  }

  /** Adds each channel's frontier to {@code report}. */
  public static void addFrontiers(
      List<? extends BoundChannel> channels, Partition[] partitions, ShardReport.Builder report) {
    for (BoundChannel channel : channels) {
      long frontierSize = 0;
      long commonValue = 0;
      boolean isMixed = false;
      boolean hasOutbox = false;
      for (Partition partition : partitions) {
        if (partition.wasIdle()) {
          continue;
        }
        Outbox outbox = partition.getOutbox(channel.getIndex());
        if (outbox.hasCommonValue()) {
          long value = outbox.getCommonValue();
          commonValue = frontierSize == 0 ? value : commonValue;
          isMixed |= value != commonValue || outbox.getFrontierSize() == 0;
        }
        frontierSize += outbox.getFrontierSize();
        hasOutbox |= !outbox.isEmpty();
      }
      report
          .addFrontierSizes(frontierSize)
          .addCommonValues(commonValue)
          .setMixedChannels(report.getMixedChannels() | (isMixed ? 1L : 0) << channel.getIndex())
          .setHasOutbox(report.getHasOutbox() || hasOutbox);
    }
  }
}
