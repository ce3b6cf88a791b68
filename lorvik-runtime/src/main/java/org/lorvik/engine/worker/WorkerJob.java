package org.lorvik.engine.worker;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.checkpoint.PeerBlockStore;
import org.lorvik.engine.job.DiskFullException;
import org.lorvik.engine.job.DiskRetryPolicy;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.memory.NativeAllocator;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.CoordinatorMessage;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.RunSuperstep;
import org.lorvik.engine.proto.SaveShards;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.ShardsSaved;
import org.lorvik.engine.proto.SuperstepRecord;
import org.lorvik.engine.proto.WorkerMessage;
import org.lorvik.engine.protocol.ProductVersion;
import org.lorvik.engine.protocol.Scheduler;
import org.lorvik.engine.shard.ShardResources;
import org.lorvik.engine.shard.ShardSet;
import org.lorvik.engine.shard.StandbyCopies;

/** What a worker keeps of one job across epochs: shards, log, subscriptions and recent records. */
final class WorkerJob {
  // Peer copies and standby copies may each take this share of the log budget from the log.
  private static final int COPY_BUDGET_DIVISOR = 4;
  private static final long DISK_RETRY_DELAY_MILLIS = 500;

  private final JobChannel channel;
  private final WorkerResources resources;
  private final LogWriter logWriter;
  private final MovePreparation move;
  private final PeerBlockStore peerBlocks;
  private final StandbyCopies standbyCopies;
  private final StandbyCopier standbyCopier;
  private final SubscriptionTable subscriptions = new SubscriptionTable();
  private final RetainedChunks retainedChunks = new RetainedChunks();
  private final ShardLoader loader;
  // Used on the compute executor, except for its thread-safe methods.
  private final ShardSet shards;
  private final ShardExecutor executor;
  private final ShardPreloader preloader;
  private final SpillMeter spillMeter;

  private final EpochFence fence;
  private final TaskExecutor taskExecutor;
  private final ProgramMonitor program;
  private final NavigableMap<Integer, SuperstepRecord> uncommittedRecords = new TreeMap<>();
  private volatile List<ShardAssignment> announcedShards = List.of();
  private @Nullable WorkerEpoch epoch;
  // The number of the epoch, or -1 once it is closed.
  private volatile long openEpoch = -1;
  private long firstEpoch = Long.MAX_VALUE;
  private double lastBusyMillis;

  WorkerJob(
      JobChannel channel,
      WorkerConfig config,
      WorkerResources resources,
      EpochFence fence,
      TaskSlots taskSlots,
      BooleanSupplier hasCallOfEndedJob) {
    this.channel = channel;
    this.resources = resources;
    this.program = new ProgramMonitor(channel, resources, hasCallOfEndedJob);
    this.fence = fence;
    long budgetBytes = config.logBudgetBytes();
    this.peerBlocks = new PeerBlockStore(resources.logDisk(), budgetBytes / COPY_BUDGET_DIVISOR);
    this.standbyCopies =
        new StandbyCopies(
            resources.storage(), resources.logDisk(), budgetBytes / COPY_BUDGET_DIVISOR);
    this.taskExecutor = new TaskExecutor(channel, resources, taskSlots, standbyCopies);
    this.logWriter =
        new LogWriter(
            channel,
            resources.logDisk(),
            resources.replicaLogDisk(),
            () -> budgetBytes - getCopyBytes(),
            this::advanceEpoch);
    this.executor = new ShardExecutor(channel, logWriter, this::awaitDiskRetryInShardChange);
    this.shards =
        new ShardSet(
            new ShardResources(
                resources.storage(),
                taskExecutor.getSectionSource(),
                resources.bufferManager(),
                resources.executor(),
                logWriter,
                channel.getScheduler()::getMonotonicNanos,
                this::awaitReadRetry,
                channel::isClosed,
                program));
    this.standbyCopier = new StandbyCopier(channel, shards, standbyCopies);
    this.loader =
        new ShardLoader(channel, resources.storage(), shards, executor, this::advanceEpoch);
    this.spillMeter = new SpillMeter(resources.bufferManager(), config.info().getThreadCount());
    this.preloader = new ShardPreloader(channel, shards, executor, standbyCopier, this::isIdle);

    this.move =
        new MovePreparation(
            channel,
            resources.bufferManager(),
            shards,
            executor,
            subscriptions,
            fence,
            preloader,
            logWriter);
  }

  long getJobNumber() {
    return channel.getJobNumber();
  }

  /** Returns {@link Long#MAX_VALUE} before the first configuration or preload. */
  long getFirstEpoch() {
    return firstEpoch;
  }

