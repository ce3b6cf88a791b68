package org.lorvik.engine.exchange;

import java.util.List;
import java.util.Map;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.ShardAssignment;

/**
 * Where one shard's outboxes of one superstep go.
 *
 * @param subscriptions each target's subscription by shard id; needed if a channel is dense
 */
public record Delivery(
    long denseChannels,
    List<ShardAssignment> targets,
    Map<Integer, List<NativeBuffer>> subscriptions,
    PayloadSink sink) {

  List<Part> getSubscription(ShardAssignment target) {
    return subscriptions.getOrDefault(target.getId(), List.of()).stream()
        .map(Part::parsePayload)
        .filter(part -> part.type() == Part.Type.SLOTS)
        .toList();
  }
}
