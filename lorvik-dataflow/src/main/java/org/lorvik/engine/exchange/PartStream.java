package org.lorvik.engine.exchange;

import java.util.List;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.proto.ShardAssignment;

/** What one shard sends on one channel in parts of one type, in one delivery. */
interface PartStream {
  /** Restores the messages that an earlier delivery logged in {@code segment}. */
  void restoreMessages(LogSegment segment);

  /** Adds the parts for {@code target}. */
  void planParts(ShardAssignment target, List<Part.Builder> parts);

  /** Frees the messages at the end of the delivery. */
  void clearMessages();
}
