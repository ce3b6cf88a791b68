package org.lorvik.engine.worker;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.Configure;
import org.lorvik.engine.proto.DeliveryTiming;
import org.lorvik.engine.proto.Routing;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.protocol.Frame;

/** The placement of one epoch, and the routing of frames in it. Thread-safe. */
final class EpochPeers {
  // Below this size, a frame's fixed cost exceeds that of a second hop (journal/routing.md).
  private static final int MIN_DIRECT_CHUNK_BYTES = 16 << 10;
  private static final int MIN_GRID_WORKER_COUNT = 48;

  private final JobChannel channel;
  private final long epoch;
  private final int minDirectChunkBytes;
  private final List<ShardAssignment> shards;
  private final List<ShardAssignment> ownShards;
  private final BitSet shardIds = new BitSet();
  private final int[] shardIndexesById;
  private final int[] ownerIndexesById;
  // In the order of their lowest shard ids, which survivors keep through a recovery.
  private final List<WorkerInfo> owners = new ArrayList<>();
  private final Map<Long, Integer> ownerIndexes = new HashMap<>();
  private final int ownIndex;
  private final DeliveryTiming timing;
  private final boolean isOnOneHost;
  private final @Nullable RoutingGrid grid;
  private volatile boolean hasEpochEnded;

  EpochPeers(JobChannel channel, long epoch, Configure configuration) {
    this.channel = channel;
    this.epoch = epoch;
    this.shards = configuration.getShardsList();
    this.ownShards = shards.stream().filter(this::isOwn).toList();
    shards.forEach(shard -> shardIds.set(shard.getId()));
    this.shardIndexesById = new int[shardIds.length()];
    this.ownerIndexesById = new int[shardIds.length()];
    for (int index = 0; index < shards.size(); index++) {
      shardIndexesById[shards.get(index).getId()] = index;
    }
    int[] lowestShardIds = numberOwners(configuration.getOwnersList());
    this.ownIndex = getIndexOfOwner(channel.getIncarnation());
    this.timing = configuration.getRun().getDelivery();
    this.isOnOneHost = shards.stream().allMatch(this::isOnSameHost);
    Routing routing = configuration.getRun().getRouting();
    boolean usesGrid =
        routing == Routing.GRID
            || (routing == Routing.AUTO && owners.size() >= MIN_GRID_WORKER_COUNT);
    this.grid = usesGrid ? new RoutingGrid(lowestShardIds, ownIndex) : null;
    this.minDirectChunkBytes =
        routing == Routing.GRID ? Frame.MAX_PAYLOAD_BYTES / 2 : MIN_DIRECT_CHUNK_BYTES;
  }

  JobChannel getChannel() {
    return channel;
  }

  /** Returns every shard in partition order. */
  List<ShardAssignment> getShards() {
    return shards;
  }

  List<ShardAssignment> getOwnShards() {
    return ownShards;
  }

  /** The caller must not change the result. */
  BitSet getShardIds() {
    return shardIds;
  }

  /** Returns a shard's index in partition order. */
  int getShardIndex(int shardId) {
    return shardIndexesById[shardId];
  }

  int getOwnerIndex(int shardId) {
    return ownerIndexesById[shardId];
  }

  /** Returns an owner's index in the cyclic order that starts with this worker. */
  int getRotatedIndex(int ownerIndex) {
    return Math.floorMod(ownerIndex - ownIndex, owners.size());
  }

  long getOwnerIncarnation(int shardId) {
    return owners.get(getOwnerIndex(shardId)).getIncarnation();
  }

  /** Returns the shards whose bit in {@code bitSet} equals {@code value}, in partition order. */
  List<ShardAssignment> selectShards(ByteString bitSet, boolean value) {
    BitSet bits = BitSet.valueOf(bitSet.toByteArray());
    List<ShardAssignment> selected = new ArrayList<>(shards.size());
    for (int index = 0; index < shards.size(); index++) {
      if (bits.get(index) == value) {
        selected.add(shards.get(index));
      }
    }
    return selected;
  }

  /** Returns this worker's shards among {@code candidates}. */
  List<ShardAssignment> selectOwnShards(List<ShardAssignment> candidates) {
    List<ShardAssignment> selected = new ArrayList<>();
    for (ShardAssignment shard : candidates) {
      if (isOwn(shard)) {
        selected.add(shard);
      }
    }
    return selected;
  }

  boolean isOwn(ShardAssignment shard) {
    return shard.getIncarnation() == channel.getIncarnation();
  }

