package org.lorvik.engine.protocol;

import java.util.List;
import org.lorvik.engine.proto.Progress;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.WorkerMessage;

/** The size limit of a control message. A receiver closes its connection on a larger one. */
public final class MessageLimit {
  /** A 64 MiB message, plus the overhead of the Raft request that may contain it. */
  public static final int MAX_BYTES = 72 << 20;

  private MessageLimit() {}

  /** Returns whether no shard was replaced: a job's shard ids start at 0, and are never reused. */
  public static boolean isInitialPlacement(List<ShardAssignment> shards) {
    return shards.stream().allMatch(shard -> shard.getId() < shards.size());
  }

  /**
   * Returns whether a worker may send {@code message}. Its reports may exceed the limit, and are
   * then sent in parts, because it may have adopted partitions. Only a shard of the initial
   * placement has a limit, in superstep 0. That superstep reports on every partition, and a later
   * placement does not add to the total.
   */
  public static boolean allowsMessage(WorkerMessage message, boolean hasInitialPlacement) {
    if (message.getSerializedSize() <= MAX_BYTES) {
      return true;
    }
    Progress progress = message.hasSynced() ? message.getSynced() : message.getSuperstepDone();
    return progress.getReportsCount() > 0
        && progress.getReportsList().stream()
            .allMatch(
                report ->
                    !hasInitialPlacement
                        || report.getSuperstep() > 0
                        || report.getSerializedSize() <= MAX_BYTES);
  }

  /** Returns the reason of the job that fails because {@code sender} cannot send a message. */
  public static String describeExcess(String sender, Enum<?> type, int byteCount) {
    return "a %s message of %s has %d bytes, and the limit is %d; use fewer partitions or aggregators"
        .formatted(type, sender, byteCount, MAX_BYTES);
  }
}