  /** Returns whether this worker owns no shard. Thread-safe. */
  boolean isIdle() {
    return announcedShards.isEmpty();
  }

  boolean hasPendingWork() {
    return channel.hasPendingWork();
  }

  boolean hasReportedMemoryShortage() {
    return channel.hasReportedMemoryShortage();
  }

  long getLogBytes() {
    return logWriter.getUsedBytes();
  }

  double getLastBusyMillis() {
    return lastBusyMillis;
  }

  void handleMessage(CoordinatorMessage message) {
    taskExecutor.handleMessage(message);
    if (message.hasRunTask() || message.hasCancelAttempt() || message.hasResumeTasks()) {
      return;
    }
    if (message.hasConfigure() || message.hasPreload()) {
      firstEpoch = Math.min(firstEpoch, message.getEpoch());
    }
    if (message.hasConfigure()) {
      if (epoch == null || message.getEpoch() > epoch.getNumber()) {
        startEpoch(message);
      }
    } else if (message.hasPreload()) {
      if (epoch == null || message.getEpoch() > epoch.getNumber()) {
        dropShards();
      }
      program.setProgramHeap(message.getPreload().getProgramHeap());
      preloader.requestPreloads(message.getPreload());
    } else if (message.hasReleaseShards()) {
      if (epoch != null && message.getEpoch() > epoch.getNumber() && !isIdle()) {
        dropShards();
      }
      move.cancelPrecopyBefore(message.getEpoch());
    } else if (message.hasDropShards()) {
      if (epoch != null && message.getEpoch() == epoch.getNumber()) {
        dropAbandonedShards(Set.copyOf(message.getDropShards().getShardIdsList()));
      }
    } else if (message.hasSaveShards()) {
      saveShards(message.getSaveShards());
    } else if (message.hasPrepareMove()) {
      move.startSubscriptions(message.getEpoch(), message.getPrepareMove());
    } else if (message.hasCopyStates()) {
      move.copyStates(message.getEpoch(), message.getCopyStates(), announcedShards);
    } else if (message.hasCancelPrecopy()) {
      move.cancelPrecopyBefore(message.getEpoch() + 1);
    } else if (epoch != null && message.getEpoch() == epoch.getNumber()) {
      if (message.hasReleaseLog()) {
        executor.runCleanup(() -> shards.releaseLog(message.getReleaseLog()));
      } else if (message.hasSpeculativeLoad()) {
        message.getSpeculativeLoad().getShardsList().forEach(loader::startSpeculativeLoad);
      } else {
        keepRecord(message.getRunSuperstep());
        epoch.enqueueCommand(message);
        standbyCopier.observeCommand(message);
      }
    }
  }

  /** Returns the most specific of {@code ioActivity}, the program's call and the pending work. */
  String describeActivity(Optional<String> ioActivity) {
    return ioActivity
        .or(() -> program.findRunningCall().map(call -> "is in " + call))
        .or(channel::describeWork)
        .orElse("");
  }

  void cancelTasks() {
    taskExecutor.cancelAttempts();
  }

  void reportMemoryLimit(Throwable refusal) {
    if (epoch != null) {
      epoch.reportMemoryLimit(refusal);
    }
  }

  void reportReserveUse(Throwable shortage) {
    if (isIdle()) {
      preloader.rejectPreloads(Failures.classifyFailure(shortage));
      move.rejectPrecopy(shortage);
    } else if (epoch != null) {
      epoch.reportReserveUse(shortage);
    }
  }

  void reportUnreachablePeer(long peerIncarnation, boolean isTimeout) {
    if (epoch != null) {
      epoch.reportUnreachablePeer(peerIncarnation, isTimeout);
    }
  }

  void activateJob() {
    channel.setActive(true);
  }

  /** Ends the epoch for another job's sake. The shards and the log stay for the next epoch. */
  void deactivateJob() {
    resetDiskRetryPolicy();
    channel.setActive(false);
    loader.cancelSpeculativeLoads();
    move.cancelRounds();
    closeEpoch();
    preloader.retainPreloads(List.of());
    if (hasReportedMemoryShortage()) {
      executor.runCleanup(shards::dropUnusableShards);
    }
  }

