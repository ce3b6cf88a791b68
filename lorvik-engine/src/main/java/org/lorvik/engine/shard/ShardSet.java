package org.lorvik.engine.shard;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.checkpoint.ShardSnapshot;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.compute.ReadRetryPolicy;
import org.lorvik.engine.exchange.Delivery;
import org.lorvik.engine.exchange.PayloadSink;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.graph.SectionSource;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.memory.BufferPool;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.CheckpointManifest;
import org.lorvik.engine.proto.Configure;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.OutputManifest;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.ShardReport;
import org.lorvik.engine.proto.SuperstepRecord;
import org.lorvik.engine.proto.WriteOutput;
import org.lorvik.storage.Storage;

/**
 * One worker's shards of one job. Its operations block, and run one at a time.
 *
 * <p>A failed delivery or superstep leaves the shards unusable, so every later operation repeats
 * that failure. The other operations can be retried.
 */
public final class ShardSet implements AutoCloseable {
  private final Storage storage;
  private final SectionSource sections;
  private final BufferPool pool;
  private final ParallelExecutor executor;
  private final LogSink logSink;
  private final LongSupplier clock;
  private final ReadRetryPolicy retryPolicy;
  private final BooleanSupplier isCancelled;
  private final Map<Integer, Shard> shards = new LinkedHashMap<>();
  private volatile IntPredicate isAnnounced = _ -> true;
  private final Map<ShardAssignment, ShardLoad> preloads = new HashMap<>();
  private Map<Integer, ShardLoad> backgroundLoads = Map.of();
  private volatile @Nullable JobContext context;
  private @Nullable RuntimeException permanentFailure;

  /**
   * Creates an empty set. {@code clock} gives nanoseconds. Long operations stop early once {@code
   * isCancelled} is true.
   */
  public ShardSet(
      Storage storage,
      SectionSource sections,
      BufferPool pool,
      ParallelExecutor executor,
      LogSink logSink,
      LongSupplier clock,
      ReadRetryPolicy retryPolicy,
      BooleanSupplier isCancelled) {
    this.storage = storage;
    this.sections = sections;
    this.pool = pool;
    this.executor = executor;
    this.logSink = logSink;
    this.clock = clock;
    this.retryPolicy = retryPolicy;
    this.isCancelled = isCancelled;
  }

  /**
   * Names the shards of a coming configuration, which cancels the load of any other. Thread-safe.
   */
  public void announceShards(List<ShardAssignment> ownShards) {
    isAnnounced =
        ownShards.stream().map(ShardAssignment::getId).collect(Collectors.toSet())::contains;
  }

  /** Returns a load that has run no step, or null before the first configuration. Thread-safe. */
  public @Nullable ShardLoad createLoad(ShardAssignment assignment, BooleanSupplier isObsolete) {
    JobContext current = context;
    return current == null ? null : new ShardLoad(current, assignment, isObsolete);
  }

  /**
   * Keeps or loads {@code ownShards}, drops all others, and returns their progress.
   *
   * @param loads by shard id, the loads that run in the background. Those shards can only subscribe
   *     until {@link #finishLoad}. The caller closes the loads.
   */
  public List<ShardReport> configureShards(
      Configure configuration, List<ShardAssignment> ownShards, Map<Integer, ShardLoad> loads)
      throws IOException {
    backgroundLoads = loads;
    try (RetiredPartitions retired = new RetiredPartitions(ownShards)) {
      replaceShards(configuration, ownShards, retired);
    }
    return shards.values().stream().flatMap(shard -> shard.getReports().stream()).toList();
  }

  /** Opens the graph and the program for a preload, and returns the ranges of the loaded shards. */
  public List<PartitionRange> preparePreload(Configure configuration) throws IOException {
    openContext(configuration);
    return shards.values().stream().map(Shard::getRange).toList();
  }

  /** Takes an ended preload, which {@link #configureShards} completes as {@code assignment}. */
  public void addPreload(ShardAssignment assignment, ShardLoad load) {
    load.setAssignment(assignment);
    preloads.put(assignment, load);
  }

  /** Frees every shard and preload. */
  public void dropShards() {
    shards.values().forEach(Shard::close);
    shards.clear();
    retainPreloads(List.of());
  }

  /** Completes a background load whose steps have ended, unless its shard exists already. */
  public void finishLoad(int shardId, Configure configuration) {
    shards.computeIfAbsent(
        shardId, id -> getBackgroundLoad(id).finishShard(getCheckpoint(configuration), logSink));
  }

  private void replaceShards(
      Configure configuration, List<ShardAssignment> ownShards, RetiredPartitions retired)
      throws IOException {
    if (permanentFailure != null) {
      throw permanentFailure;
    }
    JobContext current = openContext(configuration);
    CheckpointManifest checkpoint = getCheckpoint(configuration);

    retainPreloads(ownShards);
    for (int id : List.copyOf(shards.keySet())) {
      Shard shard = getShard(id);
      ShardAssignment successor =
          ownShards.stream()
              .filter(each -> PartitionRange.of(each).equals(shard.getRange()))
              .findFirst()
              .orElse(null);
      if (successor == null) {
        shards.remove(id);
        shard.retireShard(retired);
      } else if (successor.getId() != id) {
        shards.remove(id);
        rollBackShard(shard, successor, checkpoint);
      }
    }
    if (checkpoint != null) {
      releaseLog(checkpoint.getSuperstep());
    }
    for (ShardAssignment assignment : ownShards) {
      int id = assignment.getId();
      if (backgroundLoads.containsKey(id)) {
        getBackgroundLoad(id).buildExchange();
      } else if (!shards.containsKey(id)) {
        try (ShardLoad load =
            Objects.requireNonNullElseGet(
                preloads.remove(assignment),
                () -> new ShardLoad(current, assignment, () -> !isAnnounced.test(id)))) {
          load.takePartitions(retired, checkpoint);
          shards.put(id, load.finishShard(checkpoint, logSink));
        }
      }
    }
  }

