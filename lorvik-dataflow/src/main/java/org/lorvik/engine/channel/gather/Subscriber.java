package org.lorvik.engine.channel.gather;

import java.util.List;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.proto.ShardAssignment;

/**
 * A target of one channel's export slots in one delivery.
 *
 * @param chunks its subscription, in slot order
 */
record Subscriber(ShardAssignment shard, List<Chunk> chunks) {
  boolean acceptsResiduals() {
    return chunks.stream().allMatch(chunk -> chunk.type() == Chunk.Type.PREDICTABLE_SLOTS);
  }
}