  /** Frees the job's memory and files, and calls back once none of its work is left. */
  void closeJob(Runnable onStopped) {
    resetDiskRetryPolicy();
    channel.closeChannel(
        () ->
            channel
                .getScheduler()
                .submitWork(
                    Scheduler.ExecutorKind.LOG,
                    () -> {
                      standbyCopies.close();
                      peerBlocks.close();
                      taskExecutor.deleteAllFiles();
                      resources.bufferManager().freeUnusedBuffers();
                      return true;
                    },
                    _ -> {
                      // This can take a second, so it only precedes the next job's log writes.
                      runOnLogExecutor(resources::deleteUnusedLogFiles);
                      onStopped.run();
                      releaseFreePages();
                    },
                    JobChannel::rethrowFailure));
    closeEpoch();
    retainSubscriptions(new BitSet());
    move.cancelRounds();
    loader.retainLoads(List.of());
    loader.cancelSpeculativeLoads();
    preloader.retainPreloads(List.of());
    executor.runCleanup(
        () -> {
          shards.close();
          program.releaseProgram();
        });
    if (channel.isIsolated()) {
      shards.releaseInstances();
    }
    program.scheduleIsolation();
    channel.getScheduler().replaceComputeThread();
  }

  /** Gives other jobs new compute threads, if this one occupies them and is inactive or ended. */
  void isolateComputeWork() {
    if (channel.isClosed()) {
      shards.releaseInstances();
    }
    if ((channel.isClosed() || !channel.isActive())
        && program.isolateComputeWork("its call to storage")) {
      executor.suspendSuperstep();
    }
  }

  private long getCopyBytes() {
    return peerBlocks.getDiskBytes() + standbyCopies.getDiskBytes();
  }

  /** Takes tens of milliseconds, so the job's end does not wait for it. */
  private void releaseFreePages() {
    runOnLogExecutor(NativeAllocator::releaseFreePages);
  }

  private void runOnLogExecutor(Runnable action) {
    channel
        .getScheduler()
        .submitWork(
            Scheduler.ExecutorKind.LOG,
            () -> {
              action.run();
              return true;
            },
            _ -> {},
            JobChannel::rethrowFailure);
  }

  private void startEpoch(CoordinatorMessage message) {
    closeEpoch();
    program.setProgramHeap(message.getConfigure().getProgramHeap());
    channel.setShards(message.getConfigure().getShardsList());
    move.startEpoch(message.getConfigure());
    WorkerEpoch newEpoch =
        new WorkerEpoch(createJobScope(), message.getEpoch(), message.getConfigure());
    epoch = newEpoch;
    long number = message.getEpoch();
    openEpoch = number;
    resources
        .bufferManager()
        .setDiskRetryPolicy(
            (refusal, count) -> awaitDiskRetry(refusal, count, () -> openEpoch == number));

    standbyCopier.setConfiguration(message.getConfigure());
    List<ShardAssignment> oldShards = announcedShards;
    announceShards(newEpoch.getPeers().getOwnShards());
    retainSubscriptions(newEpoch.getPeers().getShardIds());
    // Dropped shards must first free their memory, or hand over their partitions. They include
    // those of an epoch that ended before it had configured its shards.
    boolean loadsInBackground =
        !oldShards.isEmpty()
            && announcedShards.containsAll(oldShards)
            && !shards.dropsShard(newEpoch.getPeers().getShardIds());
    for (ShardAssignment shard : announcedShards) {
      if (!oldShards.contains(shard)
          && !preloader.transferPreload(shard)
          && loadsInBackground
          && !WorkerEpoch.isResumed(shard, message.getConfigure())
          && !message.getConfigure().getHandover().getShardIdsList().contains(shard.getId())) {
        loader.startLoad(shard, message.getConfigure());
      }
    }
    loader.cancelSpeculativeLoads();
    preloader.retainPreloads(message.getConfigure().getFutureShardsList());
    // Suspends a running superstep, which would take the cores from the new inboxes.
    executor.suspendSuperstep();
    fence.openEpoch(message.getEpoch(), newEpoch.getPeers()::isFromOwner, newEpoch::receiveFrame);
    newEpoch.advanceCommands();
  }

  private void saveShards(SaveShards request) {
    move.cancelRounds();
    closeEpoch();
    Consumer<ShardsSaved.Builder> sendResult =
        result ->
            channel.sendMessage(
                WorkerMessage.newBuilder()
                    .setShardsSaved(
                        result
                            .setDirectory(request.getDirectory())
                            .addAllUncommittedRecords(uncommittedRecords.values())));
    executor.runStep(
        () -> shards.getSaves().saveShards(request, ProductVersion.CURRENT, () -> openEpoch >= 0),
        sendResult,
        throwable ->
            sendResult.accept(
                ShardsSaved.newBuilder().setFailure(Failures.classifyFailure(throwable))));
  }

  private WorkerEpoch.JobScope createJobScope() {
    return new WorkerEpoch.JobScope(
        channel,
        resources.storage(),
        resources.bufferManager(),
        shards,
        executor,
        logWriter,
        peerBlocks,
        subscriptions,
        retainedChunks,
        loader,
        move,
        this::advanceEpoch,
        report -> {
          lastBusyMillis = report.getBusyMs();
          spillMeter.addMeasurements(report);
        },
        () -> List.copyOf(uncommittedRecords.values()));
  }

