package org.lorvik.engine.shard;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.exchange.Delivery;
import org.lorvik.engine.exchange.ExportRequest;
import org.lorvik.engine.proto.ShardAssignment;

/**
 * Decides which deliveries of one shard hold whole values instead of differences from the previous
 * superstep, which a restored shard does not have. See journal/message-log.md.
 */
interface KeyframePolicy {
  /** For a program without export vectors, whose deliveries never hold differences. */
  KeyframePolicy ALWAYS =
      new KeyframePolicy() {
        @Override
        public Set<Integer> selectKeyframeTargets(int superstep, List<ShardAssignment> targets) {
          return Set.of();
        }

        @Override
        public boolean logsKeyframe(int superstep) {
          return true;
        }
      };

  /** Returns the ids of the {@code targets} that may lack the values of {@code superstep - 1}. */
  Set<Integer> selectKeyframeTargets(int superstep, List<ShardAssignment> targets);

  boolean logsKeyframe(int superstep);

  /** Called after {@code request} was sent and logged. */
  default void recordDelivery(ExportRequest request) {}

  /** Called before a checkpoint copies the states of {@code superstep}. */
  default void recordSnapshot(int superstep) {}

  /**
   * Called if a move has created this shard after {@code superstep}, which all shards with an id
   * below {@code firstNewShardId} have computed.
   */
  default void recordHandover(int superstep, int firstNewShardId) {}

  /**
   * Returns a delivery that logs the last outboxes again, or null if they are logged as a keyframe.
   */
  default @Nullable Delivery planRelogging() {
    return null;
  }
}
