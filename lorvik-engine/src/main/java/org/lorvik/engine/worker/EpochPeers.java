package org.lorvik.engine.worker;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.lorvik.engine.exchange.PayloadSink;
import org.lorvik.engine.proto.Configure;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.protocol.Frame;

/** The placement of one epoch, and the addressing of frames in it. Immutable. */
final class EpochPeers {
  private final JobChannel channel;
  private final long epoch;
  private final List<ShardAssignment> shards;
  private final List<ShardAssignment> ownShards;
  private final Map<Integer, ShardAssignment> shardsById = new HashMap<>();
  private final Map<Long, WorkerInfo> owners = new HashMap<>();

  EpochPeers(JobChannel channel, long epoch, Configure configuration) {
    this.channel = channel;
    this.epoch = epoch;
    this.shards = configuration.getShardsList();
    this.ownShards = shards.stream().filter(this::isOwn).toList();
    shards.forEach(shard -> shardsById.put(shard.getId(), shard));
    configuration.getOwnersList().forEach(owner -> owners.put(owner.getIncarnation(), owner));
  }

  /** Returns every shard in partition order. */
  List<ShardAssignment> getShards() {
    return shards;
  }

  List<ShardAssignment> getOwnShards() {
    return ownShards;
  }

  Set<Integer> getShardIds() {
    return shardsById.keySet();
  }

  ShardAssignment getShard(int id) {
    return Objects.requireNonNull(shardsById.get(id));
  }

  /** Returns the shards whose bit in {@code bitSet} equals {@code value}, in partition order. */
  List<ShardAssignment> selectShards(ByteString bitSet, boolean value) {
    BitSet bits = BitSet.valueOf(bitSet.asReadOnlyByteBuffer());
    return IntStream.range(0, shards.size())
        .filter(index -> bits.get(index) == value)
        .mapToObj(shards::get)
        .toList();
  }

  boolean isOwn(ShardAssignment shard) {
    return shard.getIncarnation() == channel.incarnation;
  }

  boolean isOwner(long incarnation) {
    return owners.containsKey(incarnation);
  }

  boolean isFromOwner(Frame frame) {
    ShardAssignment source = shardsById.get(frame.sourceShard());
    ShardAssignment target = shardsById.get(frame.targetShard());
    return source != null
        && source.getIncarnation() == frame.senderIncarnation()
        && target != null
        && isOwn(target);
  }

  /** Returns a sink that sends payloads as frames of this epoch. */
  PayloadSink createSink(Frame.Kind kind, int superstep) {
    return (sourceShard, target, partIndex, partCount, payload) ->
        channel.network.sendFrame(
            Objects.requireNonNull(owners.get(target.getIncarnation())),
            new Frame(
                kind,
                channel.jobNumber,
                epoch,
                channel.incarnation,
                superstep,
                sourceShard,
                target.getId(),
                partIndex,
                partCount,
                payload));
  }
}