  private void announceShards(List<ShardAssignment> ownShards) {
    announcedShards = ownShards;
    shards.announceShards(ownShards);
    loader.retainLoads(ownShards);
  }

  /** Frees what an earlier epoch left on a worker that owns no shard in the current one. */
  private void dropShards() {
    closeEpoch();
    boolean wasOwner = !isIdle();
    retainSubscriptions(new BitSet());
    announceShards(List.of());
    executor.runCleanup(shards::dropShards);
    if (wasOwner) {
      releaseFiles();
    }
  }

  /** Ends the epoch of a job that must pause, and frees the shards that no later epoch keeps. */
  private void dropAbandonedShards(Set<Integer> shardIds) {
    closeEpoch();
    announceShards(
        announcedShards.stream().filter(shard -> !shardIds.contains(shard.getId())).toList());
    executor.runCleanup(() -> shards.dropSelectedShards(shardIds::contains));
  }

  /** Only owners serve peer copies, are designated adopters, and reuse log files. */
  private void releaseFiles() {
    runOnLogExecutor(() -> peerBlocks.removeCheckpoints(_ -> true));
    standbyCopier.releaseCopies();
    // The shards release their segments first, on the compute executor.
    executor.runOnShards(
        () -> true,
        _ -> runOnLogExecutor(resources::deleteUnusedLogFiles),
        JobChannel::rethrowFailure);
  }

  /**
   * A failure would lose the shard, so its change waits for a full disk beyond its epoch, and while
   * another job is active. Every other request waits only within its epoch.
   */
  private boolean awaitDiskRetryInShardChange(DiskFullException refusal, int attemptCount) {
    return shards.isChangingAnnouncedShard() && awaitDiskRetry(refusal, attemptCount, () -> true);
  }

  /** Runs on a thread whose request for memory waits for a full disk. */
  private boolean awaitDiskRetry(
      DiskFullException refusal, int attemptCount, BooleanSupplier isNeeded) {
    if (channel.isClosed() || !isNeeded.getAsBoolean()) {
      return false;
    }
    Failure failure =
        Failures.classifyFailure(refusal).toBuilder()
            .setDiskWaitMs((attemptCount - 1) * DISK_RETRY_DELAY_MILLIS)
            .build();
    reportBlockedSuperstep(failure);
    return sleepBeforeRetry(DISK_RETRY_DELAY_MILLIS, isNeeded);
  }

  private void resetDiskRetryPolicy() {
    if (channel.isActive()) {
      resources.bufferManager().setDiskRetryPolicy(DiskRetryPolicy.NEVER);
    }
  }

  /** Runs on a compute thread, whose superstep waits for storage. */
  private boolean awaitReadRetry(IOException exception, int attemptCount) {
    Failure failure = Failures.classifyFailure(exception);
    if (channel.isClosed() || !Failures.shouldRetry(failure, attemptCount)) {
      return false;
    }
    if (failure.getKind() == Failure.Kind.STORAGE_UNAVAILABLE) {
      reportBlockedSuperstep(failure);
    }
    return sleepBeforeRetry(
        Failures.RETRY_BACKOFF.getJitteredDelay(attemptCount, channel.getIncarnation()),
        () -> true);
  }

  /** Thread-safe. */
  private void reportBlockedSuperstep(Failure failure) {
    channel
        .getScheduler()
        .scheduleCallback(
            0,
            () -> {
              if (epoch != null) {
                epoch.reportBlockedSuperstep(failure);
              }
            });
  }

  /**
   * An inactive job cannot abort its read, which would lose the partly computed partition. It also
   * must not retry, because the edges would take memory from the active job.
   */
  private boolean sleepBeforeRetry(long delayMillis, BooleanSupplier isNeeded) {
    do {
      if (!channel.isActive()) {
        channel.getScheduler().scheduleCallback(0, this::isolateComputeWork);
      }
      if (!channel.getScheduler().sleepInWork(delayMillis)) {
        return false;
      }
    } while (!channel.isActive() && !channel.isClosed() && !isIdle() && isNeeded.getAsBoolean());
    return true;
  }

  private void closeEpoch() {
    openEpoch = -1;
    standbyCopier.pauseCopying();
    if (epoch != null) {
      fence.closeEpoch(epoch.getNumber());
      epoch.closeEpoch();
    }
  }

  private void advanceEpoch() {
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
    executor.runCleanup(() -> unused.forEach(NativeBuffer::close));
  }
}
