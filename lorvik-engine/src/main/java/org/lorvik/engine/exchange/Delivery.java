package org.lorvik.engine.exchange;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.ShardAssignment;

/**
 * Where one shard's outboxes of one superstep go.
 *
 * @param subscriptions by shard id, the subscription of each target that reads a slot
 * @param isOnSameHost whether a target is reached without a network, so that packing costs more
 *     than it saves
 */
public record Delivery(
    long denseChannels,
    List<ShardAssignment> targets,
    Map<Integer, List<NativeBuffer>> subscriptions,
    Predicate<ShardAssignment> isOnSameHost,
    PayloadSink sink) {

  private static final Comparator<Part> SLOT_ORDER = Comparator.comparingInt(Part::offset);

  /** Returns the parts of a subscription on one channel, in slot order. */
  List<Part> getSubscription(ShardAssignment target, int channel) {
    List<NativeBuffer> payloads = subscriptions.getOrDefault(target.getId(), List.of());
    List<Part> parts = new ArrayList<>(payloads.size());
    for (NativeBuffer payload : payloads) {
      Part part = Part.parsePayload(payload);
      if (part.channel() == channel) {
        parts.add(part);
      }
    }
    parts.sort(SLOT_ORDER);
    return parts;
  }
}