  private boolean isOnSameHost(ShardAssignment shard) {
    return owners
        .get(getOwnerIndex(shard.getId()))
        .getHost()
        .equals(owners.get(ownIndex).getHost());
  }

  int getIndexOfOwner(long incarnation) {
    return Objects.requireNonNull(ownerIndexes.get(incarnation));
  }

  boolean isOwner(long incarnation) {
    return ownerIndexes.containsKey(incarnation);
  }

  /** Returns whether the frame is for this worker, from the owner of its source shard. */
  boolean isFromOwner(Frame frame) {
    return frame.receiverIncarnation() == channel.getIncarnation()
        && frame.sourceShard() >= 0
        && shardIds.get(frame.sourceShard())
        && owners.get(getOwnerIndex(frame.sourceShard())).getIncarnation()
            == frame.senderIncarnation();
  }

  void endEpoch() {
    hasEpochEnded = true;
  }

  boolean hasEpochEnded() {
    return hasEpochEnded;
  }

  /** A late delivery would read each evicted partition a second time. */
  boolean allowsEarlyDelivery(boolean hasEvictedBuffers) {
    return timing == DeliveryTiming.DELIVERY_EARLY
        || (timing == DeliveryTiming.DELIVERY_AUTO && (isOnOneHost || hasEvictedBuffers));
  }

  /** A late delivery, the default between hosts, also selects their encoding on one host. */
  boolean prefersCompression() {
    return !isOnOneHost || timing == DeliveryTiming.DELIVERY_LATE;
  }

  boolean allowsAttachedBatches() {
    return timing != DeliveryTiming.DELIVERY_LATE;
  }

  boolean usesGrid() {
    return grid != null;
  }

  boolean shouldBatch(long chunkBytes) {
    return chunkBytes < minDirectChunkBytes;
  }

  /** Returns the worker that gets this worker's batch for the owner {@code targetIndex}. */
  int getFirstHop(int targetIndex) {
    return grid == null ? targetIndex : grid.getRelay(targetIndex);
  }

  Round planRound(int number, List<ShardAssignment> senders, List<ShardAssignment> targets) {
    BitSet firstHops = new BitSet();
    BitSet secondHops = new BitSet();
    for (ShardAssignment target : targets) {
      int owner = getOwnerIndex(target.getId());
      int hop = getFirstHop(owner);
      firstHops.set(hop);
      if (grid != null && hop == ownIndex) {
        secondHops.set(owner);
      }
    }
    int rowSenderCount = 0;
    for (ShardAssignment sender : senders) {
      rowSenderCount += grid != null && grid.isInRow(getOwnerIndex(sender.getId())) ? 1 : 0;
    }
    return new Round(number, senders.size(), rowSenderCount, firstHops, secondHops);
  }

  /** Sends a frame of this epoch, and closes {@code payload}. Thread-safe. */
  void sendFrame(
      int ownerIndex,
      Frame.Kind kind,
      int round,
      int sourceShard,
      int targetShard,
      int chunkIndex,
      int shardCount,
      NativeBuffer payload) {
    WorkerInfo peer = owners.get(ownerIndex);
    channel
        .getNetwork()
        .sendFrame(
            peer,
            new Frame(
                kind,
                channel.getJobNumber(),
                epoch,
                channel.getIncarnation(),
                peer.getIncarnation(),
                round,
                sourceShard,
                targetShard,
                chunkIndex,
                shardCount,
                payload.sealContent()));
  }

  /** Gives each owner its index, and returns each one's lowest shard id. */
  private int[] numberOwners(List<WorkerInfo> workers) {
    Map<Long, WorkerInfo> workersByIncarnation = new HashMap<>();
    workers.forEach(worker -> workersByIncarnation.put(worker.getIncarnation(), worker));
    int[] lowestShardIds = new int[shards.size()];
    for (int id = shardIds.nextSetBit(0); id >= 0; id = shardIds.nextSetBit(id + 1)) {
      Long incarnation = shards.get(getShardIndex(id)).getIncarnation();
      Integer index = ownerIndexes.putIfAbsent(incarnation, owners.size());
      ownerIndexesById[id] = index == null ? owners.size() : index;
      if (index == null) {
        lowestShardIds[owners.size()] = id;
        owners.add(Objects.requireNonNull(workersByIncarnation.get(incarnation)));
      }
    }
    return Arrays.copyOf(lowestShardIds, owners.size());
  }
}
