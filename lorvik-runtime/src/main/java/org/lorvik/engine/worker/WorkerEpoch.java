package org.lorvik.engine.worker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.checkpoint.PeerBlockStore;
import org.lorvik.engine.checkpoint.PeerChains;
import org.lorvik.engine.checkpoint.StateSource;
import org.lorvik.engine.exchange.PayloadSink;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.proto.Configure;
import org.lorvik.engine.proto.CoordinatorMessage;
import org.lorvik.engine.proto.EndPeerCheckpoint;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.Progress;
import org.lorvik.engine.proto.RunSuperstep;
import org.lorvik.engine.proto.SavedShard;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.ShardReport;
import org.lorvik.engine.proto.SuperstepRecord;
import org.lorvik.engine.proto.WorkerMessage;
import org.lorvik.engine.protocol.Frame;
import org.lorvik.engine.protocol.ProductVersion;
import org.lorvik.engine.shard.ShardLoad;
import org.lorvik.engine.shard.ShardSaves;
import org.lorvik.engine.shard.ShardSet;
import org.lorvik.storage.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one epoch's commands in order. Work that has started finishes even if the epoch ends, and
 * the next epoch's load reports its result.
 */
final class WorkerEpoch {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerEpoch.class);

  /** What outlives the epoch. This class passes each of its parts only what that part uses. */
  record JobScope(
      JobChannel channel,
      Storage storage,
      BufferManager bufferManager,
      ShardSet shardSet,
      ShardExecutor executor,
      LogWriter logWriter,
      PeerBlockStore peerBlocks,
      SubscriptionTable subscriptionTable,
      RetainedChunks retainedChunks,
      ShardLoader loader,
      MovePreparation move,
      Runnable onProgress,
      Consumer<Progress.Builder> onReport,
      Supplier<List<SuperstepRecord>> uncommittedRecords) {}

  /** The phases, in their order. */
  private sealed interface Phase {}

  /** Waits for the states from peers, and for the exchanges of background loads. */
  private record Fetching() implements Phase {}

  /** Loads the other new shards, and sends the subscriptions. */
  private record Configuring() implements Phase {}

  /** Waits for the other owners' subscriptions, and then syncs with {@code reports}. */
  private record Subscribing(List<ShardReport> reports) implements Phase {}

  /** Has synced, and must still report the end of its background loads. */
  private record Loading() implements Phase {}

  private record Running() implements Phase {}

  private final JobScope job;
  private final long number;
  private final Configure configuration;
  private final EpochPeers peers;
  private final EpochReceiver receiver;
  private final Queue<CoordinatorMessage> commands = new ArrayDeque<>();
  private final EpochSteps steps;
  private final SuspendedSupersteps suspended;
  private final SuperstepQueue supersteps;
  private final Round subscriptionRound;
  private final CheckpointUploader uploader;
  private final PeerCopySender copySender;
  private final PeerCopyHolder copyHolder;
  private final PeerRestore restore;
  private final IndexClient indexClient;
  private final IndexServer indexServer;
  private final EpochOutput epochOutput;
  private Phase phase = new Fetching();
  private boolean hasReportedReserveUse;

  WorkerEpoch(JobScope job, long number, Configure configuration) {
    this.job = job;
    this.number = number;
    this.configuration = configuration;
    this.peers = new EpochPeers(job.channel(), number, configuration);
    this.receiver = new EpochReceiver(peers, job.bufferManager(), this::reportMemoryLimit);
    this.steps =
        new EpochSteps(
            job.channel(), job.executor(), job.logWriter(), number, this::advanceCommands);
    this.indexClient = new IndexClient(job.shardSet(), job.executor(), peers, steps);
    this.indexServer = new IndexServer(job.shardSet(), job.executor(), configuration, peers, steps);
    this.epochOutput =
        new EpochOutput(job.channel(), job.bufferManager(), job.shardSet(), peers, receiver, steps);
    this.suspended =
        new SuspendedSupersteps(
            job.shardSet(),
            job.executor(),
            job.onProgress(),
            steps,
            indexClient,
            this::reportResumedSupersteps);
    this.supersteps =
        new SuperstepQueue(
            job.channel(),
            job.executor(),
            job.logWriter(),
            job.loader(),
            this::createRun,
            job.onReport(),
            receiver,
            steps,
            suspended,
            indexClient,
            configuration.getRun().getMinSuperstepMs());
    this.uploader =
        new CheckpointUploader(
            job.channel(), job.storage(), job.shardSet(), job.bufferManager(), peers, steps);
    this.copySender =
        new PeerCopySender(
            job.channel(), job.bufferManager(), job.shardSet(), configuration, peers, steps);
    this.copyHolder =
        new PeerCopyHolder(
            job.channel(),
            job.bufferManager(),
            job.logWriter(),
            job.peerBlocks(),
            new PeerFrames(peers));
    this.restore =
        new PeerRestore(
            job.channel(),
            job.bufferManager(),
            job.shardSet(),
            job.executor(),
            job.onProgress(),
            peers,
            steps,
            configuration);
    copyHolder.releaseCheckpoints(
        Integer.MAX_VALUE, PeerChains.listSupersteps(configuration.getPeerCheckpoint()));
    this.subscriptionRound =
        peers.planRound(Frame.SUBSCRIPTION_ROUND, peers.getShards(), peers.getShards());
  }

  /** Returns whether {@code shard} starts from a save. */
  static boolean isResumed(ShardAssignment shard, Configure configuration) {
    return configuration.getSavedShardsList().stream()
        .anyMatch(save -> save.getShard().getId() == shard.getId());
  }

  long getNumber() {
    return number;
  }

  EpochPeers getPeers() {
    return peers;
  }

  /** Loads the new shards that have no background load, and sends the missing subscriptions. */
  private void configureShards() {
    phase = new Configuring();
    Map<Integer, ShardLoad> loads = job.loader().getLoadsByShardId();
    Consumer<PayloadSink> sendListing =
        job.retainedChunks().prepareListing(peers, job.bufferManager());
    receiver.relayRound(subscriptionRound);
    Map<Integer, List<ShardAssignment>> missingExporters =
        job.subscriptionTable().listMissingExporters(peers);
    missingExporters.keySet().removeIf(job.move()::hasSubscribed);
    StateSource peerStates = restore.getStates();
    Map<Integer, Integer> startedSupersteps = new HashMap<>();
    steps.runStep(
        () -> {
          configuration.getSavedShardsList().forEach(WorkerEpoch::checkVersion);
          job.shardSet().setPeerStates(peerStates);
          List<ShardReport> reports =
              job.shardSet().configureShards(configuration, peers.getOwnShards(), loads);
          try (RoundOutput output =
              new RoundOutput(peers, job.bufferManager(), subscriptionRound)) {
            missingExporters.forEach(
                (id, exporters) -> job.shardSet().sendSubscriptions(id, exporters, output));
            sendListing.accept(output);
            output.sendBatches(peers.getOwnShards());
          }
          startedSupersteps.putAll(job.shardSet().getSupersteps().getStartedSupersteps());
          return reports;
        },
        reports -> {
          phase = new Subscribing(new ArrayList<>(reports));
          suspended.getSupersteps().putAll(startedSupersteps);
        });
  }

  private static void checkVersion(SavedShard save) {
    if (!save.getProductVersion().equals(ProductVersion.CURRENT)) {
      String cause = "the save has the product version " + save.getProductVersion();
      throw Failures.reclassifyFailure(
          ShardSaves.describeUnusableSave(save, cause), Failure.Kind.UNUSABLE_SAVE);
    }
  }

  void enqueueCommand(CoordinatorMessage command) {
    hasReportedReserveUse = false;
    if (command.hasEndPeerCheckpoint()) {
      EndPeerCheckpoint end = command.getEndPeerCheckpoint();
      copyHolder.releaseCheckpoints(end.getSuperstep(), end.getCommittedSuperstepsList());
    } else if (command.hasStopPacing()) {
      uploader.stopPacing();
    } else {
      commands.add(command);
      advanceCommands();
    }
  }

  void receiveFrame(Frame frame) {
    switch (frame.kind()) {
      case STORE_BLOCK -> copyHolder.storeBlock(frame);
      case READ_BLOCK -> copyHolder.serveBlock(frame);
      case BLOCKS_STORED, BLOCKS_REFUSED -> copySender.handleResponse(frame);
      case BLOCK_CONTENT, BLOCK_MISSING -> restore.handleResponse(frame);
      case INDEX_REQUEST -> indexServer.receiveRequest(frame);
      case INDEX_RESPONSE -> indexClient.receiveResponse(frame);
      case CHUNK, CHUNK_GROUP, BATCH, RELAY_BATCH -> {
        if (receiver.addFrame(frame)) {
          advanceCommands();
        }
      }
    }
  }

  void reportMemoryLimit(Throwable refusal) {
    steps.sendMessage(WorkerMessage.newBuilder().setFailure(Failures.classifyFailure(refusal)));
  }

  /** Reports once per command, after the configuration has freed what the last epoch left. */
  void reportReserveUse(Throwable shortage) {
    if (!hasReportedReserveUse && (phase instanceof Loading || phase instanceof Running)) {
      hasReportedReserveUse = true;
      steps.sendMessage(
          WorkerMessage.newBuilder()
              .setFailure(Failures.classifyFailure(shortage).toBuilder().setUsesReserve(true)));
    }
  }

  void reportBlockedSuperstep(Failure failure) {
    LOGGER.warn("{} epoch={} {}", job.channel().getLogPrefix(), number, failure.getMessage());
    steps.sendMessage(
        WorkerMessage.newBuilder().setFailure(failure.toBuilder().setBlocksSuperstep(true)));
  }

  void reportUnreachablePeer(long peerIncarnation, boolean isTimeout) {
    if (peers.isOwner(peerIncarnation)) {
      steps.sendMessage(
          WorkerMessage.newBuilder()
              .setPeerUnreachable(peerIncarnation)
              .setIsLinkTimeout(isTimeout));
    }
  }

  void closeEpoch() {
    steps.markClosed();
    epochOutput.closeOutput();
    indexClient.dropLookups();
    indexServer.dropRequests();
    supersteps.closeQueue();
    receiver.drainInputs(job.retainedChunks()::addChunks);
    receiver.close();
    restore.freeBuffers();
  }

  /** Starts the next step if it is ready. */
  void advanceCommands() {
    startNextStep();
    suspended.resumeIfIdle();
    epochOutput.advanceOutput();
  }

  private void startNextStep() {
    if (!steps.canStartStep()) {
      return;
    }
    if (phase instanceof Fetching) {
      if (restore.fetchStates(job.loader().getShards()) && job.loader().canSubscribe()) {
        configureShards();
      }
      return;
    }
    if (phase instanceof Subscribing(List<ShardReport> loadedReports)
        && receiver.hasCompleteInput(subscriptionRound)) {
      List<BatchEntry> entries = receiver.takeInput(subscriptionRound);
      entries.removeIf(job.retainedChunks()::readListing);
      job.subscriptionTable().addSubscriptions(entries);

      phase = job.loader().isIdle() ? new Running() : new Loading();
      Progress.Builder progress =
          steps
              .createProgress(loadedReports)
              .setIsLoading(phase instanceof Loading)
              .putAllSuspendedSupersteps(suspended.getSupersteps())
              .addAllUncommittedRecords(job.uncommittedRecords().get());
      steps.sendMessage(WorkerMessage.newBuilder().setSynced(progress));
    }
    while (!commands.isEmpty() && commands.element().hasRunSuperstep()) {
      // No superstep starts before every owner has synced, and so has stored its subscriptions.
      job.subscriptionTable().markAcknowledged(peers.getOwnShards(), peers.getShardIds());
      supersteps.addSuperstep(commands.remove().getRunSuperstep());
    }
    ShardAssignment loadedShard = job.loader().findEndedLoad();
    if (loadedShard != null) {
      finishLoad(loadedShard);
      return;
    }
    supersteps.advanceSupersteps();
    if (steps.canStartStep()
        && supersteps.isEmpty()
        && job.loader().isIdle()
        && !commands.isEmpty()) {
      CoordinatorMessage command = commands.remove();
      if (command.hasTakeCheckpoint()) {
        uploader.takeCheckpoint(command.getTakeCheckpoint());
      } else if (command.hasTakePeerCheckpoint()) {
        copySender.takeCheckpoint(command.getTakePeerCheckpoint(), command.getIsIncremental());
      } else {
        uploader.stopPacing();
        epochOutput.startOutput(command.getWriteOutput());
      }
    }
  }

  private SuperstepRun createRun(RunSuperstep command, @Nullable SuperstepRun lastRun) {
    return new SuperstepRun(
        job.bufferManager(),
        job.shardSet(),
        job.executor(),
        job.logWriter(),
        job.subscriptionTable(),
        job.retainedChunks(),
        peers,
        command,
        lastRun);
  }

  private void reportResumedSupersteps(List<ShardReport> reports) {
    if (phase instanceof Subscribing subscribing) {
      subscribing.reports().addAll(reports);
    } else {
      steps.sendMessage(WorkerMessage.newBuilder().setSuperstepDone(steps.createProgress(reports)));
    }
  }

  private void finishLoad(ShardAssignment shard) {
    steps.runStep(
        () -> {
          job.shardSet().finishLoad(shard.getId(), configuration);
          return true;
        },
        _ -> {
          job.loader().removeLoad(shard);
          reportEndOfLoad();
        });
  }

  private void reportEndOfLoad() {
    if (phase instanceof Loading && job.loader().isIdle()) {
      phase = new Running();
      steps.sendMessage(WorkerMessage.newBuilder().setLoaded(true));
    }
  }
}
