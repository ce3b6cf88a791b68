package org.lorvik.engine.worker;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.proto.Configure;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.FutureShard;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.WorkerMessage;
import org.lorvik.engine.protocol.Scheduler;
import org.lorvik.engine.shard.ShardLoad;
import org.lorvik.engine.shard.ShardSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the topology and builds the inboxes of this worker's future shards, one shard at a time,
 * while supersteps run and across epochs (journal/moves.md).
 *
 * <p>A failure is reported, and abandons the move. A preload that lacks memory beside this worker's
 * shards is confirmed instead: the move frees those first, and then loads what is missing.
 */
final class ShardPreloader {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardPreloader.class);

  private static final class Preload {
    final FutureShard shard;
    volatile boolean isCancelled;
    @Nullable ShardLoad load;
    @Nullable Failure failure;
    boolean hasEnded;

    Preload(FutureShard shard) {
      this.shard = shard;
    }
  }

  private final JobChannel channel;
  private final ShardSet shardSet;
  private final ShardExecutor executor;
  private final StandbyCopier standbyCopier;
  private final BooleanSupplier isWorkerIdle;
  private final Map<PartitionRange, Preload> preloads = new LinkedHashMap<>();
  private Configure configuration = Configure.getDefaultInstance();
  private boolean isRunning;

  ShardPreloader(
      JobChannel channel,
      ShardSet shardSet,
      ShardExecutor executor,
      StandbyCopier standbyCopier,
      BooleanSupplier isWorkerIdle) {
    this.channel = channel;
    this.shardSet = shardSet;
    this.executor = executor;
    this.standbyCopier = standbyCopier;
    this.isWorkerIdle = isWorkerIdle;
  }

  /** Preloads exactly the future shards of {@code command}, and reports each once it has ended. */
  void requestPreloads(Configure command) {
    configuration = command;
    retainPreloads(command.getFutureShardsList());
    for (FutureShard shard : command.getFutureShardsList()) {
      Preload preload =
          preloads.computeIfAbsent(
              PartitionRange.of(shard.getAssignment()), _ -> new Preload(shard));
      if (preload.hasEnded) {
        reportPreload(preload);
      }
    }
    startNextPreload();
  }

  /** Makes the unfinished preloads report {@code failure} at their end, which abandons the move. */
  void rejectPreloads(Failure failure) {
    preloads.values().stream()
        .filter(each -> !each.hasEnded)
        .forEach(each -> each.failure = failure);
  }

  /** Cancels and frees the preloads of all other shards. */
  void retainPreloads(List<FutureShard> shards) {
    for (Preload preload : preloads.values()) {
      preload.isCancelled = !shards.contains(preload.shard);
      freeIfUnused(preload);
    }
    preloads.values().removeIf(preload -> preload.isCancelled);
  }

  /**
   * Passes an ended preload of {@code shard} to the shard set, and returns whether there is one.
   */
  boolean transferPreload(ShardAssignment shard) {
    ShardLoad load = findEndedPreload(shard);
    if (load != null) {
      preloads.remove(PartitionRange.of(shard));
      executor.runCleanup(() -> shardSet.addPreload(shard, load));
    }
    return load != null;
  }

  @Nullable ShardLoad findEndedPreload(ShardAssignment shard) {
    Preload preload = preloads.get(PartitionRange.of(shard));
    return preload != null && preload.hasEnded ? preload.load : null;
  }

  private void startNextPreload() {
    Preload next =
        preloads.values().stream().filter(each -> !each.hasEnded).findFirst().orElse(null);
    if (isRunning || next == null) {
      return;
    }
    isRunning = true;
    Configure command = configuration;
    executor.runOnShards(
        () -> shardSet.preparePreload(command),
        ownRanges -> runPreload(next, ownRanges),
        throwable -> failPreload(next, throwable));
  }

  private void runPreload(Preload preload, List<PartitionRange> ownRanges) {

    ShardLoad load =
        !preload.isCancelled
            ? shardSet.createLoad(preload.shard.getAssignment(), () -> preload.isCancelled)
            : null;
    if (load == null) {
      endPreload(preload);
      return;
    }
    preload.load = load;
    channel.submitWork(
        Scheduler.ExecutorKind.CONCURRENT,
        () -> {
          load.preloadShard(ownRanges);
          return true;
        },
        _ -> {
          if (isWorkerIdle.getAsBoolean()) {
            standbyCopier.copyAhead(
                configuration, () -> preload.isCancelled, () -> endPreload(preload));
          } else {
            endPreload(preload);
          }
        },
        throwable -> failPreload(preload, throwable));
  }

  private void failPreload(Preload preload, Throwable throwable) {
    if (!preload.isCancelled && !(throwable instanceof CancellationException)) {
      Failure failure = Failures.classifyFailure(throwable);
      if (failure.getKind() != Failure.Kind.MEMORY_LIMIT || isWorkerIdle.getAsBoolean()) {
        preload.failure = failure;
      }
      LOGGER.warn(
          "{} the preload of {} failed: {}",
          channel.getLogPrefix(),
          PartitionRange.of(preload.shard.getAssignment()),
          failure.getMessage());
    }
    // The running shards may need the memory that a failed preload has filled.
    if (preload.load != null) {
      executor.runCleanup(preload.load::close);
      preload.load = null;
    }
    endPreload(preload);
  }

  private void endPreload(Preload preload) {
    isRunning = false;
    preload.hasEnded = true;
    freeIfUnused(preload);
    if (!preload.isCancelled) {
      reportPreload(preload);
    }
    startNextPreload();
  }

  private void freeIfUnused(Preload preload) {
    if (preload.isCancelled && preload.hasEnded && preload.load != null) {
      executor.runCleanup(preload.load::close);
    }
  }

  private void reportPreload(Preload preload) {
    WorkerMessage.Builder message = WorkerMessage.newBuilder().setPreloaded(preload.shard);
    if (preload.failure != null) {
      message.setPreloadFailure(preload.failure);
    }
    channel.sendMessage(message);
  }
}
