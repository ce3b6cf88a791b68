package org.lorvik.engine.shard;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.checkpoint.PeerSnapshot;
import org.lorvik.engine.checkpoint.ShardSnapshot;
import org.lorvik.engine.compute.PartitionCodec;
import org.lorvik.engine.compute.PartitionTopology;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.exchange.Delivery;
import org.lorvik.engine.exchange.IndexLookup;
import org.lorvik.engine.exchange.PayloadSink;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.job.MemoryLimitException;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.ShardReport;
import org.lorvik.engine.proto.SuperstepRecord;
import org.lorvik.engine.proto.TakeCheckpoint;

/**
 * The deliveries, supersteps and snapshots of a {@link ShardSet}'s shards. They block, and run one
 * at a time like its other operations.
 *
 * <p>A failed delivery or superstep leaves the shards unusable, so every later one repeats that
 * failure, and so does every later configuration. A lack of memory affects only its own shard, and
 * ends with a configuration that omits it.
 */
public final class ShardSupersteps {
  private final Map<Integer, Shard> shards;
  private @Nullable RuntimeException permanentFailure;
  // Null if the failure has affected the worker as a whole.
  private @Nullable Set<Integer> unusableShardIds;
  private volatile Set<Integer> changingShardIds = Set.of();

  /** {@code shards} is a view of the loaded shards by id. */
  ShardSupersteps(Map<Integer, Shard> shards) {
    this.shards = shards;
  }

  /** Sends a shard's outboxes of {@code superstep}, from memory or from its log. */
  public void deliverOutboxes(int shardId, int superstep, Delivery delivery) {
    runIrreversible(
        Set.of(shardId),
        () -> {
          getShard(shardId).deliverOutboxes(superstep, delivery);
          return true;
        });
  }

  /** Makes a shard deliver whole values for {@code superstep}. */
  public void prepareKeyframe(int shardId, int superstep) {
    runIrreversible(
        Set.of(shardId),
        () -> {
          getShard(shardId).prepareKeyframe(superstep);
          return true;
        });
  }

  /**
   * Starts a shard's next superstep on its whole input, given in source partition order.
   *
   * @param nextDelivery where the new outboxes go, if that is known; see {@link #hasSentEarly}
   */
  public void startSuperstep(
      int shardId,
      @Nullable SuperstepRecord previous,
      List<Chunk> chunks,
      @Nullable Delivery nextDelivery) {
    runIrreversible(
        Set.of(shardId),
        () -> {
          getShard(shardId).startSuperstep(previous, chunks, nextDelivery);
          return true;
        });
  }

  /**
   * Computes the started supersteps of {@code shardIds} in order, until {@code shouldSuspend} is
   * true or one needs {@link #requestIndexes}, and returns the reports of those that completed.
   */
  public List<ShardReport> continueSupersteps(
      Collection<Integer> shardIds, BooleanSupplier shouldSuspend) {
    List<ShardReport> reports = new ArrayList<>();
    for (int id : shardIds) {
      Optional<ShardReport> report =
          runIrreversible(
              Set.of(id), () -> Optional.ofNullable(getShard(id).continueSuperstep(shouldSuspend)));
      if (report.isEmpty()) {
        break;
      }
      reports.add(report.get());
    }
    return reports;
  }

  /** Asks {@code allShards} for the indexes that a shard's started superstep waits for. */
  public IndexLookup requestIndexes(
      int shardId, List<ShardAssignment> allShards, PayloadSink sink) {
    return runIrreversible(
        Set.of(shardId),
        () -> {
          IndexLookup lookup = getShard(shardId).planLookup(allShards);
          lookup.sendRequests(shardId, sink);
          return lookup;
        });
  }

  public void applyIndexes(int shardId, IndexLookup lookup, IntFunction<NativeBuffer> responses) {
    runIrreversible(
        Set.of(shardId),
        () -> {
          lookup.applyResponses(responses);
          return true;
        });
  }

  /** Returns, by shard id, each superstep that has started and not completed. */
  public Map<Integer, Integer> getStartedSupersteps() {
    Map<Integer, Integer> supersteps = new HashMap<>();
    shards.forEach(
        (id, shard) ->
            shard.getStartedSuperstep().ifPresent(superstep -> supersteps.put(id, superstep)));
    return supersteps;
  }

  /** Returns whether a shard's last superstep has made its {@code nextDelivery}. */
  public boolean hasSentEarly(int shardId) {
    return getShard(shardId).hasSentEarly();
  }

