package org.lorvik.engine.worker;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.ShardAssignment;

/**
 * The subscriptions between this worker's shards and all others. One depends only on the two
 * shards' ranges, so it lasts across epochs for as long as both exist. A pair of shards without
 * common slots has none.
 */
final class SubscriptionTable {
  // A delivery on another thread may be reading an inner map, so those are replaced, not changed.
  private final Map<Integer, Map<Integer, List<Chunk>>> receivedByExporter = new HashMap<>();
  private final Map<Integer, BitSet> acknowledgedBySubscriber = new HashMap<>();

  /** Stores a whole subscription round, and frees the subscriptions that it repeats. */
  void addSubscriptions(List<BatchEntry> chunks) {
    Map<Integer, Map<Integer, List<Chunk>>> addedByExporter = new HashMap<>();
    for (BatchEntry chunk : chunks) {
      Chunk slots = Objects.requireNonNull(chunk.chunk());
      if (!slots.type().isSubscription()) {
        throw new IllegalArgumentException("a subscription has a chunk of type " + slots.type());
      }
      if (getSubscriptions(chunk.targetShard()).containsKey(chunk.sourceShard())) {
        slots.closePayload();
      } else {

        addedByExporter
            .computeIfAbsent(chunk.targetShard(), id -> new HashMap<>(getSubscriptions(id)))
            .computeIfAbsent(chunk.sourceShard(), _ -> new ArrayList<>(1))
            .add(slots);
      }
    }
    receivedByExporter.putAll(addedByExporter);
  }

  /** Returns the subscriptions to an own shard by subscriber, in a map that never changes. */
  Map<Integer, List<Chunk>> getSubscriptions(int exporter) {
    return receivedByExporter.getOrDefault(exporter, Map.of());
  }

  /** Records that each of {@code exporterIds} has the subscriptions of {@code subscribers}. */
  void markAcknowledged(List<ShardAssignment> subscribers, BitSet exporterIds) {
    subscribers.forEach(shard -> acknowledgedBySubscriber.put(shard.getId(), exporterIds));
  }

  /** Returns, by the id of each own shard, the exporters that may lack its subscription. */
  Map<Integer, List<ShardAssignment>> listMissingExporters(EpochPeers peers) {
    Map<Integer, List<ShardAssignment>> exporters = new LinkedHashMap<>();
    for (ShardAssignment shard : peers.getOwnShards()) {
      exporters.put(
          shard.getId(),
          peers.getShards().stream()
              .filter(exporter -> !isAcknowledged(exporter.getId(), shard.getId()))
              .toList());
    }
    return exporters;
  }

  private boolean isAcknowledged(int exporter, int subscriber) {
    BitSet exporterIds = acknowledgedBySubscriber.get(subscriber);
    return exporterIds != null && exporterIds.get(exporter);
  }

  /** Forgets all other shards, and returns the payloads that the caller must free. */
  List<NativeBuffer> retainShards(BitSet shardIds) {
    acknowledgedBySubscriber.keySet().removeIf(subscriber -> !shardIds.get(subscriber));
    List<NativeBuffer> unused = new ArrayList<>();
    receivedByExporter.replaceAll(
        (exporter, subscriptions) -> {
          Map<Integer, List<Chunk>> kept = new HashMap<>();
          subscriptions.forEach(
              (subscriber, chunks) -> {
                if (shardIds.get(exporter) && shardIds.get(subscriber)) {
                  kept.put(subscriber, chunks);
                } else {
                  chunks.forEach(chunk -> unused.add(chunk.payload()));
                }
              });
          return kept;
        });
    receivedByExporter.values().removeIf(Map::isEmpty);
    return unused;
  }
}
