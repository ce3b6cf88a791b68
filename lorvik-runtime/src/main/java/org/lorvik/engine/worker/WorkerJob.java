package org.lorvik.engine.worker;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.checkpoint.PeerBlockStore;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.memory.NativeAllocator;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.CoordinatorMessage;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.RunSuperstep;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.SuperstepRecord;
import org.lorvik.engine.protocol.Scheduler;
import org.lorvik.engine.shard.ShardResources;
import org.lorvik.engine.shard.ShardSet;
import org.lorvik.engine.shard.StandbyCopies;

/** What a worker keeps of one job across epochs: shards, log, subscriptions and recent records. */
final class WorkerJob {
  // Peer copies and standby copies may each take this share of the log budget from the log.
  private static final int COPY_BUDGET_DIVISOR = 4;

  final JobChannel channel;
  final WorkerResources resources;
  final LogWriter logWriter;
  final MovePreparation move;
  final PeerBlockStore peerBlocks;
  private final StandbyCopies standbyCopies;
  final StandbyCopier standbyCopier;
  final SubscriptionTable subscriptions = new SubscriptionTable();
  final RetainedChunks retainedChunks = new RetainedChunks();
  final ShardLoader loader = new ShardLoader(this);
  // Used on the compute executor, except for its thread-safe methods.
  final ShardSet shards;
  double lastBusyMillis;
  private final ShardPreloader preloader = new ShardPreloader(this);
  private final OverdraftReporter overdrafts = new OverdraftReporter(this);
  private final EpochFence fence;
  private final TaskExecutor taskExecutor;
  private final NavigableMap<Integer, SuperstepRecord> uncommittedRecords = new TreeMap<>();
  private final AtomicInteger waitingStepCount = new AtomicInteger();
  private List<ShardAssignment> announcedShards = List.of();
  private @Nullable WorkerEpoch epoch;

  WorkerJob(JobChannel channel, WorkerConfig config, WorkerResources resources, EpochFence fence) {
    this.channel = channel;
    this.resources = resources;
    this.fence = fence;
    this.move = new MovePreparation(this, fence, preloader);
    this.taskExecutor = new TaskExecutor(channel, resources);
    long budgetBytes = config.logBudgetBytes();
    this.peerBlocks = new PeerBlockStore(resources.logDisk(), budgetBytes / COPY_BUDGET_DIVISOR);
    this.standbyCopies =
        new StandbyCopies(
            resources.storage(), resources.logDisk(), budgetBytes / COPY_BUDGET_DIVISOR);
    this.logWriter =
        new LogWriter(
            channel, resources.logDisk(), () -> budgetBytes - getCopyBytes(), this::advanceEpoch);
    this.standbyCopier = new StandbyCopier(this, standbyCopies);
    this.shards =
        new ShardSet(
            new ShardResources(
                resources.storage(),
                standbyCopies,
                resources.pool(),
                resources.executor(),
                logWriter,
                channel.scheduler::getMonotonicNanos,
                this::awaitReadRetry,
                channel::isClosed));
  }

  /** Ends the process for a failure of work that cannot fail. */
  static void rethrowFailure(Throwable throwable) {
    throw new IllegalStateException("a background operation failed", throwable);
  }

  long getJobNumber() {
    return channel.jobNumber;
  }

  /** Returns whether this worker owns no shard. */
  boolean isIdle() {
    return announcedShards.isEmpty();
  }

  long getLogBytes() {
    return logWriter.getUsedBytes();
  }

  List<SuperstepRecord> getUncommittedRecords() {
    return List.copyOf(uncommittedRecords.values());
  }

  void handleMessage(CoordinatorMessage message) {
    taskExecutor.handleMessage(message);
    if (message.hasRunTask() || message.hasCancelAttempt()) {
      return;
    }
    if (message.hasConfigure()) {
      if (epoch == null || message.getEpoch() > epoch.getNumber()) {
        startEpoch(message);
      }
    } else if (message.hasPreload()) {
      if (epoch == null || message.getEpoch() > epoch.getNumber()) {
        dropShards();
      }
      preloader.requestPreloads(message.getPreload());
    } else if (message.hasPrepareMove()) {
      move.startRound(message.getEpoch(), message.getPrepareMove(), announcedShards);
    } else if (epoch != null && message.getEpoch() == epoch.getNumber()) {
      if (message.hasReleaseLog()) {
        runCleanup(() -> shards.releaseLog(message.getReleaseLog()));
      } else if (message.hasSpeculativeLoad()) {
        message.getSpeculativeLoad().getShardsList().forEach(loader::startSpeculativeLoad);
      } else {
        keepRecord(message.getRunSuperstep());
        epoch.enqueueCommand(message);
        standbyCopier.observeCommand(message);
      }
    }
  }

  void reportMemoryLimit(String message) {
    if (epoch != null) {
      epoch.reportMemoryLimit(message);
    }
  }

  void reportUnreachablePeer(long peerIncarnation) {
    if (epoch != null) {
      epoch.reportUnreachablePeer(peerIncarnation);
    }
  }

  /** Runs {@code work} on the compute executor, and then the log requests that it made. */
  <T> void runOnShards(Callable<T> work, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    channel.submitWork(
        Scheduler.ExecutorKind.COMPUTE,
        work,
        result -> {
          logWriter.submitRequests();
          onSuccess.accept(result);
        },
        throwable -> {
          logWriter.submitRequests();
          onFailure.accept(throwable);
        });
  }

  /** Like {@link #runOnShards}, but suspends a superstep that is computing. */
  <T> void runStep(Callable<T> work, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    waitingStepCount.incrementAndGet();
    runOnShards(
        () -> {
          waitingStepCount.decrementAndGet();
          return work.call();
        },
        onSuccess,
        onFailure);
  }