  /** Returns whether a shard can deliver its current outboxes without their superstep's record. */
  public boolean hasSmallOutboxes(int shardId) {
    return getShard(shardId).hasSmallOutboxes();
  }

  /**
   * Returns whether a copy of the states takes at most half of the free memory and spill file. A
   * larger one could cause a shortage in a later superstep.
   */
  public boolean canCopyStates(BufferManager bufferManager) {
    long maxBytes =
        shards.values().stream()
            .flatMap(shard -> Stream.of(shard.getPartitions()))
            .mapToLong(partition -> partition.createCodec().getMaxEncodedSize())
            .sum();
    return maxBytes <= bufferManager.getFreeCapacityBytes() / 2;
  }

  /** Packs each shard's state. The caller closes the snapshots. */
  public List<ShardSnapshot> takeSnapshots(TakeCheckpoint request, boolean hasCopy) {
    prepareCheckpoint(request.getSuperstep());
    int baseSuperstep =
        request.hasBaseSuperstep() ? request.getBaseSuperstep() : PartitionCodec.NO_BASE;
    List<ShardSnapshot> snapshots = new ArrayList<>();
    try {
      shards.values().forEach(shard -> snapshots.add(shard.takeSnapshot(baseSuperstep, hasCopy)));
    } catch (RuntimeException exception) {
      snapshots.forEach(ShardSnapshot::close);
      throw exception;
    }
    return snapshots;
  }

  /**
   * Copies every partition's state for a peer checkpoint, if {@link #canCopyStates}. The caller
   * closes the result.
   */
  public Optional<PeerSnapshot> takePeerSnapshot(
      int superstep, int baseSuperstep, BufferManager bufferManager) {
    if (!canCopyStates(bufferManager)) {
      return Optional.empty();
    }
    prepareCheckpoint(superstep);
    PeerSnapshot snapshot = new PeerSnapshot(bufferManager);
    try {
      shards.values().forEach(shard -> shard.addStates(snapshot, baseSuperstep));
    } catch (RuntimeException exception) {
      snapshot.close();
      if (exception instanceof MemoryLimitException) {
        return Optional.empty();
      }
      throw exception;
    }
    return Optional.of(snapshot);
  }

  /** Returns the shards that a failure of the running operation would lose. Thread-safe. */
  Set<Integer> getChangingShardIds() {
    return changingShardIds;
  }

  boolean isUsable(int shardId) {
    return permanentFailure == null
        || (unusableShardIds != null && !unusableShardIds.contains(shardId));
  }

  /**
   * Ends a failure that has affected none of {@code ownShards}. The caller has freed the others.
   */
  void clearFailureUnlessOwned(List<ShardAssignment> ownShards) {
    if (unusableShardIds != null && ownShards.stream().allMatch(shard -> isUsable(shard.getId()))) {
      permanentFailure = null;
    }
  }

  /** Throws the failure of an earlier delivery or superstep, if there was one. */
  void checkUsable() {
    if (permanentFailure != null) {
      throw permanentFailure;
    }
  }

  private void prepareCheckpoint(int superstep) {
    runIrreversible(
        shards.keySet(),
        () -> {
          shards.values().forEach(shard -> shard.prepareCheckpoint(superstep));
          return true;
        });
  }

  private Shard getShard(int id) {
    return Objects.requireNonNull(shards.get(id));
  }

  private <T> T runIrreversible(Set<Integer> shardIds, Supplier<T> operation) {
    checkUsable();
    changingShardIds = Set.copyOf(shardIds);
    try {
      return operation.get();
    } catch (RuntimeException | Error throwable) {
      Failure failure = Failures.classifyFailure(throwable);
      boolean keepsKind =
          failure.getKind() == Failure.Kind.JOB_FAILED
              || failure.getKind() == Failure.Kind.MEMORY_LIMIT;
      Failure.Kind faultKind =
          throwable instanceof PartitionTopology.EdgeLoadException
                  && failure.getKind() == Failure.Kind.DAMAGED_FILE
              ? Failure.Kind.DAMAGED_EDGES
              : Failure.Kind.WORKER_FAULT;
      boolean lacksMemory = failure.getKind() == Failure.Kind.MEMORY_LIMIT;
      permanentFailure =
          Failures.reclassifyFailure(
              failure.toBuilder().setHasLostState(lacksMemory).build(),
              keepsKind ? failure.getKind() : faultKind);
      unusableShardIds = lacksMemory ? changingShardIds : null;
      throw permanentFailure;
    } finally {
      changingShardIds = Set.of();
    }
  }
}
