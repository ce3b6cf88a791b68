package org.lorvik.engine.exchange;

import java.util.List;
import org.lorvik.engine.proto.ShardAssignment;

/**
 * A target of one channel's export slots in one delivery.
 *
 * @param chunks its subscription, in slot order
 */
record Subscriber(ShardAssignment shard, List<Chunk> chunks, boolean isOnSameHost) {}
