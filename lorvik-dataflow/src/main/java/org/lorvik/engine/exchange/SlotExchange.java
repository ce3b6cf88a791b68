package org.lorvik.engine.exchange;

import java.util.List;
import java.util.function.Function;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.ShardAssignment;

/** One shard's subscriptions to export slots on one channel, and the sending of its own. */
public interface SlotExchange {
  /** Takes a partition's ghost slots. Called once per partition, from any thread. */
  void addPartition(int partitionIndex, Function<LayoutKey, long[]> getGhosts);

  /** Called after the last {@link #addPartition}. */
  void buildInbox(ParallelExecutor executor);

  /** Sets whether later subscriptions and inputs accept residuals, if the channel has any. */
  void setAcceptsResiduals(boolean isAccepted);

  /** Returns the chunks that tell {@code source} which of its slots to send. */
  List<Chunk.Builder> planSubscription(ShardAssignment source);

  /** Sends and logs the slots of the current outboxes, if the channel is dense. */
  void sendSlots(ExportRequest request, TransferSender transfers);

  /** Prepares to send and log the slots of outboxes that are still unfilled. */
  SlotExport createExport(ExportRequest request, TransferSender transfers);

  /**
   * Sends the slots in the last of {@code segments}, if the channel is dense. With the earlier
   * segments, it sends whole values.
   */
  void replaySlots(List<LogSegment> segments, Delivery delivery, TransferSender transfers);

  /** Makes the next export hold whole values. */
  void clearExportHistory();

  /** Frees the received values after the job's last superstep. */
  void discardInbox();
}
