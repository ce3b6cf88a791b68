package org.lorvik.engine.worker;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.checkpoint.ShardSnapshot;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.proto.CheckpointManifest;
import org.lorvik.engine.proto.Configure;
import org.lorvik.engine.proto.CoordinatorMessage;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.Progress;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.ShardReport;
import org.lorvik.engine.proto.TakeCheckpoint;
import org.lorvik.engine.proto.WorkerMessage;
import org.lorvik.engine.proto.WriteOutput;
import org.lorvik.engine.protocol.Frame;
import org.lorvik.engine.protocol.Scheduler;
import org.lorvik.engine.shard.LoadedPartitions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one epoch's commands in order. Work that has started finishes even if the epoch ends, and
 * the next epoch's load reports its result.
 */
final class WorkerEpoch {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerEpoch.class);

  private final WorkerJob job;
  private final long number;
  private final Configure configuration;
  private final EpochPeers peers;
  private final EpochReceiver receiver;
  private final Queue<CoordinatorMessage> commands = new ArrayDeque<>();
  // Unfinished supersteps in order. There are several only in a redo.
  private final Queue<SuperstepRun> runs = new ArrayDeque<>();
  private final Round subscriptionRound;
  // The result of the load, until it is reported.
  private @Nullable List<ShardReport> loadedReports;
  private @Nullable SuperstepRun lastRun;
  private long runStartMillis;
  private long busyNanos;
  private boolean isBusy;
  private boolean isClosed;

  WorkerEpoch(WorkerJob job, long number, Configure configuration) {
    this.job = job;
    this.number = number;
    this.configuration = configuration;
    this.peers = new EpochPeers(job.channel, number, configuration);
    this.receiver = new EpochReceiver(peers, job.resources.pool(), this::reportMemoryLimit);
    this.subscriptionRound =
        peers.planRound(Frame.SUBSCRIPTION_ROUND, peers.getShards(), peers.getShards());
  }

  long getNumber() {
    return number;
  }

  EpochPeers getPeers() {
    return peers;
  }

  /**
   * Loads the new shards, exchanges the missing subscriptions, and reports each shard's progress.
   */
  void loadShards(LoadedPartitions loaded) {
    if (isClosed) {
      loaded.close();
      return;
    }
    receiver.relayRound(subscriptionRound);
    Map<Integer, List<ShardAssignment>> missingExporters = new LinkedHashMap<>();
    for (ShardAssignment shard : peers.getOwnShards()) {
      missingExporters.put(
          shard.getId(),
          peers.getShards().stream()
              .filter(
                  exporter -> !job.subscriptions.isAcknowledged(exporter.getId(), shard.getId()))
              .toList());
    }
    runStep(
        () -> {
          List<ShardReport> reports =
              job.shards.configureShards(configuration, peers.getOwnShards(), loaded);
          try (RoundOutput output =
              new RoundOutput(peers, job.resources.pool(), subscriptionRound)) {
            missingExporters.forEach(
                (id, exporters) -> job.shards.sendSubscriptions(id, exporters, output));
            output.sendBundles(peers.getOwnShards());
          }
          return reports;
        },
        reports -> loadedReports = reports);
  }

  void enqueueCommand(CoordinatorMessage command) {
    commands.add(command);
    advanceCommands();
  }

  void receiveFrame(Frame frame) {
    if (receiver.addFrame(frame)) {
      advanceCommands();
    }
  }

  void reportMemoryLimit(String message) {
    sendMessage(
        WorkerMessage.newBuilder()
            .setFailure(
                Failure.newBuilder().setKind(Failure.Kind.MEMORY_LIMIT).setMessage(message)));
  }

  void reportBlockedSuperstep(Failure failure) {
    LOGGER.warn("{} epoch={} {}", job.channel.logPrefix, number, failure.getMessage());
    sendMessage(
        WorkerMessage.newBuilder().setFailure(failure.toBuilder().setBlocksSuperstep(true)));
  }

  void reportUnreachablePeer(long peerIncarnation) {
    if (peers.isOwner(peerIncarnation)) {
      sendMessage(WorkerMessage.newBuilder().setPeerUnreachable(peerIncarnation));
    }
  }

  void closeEpoch() {
    isClosed = true;
    receiver.close();
  }

  /** Starts the next step if it is ready. */
  void advanceCommands() {
    if (isBusy || isClosed) {
      return;
    }
    if (loadedReports != null && receiver.hasWholeInput(subscriptionRound)) {
      job.subscriptions.addSubscriptions(receiver.takeInput(subscriptionRound));
      sendMessage(
          WorkerMessage.newBuilder()
              .setSynced(
                  createProgress(loadedReports)
                      .addAllUncommittedRecords(job.getUncommittedRecords())));
      loadedReports = null;
    }
    while (!commands.isEmpty() && commands.element().hasRunSuperstep()) {
      // No superstep starts before every owner has synced, and so has stored its subscriptions.
      job.subscriptions.markAcknowledged(peers.getOwnShards(), peers.getShardIds());
      SuperstepRun run = new SuperstepRun(job, peers, commands.remove().getRunSuperstep(), lastRun);
      lastRun = run;
      runs.add(run);
      receiver.relayRound(run.getRound());
    }
    if (!runs.isEmpty()) {
      advanceSupersteps();
    } else if (!commands.isEmpty()) {
      CoordinatorMessage command = commands.remove();
      if (command.hasTakeCheckpoint()) {
        takeCheckpoint(command.getTakeCheckpoint());
      } else {
        writeOutput(command.getWriteOutput());
      }
    }
  }

  private void advanceSupersteps() {
    SuperstepRun first = runs.element();
    if (first.markStarted()) {
      runStartMillis = job.channel.scheduler.getMonotonicMillis();
      busyNanos = 0;
    }
    if (first.isDelivered() && first.getOwnTargets().isEmpty()) {
      runs.remove();
      advanceCommands();
    } else if (first.isDelivered() && first.hasWholeInput(receiver)) {
      runs.remove();
      long endMillis = runStartMillis + configuration.getRun().getMinSuperstepMs();
      runStep(first.prepareCompute(receiver), reports -> reportSuperstep(reports, endMillis));
    } else {
      startNextDelivery();
    }
  }

  /** While a redo waits for input, the shards that take no part in it deliver later supersteps. */
  private void startNextDelivery() {
    Set<ShardAssignment> redoingShards = new HashSet<>();
    for (SuperstepRun run : runs) {
      List<ShardAssignment> readyShards = run.selectUndeliveredShards(redoingShards);
      if (!readyShards.isEmpty()) {
        if (!job.logWriter.isBacklogged()) {
          runStep(run.prepareDelivery(readyShards), _ -> {});
        }
        return;
      }
      redoingShards.addAll(run.getOwnTargets());
    }
  }

  private void reportSuperstep(List<ShardReport> reports, long endMillis) {
    long remainingMillis = endMillis - job.channel.scheduler.getMonotonicMillis();
    isBusy = remainingMillis > 0;
    if (isBusy) {
      job.channel.scheduler.scheduleCallback(
          remainingMillis,
          () -> {
            reportSuperstep(reports, endMillis);
            advanceCommands();
          });
    } else {
      job.lastBusyMillis = busyNanos / 1e6;
      sendMessage(
          WorkerMessage.newBuilder()
              .setSuperstepDone(createProgress(reports).setBusyMs(job.lastBusyMillis)));
    }
  }

  private void takeCheckpoint(TakeCheckpoint request) {
    runStep(
        () -> job.shards.takeSnapshots(request.getSuperstep()),
        snapshots -> uploadCheckpoint(request, snapshots, 1));
  }

  private void uploadCheckpoint(
      TakeCheckpoint request, List<ShardSnapshot> snapshots, int attemptCount) {
    Runnable freeSnapshots = () -> snapshots.forEach(ShardSnapshot::close);
    if (isClosed) {
      freeSnapshots.run();
      return;
    }
    job.channel.submitWork(
        Scheduler.Lane.CONCURRENT,
        () ->
            CheckpointManifest.newBuilder()
                .addAllBlocks(ShardSnapshot.writeFile(snapshots, job.resources.storage(), request)),
        manifest -> {
          freeSnapshots.run();
          sendMessage(WorkerMessage.newBuilder().setCheckpointWritten(manifest));
        },
        throwable -> {
          Runnable retry = () -> uploadCheckpoint(request, snapshots, attemptCount + 1);
          if (!scheduleRetry(throwable, attemptCount, retry)) {
            freeSnapshots.run();
          }
        });
  }

  private void writeOutput(WriteOutput command) {
    runStep(
        () -> job.shards.writeOutput(command),
        staged -> sendMessage(WorkerMessage.newBuilder().setOutputWritten(staged)));
  }

  /** Runs {@code work} on the shards, with retries. No other step starts until it has succeeded. */
  private <T> void runStep(Callable<T> work, Consumer<T> onSuccess) {
    isBusy = true;
    runAttempt(work, onSuccess, 1);
  }

  private <T> void runAttempt(Callable<T> work, Consumer<T> onSuccess, int attemptCount) {
    long startNanos = job.channel.scheduler.getMonotonicNanos();
    job.runOnShards(
        work,
        result -> {
          busyNanos += job.channel.scheduler.getMonotonicNanos() - startNanos;
          isBusy = false;
          onSuccess.accept(result);
          advanceCommands();
        },
        throwable ->
            scheduleRetry(
                throwable,
                attemptCount,
                () -> {
                  if (!isClosed) {
                    runAttempt(work, onSuccess, attemptCount + 1);
                  }
                }));
  }

  /** Reports a failure where the coordinator must know, and returns whether a retry follows. */
  private boolean scheduleRetry(Throwable throwable, int attemptCount, Runnable retry) {
    if (isClosed) {
      return false;
    }
    Failure failure = Failures.classifyFailure(throwable);
    LOGGER.warn("{} epoch={} {}", job.channel.logPrefix, number, failure.getMessage());
    boolean shouldRetry = Failures.shouldRetry(failure, attemptCount);
    if (!shouldRetry || failure.getKind() == Failure.Kind.STORAGE_UNAVAILABLE) {
      sendMessage(WorkerMessage.newBuilder().setFailure(failure));
    }
    if (shouldRetry) {
      job.channel.scheduler.scheduleCallback(Failures.getRetryDelayMillis(attemptCount), retry);
    }
    return shouldRetry;
  }

  private Progress.Builder createProgress(List<ShardReport> reports) {
    return Progress.newBuilder().addAllReports(reports).setLogPressure(job.logWriter.getPressure());
  }

  private void sendMessage(WorkerMessage.Builder message) {
    if (!isClosed) {
      job.channel.sendMessage(message.setEpoch(number));
    }
  }
}
