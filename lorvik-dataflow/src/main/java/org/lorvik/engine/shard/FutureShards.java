package org.lorvik.engine.shard;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.checkpoint.ReceivedStates;
import org.lorvik.engine.checkpoint.StateSource;
import org.lorvik.engine.compute.PackedState;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.log.MessageLog;
import org.lorvik.engine.proto.CopyStates;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.ShardAssignment;

/**
 * What the shards of a coming move have before they exist: their log and their digests since the
 * move's checkpoint, and finally their states. A {@link ShardSet} keeps that across epochs, since
 * the old owners drop the partitions once the move has committed. See journal/precopy.md.
 */
public final class FutureShards {
  /** Each shard that existed before the move has an id below {@code firstNewShardId}. */
  record History(MessageLog log, NavigableMap<Integer, Long> digests, int firstNewShardId) {}

  private final Map<Integer, Shard> shards;
  private final ShardResources resources;
  private final Map<Integer, History> historiesById = new HashMap<>();
  private @Nullable ReceivedStates finalStates;

  /** {@code shards} is a view of the loaded shards by id. */
  FutureShards(Map<Integer, Shard> shards, ShardResources resources) {
    this.shards = shards;
    this.resources = resources;
  }

  /**
   * Lends {@code consumer} the packed state of each partition in {@code range} that is here at
   * {@code superstep}.
   */
  public void encodeStates(
      PartitionRange range, int superstep, BiConsumer<Partition, PackedState> consumer) {
    List<Partition> partitions = List.copyOf(findPartitions(range, superstep).values());
    resources
        .executor()
        .runLoop(
            partitions.size(),
            (_, index) -> {
              try (PackedState state = partitions.get(index).encodeState()) {
                consumer.accept(partitions.get(index), state);
              }
            });
  }

  /**
   * Adds the superstep of {@code round} to each of this worker's future shards.
   *
   * @param loads their preloads, which only a round before the final one needs
   * @param states those of the partitions of other workers, which this method takes
   */
  public void addSuperstep(
      CopyStates round, Map<ShardAssignment, @Nullable ShardLoad> loads, ReceivedStates states)
      throws IOException {
    if (round.getSuperstep() == round.getFirstSuperstep()) {
      dropHistories();
    }
    try {
      for (Map.Entry<ShardAssignment, @Nullable ShardLoad> entry : loads.entrySet()) {
        addSuperstep(round, entry.getKey(), entry.getValue(), states);
      }
      finalStates = round.getIsFinal() ? states : null;
    } finally {
      if (finalStates == null) {
        states.close();
      }
    }
  }

  /** Frees everything. */
  public void dropHistories() {
    historiesById.values().forEach(history -> releaseSegments(history, Integer.MIN_VALUE));
    historiesById.clear();
    if (finalStates != null) {
      finalStates.close();
      finalStates = null;
    }
  }

  /** Returns the states that were handed over to {@code shard} after {@code superstep}. */
  StateSource getStates(ShardAssignment shard, int superstep) {
    if (finalStates == null
        || finalStates.getSuperstep() != superstep
        || !historiesById.containsKey(shard.getId())) {
      String message =
          "shard %d lacks its states of superstep %d".formatted(shard.getId(), superstep);
      throw Failures.reclassifyFailure(
          Failure.newBuilder().setMessage(message).build(), Failure.Kind.WORKER_FAULT);
    }
    return finalStates;
  }

  /** Passes the log and the digests of {@code shardId} to its loaded {@code shard}. */
  void transferHistory(int shardId, Shard shard) {
    History history = Objects.requireNonNull(historiesById.remove(shardId));
    // The shard's first delivery logs its current outboxes.
    releaseSegments(history, shard.getStateSuperstep());
    shard.inheritHistory(history);
  }

  private void addSuperstep(
      CopyStates round, ShardAssignment shard, @Nullable ShardLoad load, ReceivedStates states)
      throws IOException {
    int superstep = round.getSuperstep();
    PartitionRange range = PartitionRange.of(shard);
    Map<Integer, Partition> ownPartitions = findPartitions(range, superstep);
    History history =
        historiesById.computeIfAbsent(
            shard.getId(),
            id -> new History(new MessageLog(id), new TreeMap<>(), findFirstNewShardId(round)));
    long digest =
        range
            .streamPartitions()
            .mapToLong(
                id ->
                    ownPartitions.containsKey(id)
                        ? ownPartitions.get(id).getResult().digest()
                        : states.getDigest(id))
            .sum();
    if (superstep > round.getFirstSuperstep()) {
      if (!history.log.hasSegment(superstep - 1)) {
        throw new IllegalStateException(range + " has no log of superstep " + (superstep - 1));
      }
      history.digests.put(superstep, digest);
    }
    if (!round.getIsFinal()) {
      LogSegment segment = history.log.addSegment(superstep);
      Objects.requireNonNull(load, "the shard has no preload")
          .logOutboxes(
              ownPartitions,
              states,
              round.getDenseChannels(),
              superstep == round.getFirstSuperstep(),
              segment);
      resources.logSink().appendSegment(segment);
    }
  }

  private static int findFirstNewShardId(CopyStates round) {
    return round.getShardsList().stream().mapToInt(ShardAssignment::getId).min().orElseThrow();
  }

  private void releaseSegments(History history, int firstSuperstep) {
    history.log.removeSegmentsFrom(firstSuperstep, resources.logSink()::releaseSegment);
  }

  /** Returns, by id, the loaded partitions in {@code range} that are at {@code superstep}. */
  private Map<Integer, Partition> findPartitions(PartitionRange range, int superstep) {
    Map<Integer, Partition> partitions = new TreeMap<>();
    for (Shard shard : shards.values()) {
      int first = shard.getRange().first();
      int end = Math.min(range.end(), shard.getRange().end());
      if (shard.getStateSuperstep() == superstep) {
        for (int id = Math.max(range.first(), first); id < end; id++) {
          partitions.put(id, shard.getPartitions()[id - first]);
        }
      }
    }
    return partitions;
  }
}