  /** Thread-safe. */
  boolean hasWaitingStep() {
    return waitingStepCount.get() > 0;
  }

  /** Ends the epoch and suspends its superstep, so that the shards allocate nothing more. */
  void suspendEpoch() {
    closeEpoch();
    runStep(() -> true, _ -> {}, WorkerJob::rethrowFailure);
  }

  /** Ends the epoch for another job's sake. The shards and the log stay for the next epoch. */
  void deactivateJob() {
    loader.cancelSpeculativeLoads();
    overdrafts.disableOverdraft();
    move.cancelRounds();
    closeEpoch();
    preloader.retainPreloads(List.of());
  }

  /** Frees the job's memory and files, and calls back once none of its work is left. */
  void closeJob(Runnable onStopped) {
    channel.closeChannel(
        () ->
            channel.scheduler.submitWork(
                Scheduler.ExecutorKind.LOG,
                () -> {
                  standbyCopies.close();
                  peerBlocks.close();
                  taskExecutor.deleteAllFiles();
                  resources.logDisk().deleteUnusedFiles();
                  resources.pool().freeUnusedBuffers();
                  return true;
                },
                _ -> {
                  onStopped.run();
                  releaseFreePages();
                },
                WorkerJob::rethrowFailure));
    closeEpoch();
    retainSubscriptions(new BitSet());
    move.cancelRounds();
    loader.retainLoads(List.of());
    loader.cancelSpeculativeLoads();
    preloader.retainPreloads(List.of());
    overdrafts.disableOverdraft();
    runCleanup(shards::close);
  }

  private long getCopyBytes() {
    return peerBlocks.getDiskBytes() + standbyCopies.getDiskBytes();
  }

  /** Takes tens of milliseconds, so the job's end does not wait for it. */
  private void releaseFreePages() {
    channel.scheduler.submitWork(
        Scheduler.ExecutorKind.LOG,
        () -> {
          NativeAllocator.releaseFreePages();
          return true;
        },
        _ -> {},
        WorkerJob::rethrowFailure);
  }

  private void startEpoch(CoordinatorMessage message) {
    closeEpoch();
    move.startEpoch(message.getConfigure());
    WorkerEpoch newEpoch = new WorkerEpoch(this, message.getEpoch(), message.getConfigure());
    epoch = newEpoch;
    overdrafts.startEpoch(newEpoch);
    standbyCopier.setConfiguration(message.getConfigure());
    List<ShardAssignment> oldShards = announcedShards;
    announceShards(newEpoch.getPeers().getOwnShards());
    retainSubscriptions(newEpoch.getPeers().getShardIds());
    // Dropped shards must first free their memory, or hand over their partitions.
    boolean loadsInBackground =
        move.getStates() == null && !oldShards.isEmpty() && announcedShards.containsAll(oldShards);
    for (ShardAssignment shard : announcedShards) {
      if (!oldShards.contains(shard) && !preloader.transferPreload(shard) && loadsInBackground) {
        loader.startLoad(shard, message.getConfigure());
      }
    }
    loader.cancelSpeculativeLoads();
    preloader.retainPreloads(message.getConfigure().getFutureShardsList());
    // Suspends a running superstep, which would take the cores from the new inboxes.
    runStep(() -> true, _ -> {}, WorkerJob::rethrowFailure);
    fence.openEpoch(message.getEpoch(), newEpoch.getPeers()::isFromOwner, newEpoch::receiveFrame);
    newEpoch.advanceCommands();
  }

  private void announceShards(List<ShardAssignment> ownShards) {
    announcedShards = ownShards;
    shards.announceShards(ownShards);
    loader.retainLoads(ownShards);
  }

  /** Frees what an earlier epoch left on a worker that owns no shard in the current one. */
  private void dropShards() {
    closeEpoch();
    retainSubscriptions(new BitSet());
    announceShards(List.of());
    overdrafts.disableOverdraft();
    runCleanup(shards::dropShards);
  }

  /** Runs on a compute thread, whose superstep waits for storage. */
  private boolean awaitReadRetry(IOException exception, int attemptCount) {
    Failure failure = Failures.classifyFailure(exception);
    if (channel.isClosed() || !Failures.shouldRetry(failure, attemptCount)) {
      return false;
    }
    if (failure.getKind() == Failure.Kind.STORAGE_UNAVAILABLE) {
      channel.scheduler.scheduleCallback(
          0,
          () -> {
            if (epoch != null) {
              epoch.reportBlockedSuperstep(failure);
            }
          });
    }
    return channel.scheduler.sleepInWork(
        Failures.getRetryDelayMillis(attemptCount, channel.incarnation));
  }

  private void closeEpoch() {
    standbyCopier.pauseCopying();
    if (epoch != null) {
      fence.closeEpoch(epoch.getNumber());
      epoch.closeEpoch();
    }
  }

  void advanceEpoch() {
    if (epoch != null) {
      epoch.advanceCommands();
    }
  }

  private void keepRecord(RunSuperstep run) {
    if (run.hasPrevious()) {
      uncommittedRecords.put(run.getPrevious().getSuperstep(), run.getPrevious());
      uncommittedRecords.headMap(run.getCommittedSuperstep(), true).clear();
    }
  }

  private void retainSubscriptions(BitSet shardIds) {
    retainedChunks.retainShards(shardIds);
    // A delivery of the previous epoch may still be reading them.
    List<NativeBuffer> unused = subscriptions.retainShards(shardIds);
    runCleanup(() -> unused.forEach(NativeBuffer::close));
  }

  void runCleanup(Runnable cleanup) {
    runOnShards(
        () -> {
          cleanup.run();
          return true;
        },
        _ -> {},
        WorkerJob::rethrowFailure);
  }
}
