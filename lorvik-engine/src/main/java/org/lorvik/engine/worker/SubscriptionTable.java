package org.lorvik.engine.worker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.lorvik.engine.memory.NativeBuffer;

/**
 * The subscriptions between this worker's shards and all others. One depends only on the two
 * shards' ranges, so it lasts across epochs for as long as both exist.
 */
final class SubscriptionTable {
  private record ShardPair(int exporter, int subscriber) {}

  private final Map<Integer, Map<Integer, List<NativeBuffer>>> receivedByExporter = new HashMap<>();
  private final Set<ShardPair> acknowledged = new HashSet<>();

  /** Stores a subscription to an own shard, or frees it if it is a repeat. */
  void addSubscription(int exporter, int subscriber, List<NativeBuffer> payloads) {
    if (getSubscriptions(exporter).putIfAbsent(subscriber, payloads) != null) {
      payloads.forEach(NativeBuffer::close);
    }
  }

  /** Returns the subscriptions to an own shard, by subscriber. */
  Map<Integer, List<NativeBuffer>> getSubscriptions(int exporter) {
    return receivedByExporter.computeIfAbsent(exporter, _ -> new HashMap<>());
  }

  void markAcknowledged(int exporter, int subscriber) {
    acknowledged.add(new ShardPair(exporter, subscriber));
  }

  boolean isAcknowledged(int exporter, int subscriber) {
    return acknowledged.contains(new ShardPair(exporter, subscriber));
  }

  /** Forgets all other shards, and returns the payloads that the caller must free. */
  List<NativeBuffer> retainShards(Set<Integer> shardIds) {
    acknowledged.removeIf(
        pair -> !shardIds.contains(pair.exporter()) || !shardIds.contains(pair.subscriber()));
    List<NativeBuffer> unused = new ArrayList<>();
    receivedByExporter.forEach(
        (exporter, subscriptions) -> {
          for (int subscriber : List.copyOf(subscriptions.keySet())) {
            if (!shardIds.contains(exporter) || !shardIds.contains(subscriber)) {
              unused.addAll(subscriptions.remove(subscriber));
            }
          }
        });
    receivedByExporter.keySet().retainAll(shardIds);
    return unused;
  }
}