  /** Reads and discards the sections that a load of {@code otherShards} would read. */
  public void scanTopologies(List<ShardAssignment> otherShards) {
    Objects.requireNonNull(context)
        .scanTopologies(
            otherShards.stream()
                .flatMapToInt(shard -> PartitionRange.of(shard).streamPartitions())
                .toArray());
  }

  public void sendSubscriptions(int shardId, List<ShardAssignment> sources, PayloadSink sink) {
    if (shards.containsKey(shardId)) {
      getShard(shardId).sendSubscriptions(sources, sink);
    } else {
      getBackgroundLoad(shardId).getExchange().sendSubscriptions(sources, sink);
    }
  }

  /** Sends a shard's outboxes of {@code superstep}, from memory or from its log. */
  public void deliverOutboxes(int shardId, int superstep, Delivery delivery) {
    runIrreversible(
        () -> {
          getShard(shardId).deliverOutboxes(superstep, delivery);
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
      List<NativeBuffer> payloads,
      @Nullable Delivery nextDelivery) {
    runIrreversible(
        () -> {
          getShard(shardId).startSuperstep(previous, payloads, nextDelivery);
          return true;
        });
  }

  /**
   * Computes the started supersteps of {@code shardIds} in order, until {@code shouldSuspend} is
   * true, and returns the reports of those that completed.
   */
  public List<ShardReport> continueSupersteps(
      Collection<Integer> shardIds, BooleanSupplier shouldSuspend) {
    return runIrreversible(
        () ->
            shardIds.stream()
                .map(id -> getShard(id).continueSuperstep(shouldSuspend))
                .takeWhile(Objects::nonNull)
                .toList());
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

  /** Copies each shard's state. The caller closes the snapshots. */
  public List<ShardSnapshot> takeSnapshots(int superstep) {
    runIrreversible(
        () -> {
          shards.values().forEach(shard -> shard.prepareCheckpoint(superstep));
          return true;
        });
    List<ShardSnapshot> snapshots = new ArrayList<>();
    try {
      shards.values().forEach(shard -> snapshots.add(shard.takeSnapshot()));
    } catch (RuntimeException exception) {
      snapshots.forEach(ShardSnapshot::close);
      throw exception;
    }
    return snapshots;
  }

  /** Drops the log segments below a committed checkpoint. */
  public void releaseLog(int checkpointSuperstep) {
    shards.values().forEach(shard -> shard.releaseLog(checkpointSuperstep));
  }

  /** Runs one round of the output. Every worker must finish the first before the second starts. */
  public OutputManifest writeOutput(WriteOutput command) {
    List<Partition> partitions =
        shards.values().stream().flatMap(shard -> Stream.of(shard.getPartitions())).toList();
    return new OutputStager(Objects.requireNonNull(context), partitions, command.getDirectory())
        .runRound(command.getIsSecondRound());
  }

  @Override
  public void close() {
    dropShards();
    if (context != null) {
      context.close();
    }
  }

  private JobContext openContext(Configure configuration) throws IOException {
    if (context == null) {
      context =
          new JobContext(
              configuration, storage, sections, pool, executor, clock, retryPolicy, isCancelled);
    }
    return context;
  }

  private void retainPreloads(List<ShardAssignment> assignments) {
    for (ShardAssignment assignment : List.copyOf(preloads.keySet())) {
      if (!assignments.contains(assignment)) {
        Objects.requireNonNull(preloads.remove(assignment)).close();
      }
    }
  }

  private void rollBackShard(
      Shard shard, ShardAssignment successor, @Nullable CheckpointManifest checkpoint) {
    try {
      shard.rollBack(successor, checkpoint);
      shards.put(successor.getId(), shard);
    } catch (RuntimeException exception) {
      shard.close();
      throw exception;
    }
  }

  private static @Nullable CheckpointManifest getCheckpoint(Configure configuration) {
    return configuration.hasCheckpoint() ? configuration.getCheckpoint() : null;
  }

  private ShardLoad getBackgroundLoad(int id) {
    return Objects.requireNonNull(backgroundLoads.get(id));
  }

  private Shard getShard(int id) {
    return Objects.requireNonNull(shards.get(id));
  }

  private <T> T runIrreversible(Supplier<T> operation) {
    if (permanentFailure == null) {
      try {
        return operation.get();
      } catch (RuntimeException | Error throwable) {
        Failure failure = Failures.classifyFailure(throwable);
        boolean keepsKind =
            failure.getKind() == Failure.Kind.JOB_FAILED
                || failure.getKind() == Failure.Kind.MEMORY_LIMIT;
        permanentFailure =
            Failures.reclassifyFailure(
                failure, keepsKind ? failure.getKind() : Failure.Kind.WORKER_FAULT);
      }
    }
    throw permanentFailure;
  }
}
