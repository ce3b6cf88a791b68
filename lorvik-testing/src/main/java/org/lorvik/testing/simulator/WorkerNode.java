package org.lorvik.testing.simulator;

import static org.lorvik.testing.simulator.Violation.checkThat;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.job.DiskFullException;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.job.MemoryLimitException;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.placement.MemoryReserve;
import org.lorvik.engine.program.ProgramClass;
import org.lorvik.engine.proto.Configure;
import org.lorvik.engine.proto.CoordinatorMessage;
import org.lorvik.engine.proto.ProcessExit;
import org.lorvik.engine.proto.RunTask;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.proto.WorkerMessage;
import org.lorvik.engine.protocol.Frame;
import org.lorvik.engine.protocol.IoMonitor;
import org.lorvik.engine.protocol.Scheduler;
import org.lorvik.engine.protocol.WorkerNetwork;
import org.lorvik.engine.worker.Worker;
import org.lorvik.engine.worker.WorkerConfig;
import org.lorvik.engine.worker.WorkerResources;

/** One worker process: the production state machine and its simulated connections and disk. */
final class WorkerNode implements WorkerNetwork {
  static final long HEAP_BYTES = 1 << 20;

  static final String DISK_LOCATION = "file:/disk";

  private static final long PEER_TIMEOUT = 3 * EventQueue.SECOND;
  private static final long DISK_RETRY_DELAY = 500 * EventQueue.MILLISECOND;

  final int host;
  final int threadCount;
  final SimulatedProcess process;
  final SimulatedLogDisk disk = new SimulatedLogDisk();
  final SimulatedLogDisk replicaDisk = new SimulatedLogDisk();
  final SimulatedShuffleDisk shuffleDisk;
  final BufferManager bufferManager;
  private final Cluster cluster;
  private final long startTicks;
  private final long heapBytes;
  final Worker worker;
  private final ReceivedBlocks receivedBlocks = new ReceivedBlocks();
  private final Map<Long, Set<Integer>> replayShardIdsByEpoch = new HashMap<>();
  private @Nullable ControlConnection connection;
  private List<ShardAssignment> preparedShards = List.of();
  private boolean isLoading;
  private int memberIndex;
  private int attemptCount;
  private long term;
  private long configuredJobNumber;

  /** The incarnation that it last registered with. */
  long incarnation;

  /** The hosts that the last heartbeat of a leader has listed. */
  List<String> unreachableHosts = List.of();

  boolean hasSpeculativeLoad;

  boolean isLeaving;

  /** A large message from a coordinator blocks its connection, as with a wrong MTU. */
  boolean dropsLargeMessages;

  /** No coordinator can read the states of its threads. */
  boolean isProcessHidden;

  /** The coordinators can read its exit record, as on their own host. */
  boolean isExitRecordReadable;

  /** Its program ends the process, not a fault. */
  boolean isExitInternal;

  boolean isHeapFull;
  boolean hasHadFullDisk;
  boolean hasFailedSave;
  int stealPercent;

  WorkerNode(Cluster cluster, int host, @Nullable ProcessExit previousExit) {
    this.startTicks = cluster.queue.getTime();
    this.cluster = cluster;
    this.host = host;
    this.heapBytes = cluster.workerHeapBytes;
    this.stealPercent = host % 2 * cluster.oddHostStealPercent;
    this.shuffleDisk = new SimulatedShuffleDisk(cluster, host);
    this.process = new SimulatedProcess(cluster.queue, cluster.scenario.maxWorkDuration());
    this.bufferManager = process.bufferManager;
    process.refusalListener = () -> cluster.exhaustedMembers.add(incarnation);
    process.evictionDisk.setCapacityBytes(cluster.spillCapacityBytes);
    this.threadCount = 1 + cluster.queue.random.nextInt(2);
    WorkerInfo info =
        WorkerInfo.newBuilder()
            .setId(getId())
            // Frames are encoded differently within a host and between hosts.
            .setHost("simulated-" + host / 2)
            .setFailureDomain(cluster.getFailureDomain(host))
            .setPort(host)
            .setStartTicks(startTicks)
            .setCoreCount(Short.MAX_VALUE)
            .setThreadCount(threadCount)
            .setHeapBytes(heapBytes)
            .addHeapSpaceBytes(heapBytes)
            .setSpillBudgetBytes(cluster.spillBudgetBytes)
            .setMemoryBytes(MemoryReserve.getRequiredBytes(cluster.workerMemoryBytes, 1))
            .build();
    this.worker =
        new Worker(
            new WorkerConfig(info, cluster.scenario.logBudgetBytes(), previousExit),
            process,
            this,
            new WorkerResources(
                cluster.storage.createView(host),
                disk,
                replicaDisk,
                shuffleDisk,
                new IoMonitor(process::listPendingCalls, List.of(DISK_LOCATION)),
                new SimulatedStageRunner(cluster, bufferManager),
                bufferManager,
                ParallelExecutor.create(1),
                () -> {},
                _ -> !isHeapFull,
                ProgramClass::load,
                () -> stealPercent));
    worker.start();
    scheduleConnection();
  }

  String getId() {
    return "w" + host;
  }

  ProcessExit getExit() {
    return ProcessExit.newBuilder().setStartTicks(startTicks).setIsInternal(isExitInternal).build();
  }

  void receiveMessage(long connectionId, CoordinatorMessage message) {
    if (connection == null || connection.id != connectionId) {
      return;
    }
    attemptCount = 0;
    term = Math.max(term, message.getTerm());
    if (message.hasConfigure() && message.getTerm() == term) {
      configuredJobNumber =
          message.getEpoch() > process.epoch ? message.getJobNumber() : configuredJobNumber;
      process.epoch = Math.max(process.epoch, message.getEpoch());
    }
    message.getConfigure().getShardsList().stream()
        .filter(ShardAssignment::hasReplayEndSuperstep)
        .forEach(
            shard ->
                replayShardIdsByEpoch
                    .computeIfAbsent(message.getEpoch(), _ -> new HashSet<>())
                    .add(shard.getId()));
    Configure configuration = message.hasPreload() ? message.getPreload() : message.getConfigure();
    checkThat(
        configuration.getProgramHeap().getSharedBytes() < heapBytes,
        Invariant.EXPECTED_OUTCOME,
        () -> getId() + " got a program that fills its heap");
    if (message.hasWelcome()) {
      cluster.countEvent("welcome of " + getId());
    }
    if (message.hasProbeHost()) {
      cluster.countEvent("host probe");
    }
    if (message.hasRunTask()) {
      countTask(message.getRunTask());
    }
    if (message.hasWriteOutput() && isLoading) {
      cluster.countEvent("output during load");
    }
    if (message.hasConfigure() && isPreparedWithReplayShards(message.getConfigure())) {
      cluster.countEvent("prepared placement with replay shards");
    }
    if (message.hasPrepareMove()) {
      preparedShards = message.getPrepareMove().getShardsList();
      cluster.countEvent("advance subscription");
    }
    if (message.hasCopyStates()) {
      cluster.countEvent(message.getCopyStates().getIsFinal() ? "handover" : "precopy");
    }
    if (message.hasHeartbeat()) {
      unreachableHosts = message.getUnreachableHostsList();
    }
    if (message.hasSpeculativeLoad()) {
      cluster.countEvent("speculative load");
      hasSpeculativeLoad = true;
    }
    if (message.hasTakeCheckpoint()) {
      cluster.countEvent("storage checkpoint request");
    }
    if (message.hasTakePeerCheckpoint()) {
      cluster.countEvent("peer checkpoint request");
    }
    if (message.hasSaveShards()) {
      checkThat(
          cluster.drainedMembers.contains(incarnation) || cluster.links.hasHadFault(host),
          Invariant.CONFINED_RECOVERY,
          () -> getId() + " must save its shards without a notice or a link fault");
      cluster.savingMembers.add(incarnation);
      cluster.countEvent("save request");
    }
    if (message.getRunSuperstep().getNeedsKeyframe()) {
      cluster.countEvent("requested keyframe");
    }
    if (message.hasDropShards()) {
      cluster.countEvent("dropped shard");
    }
    if (message.hasCancelAttempt()) {
      cluster.countEvent("cancelled attempt");
    }
    if (message.hasPreload() && message.getEpoch() == process.epoch) {
      cluster.countEvent("preload on owner");
    }
    if (message.getConfigure().getAdvanceRound() != 0) {
      cluster.countEvent("move with advance rounds");
    }
    if (message.getConfigure().getFutureShardsCount() > 0) {
      cluster.countEvent("preload across epochs");
    }
    if (!message.hasHeartbeat()) {
      cluster.queue.printTrace(() -> getId() + " <- connection " + connectionId + " " + message);
      boolean isRare =
          message.hasConfigure()
              || message.getRunTask().getStage().getReadsTemporaryFiles()
              || message.hasTakeCheckpoint()
              || message.hasTakePeerCheckpoint()
              || message.hasPrepareMove()
              || message.hasCopyStates()
              || message.hasReleaseLog()
              || message.hasWriteOutput();
      cluster.faults.drawFault(isRare ? 4 : 1);
    }
    worker.onCoordinatorMessage(message);
  }

  void handleClosedConnection(long connectionId) {
    if (connection != null && connection.id == connectionId) {
      connection = null;
      scheduleConnection();
    }
  }

  /** Acts as if the spill file had grown into its reserve. */
  void useSpillReserve() {
    process.runAction(
        () -> worker.reportReserveUse(new MemoryLimitException("not enough memory: reserve")));
  }

  /**
   * Makes new work on the shards wait for disk space during {@code duration}. Simulated work cannot
   * block, so this method sends the reports of the waiting thread.
   */
  void fillSpillDisk(long duration) {
    hasHadFullDisk = true;
    cluster.countEvent("full spill disk");
    cluster.faults.extendEndTime(duration);
    process.blockExecutor(Scheduler.ExecutorKind.COMPUTE, duration, List::of);
    reportDiskWait(0, cluster.queue.getTime() + duration);
  }

  private void reportDiskWait(long waitDuration, long endTime) {
    boolean isWaiting = process.hasBlockedWork();
    if (isWaiting) {
      cluster.fullDiskMembers.add(incarnation);
      sendToCoordinator(
          WorkerMessage.newBuilder()
              .setJobNumber(configuredJobNumber)
              .setEpoch(process.epoch)
              .setFailure(
                  Failures.classifyFailure(new DiskFullException("not enough memory: full disk"))
                      .toBuilder()
                      .setBlocksSuperstep(true)
                      .setDiskWaitMs(waitDuration / EventQueue.MILLISECOND))
              .build());
    }
    if (cluster.queue.getTime() < endTime) {
      process.scheduleAction(
          DISK_RETRY_DELAY,
          () -> reportDiskWait(isWaiting ? waitDuration + DISK_RETRY_DELAY : 0, endTime));
    }
  }

  void resetConnection() {
    if (connection != null) {
      connection.resetConnection();
    }
  }

  /**
   * Drains the worker as SIGTERM does, and runs {@code onLeft} once the leader has released it. It
   * announces an exit after {@code notice}.
   */
  void leaveCluster(long notice, Runnable onLeft) {
    isLeaving = true;
    process.scheduleAction(
        0,
        () ->
            worker.leaveCluster(
                notice / EventQueue.MILLISECOND,
                () -> {
                  cluster.countEvent("worker left");
                  cluster.queue.scheduleEvent(0, onLeft);
                }));
  }

  /** Ends the process. Its state machine then frees its memory, without storage or network. */
  void killProcess() {
    if (!process.isAlive()) {
      return;
    }
    process.killProcess();
    resetConnection();
    connection = null;
    cluster.storage.runWithoutAccess(
        () -> {
          worker.onCoordinatorMessage(
              CoordinatorMessage.newBuilder()
                  .setTerm(Long.MAX_VALUE)
                  .setJobNumber(Long.MAX_VALUE)
                  .setEndJob(true)
                  .build());
          process.drainActions();
        });
    bufferManager.freeUnusedBuffers();
  }

  @Override
  public void sendToCoordinator(WorkerMessage message) {
    cluster.messageListener.accept(this, message);
    if (!message.getPrecopyError().isEmpty() && message.getEpoch() == cluster.log.getLastEpoch()) {
      cluster.countEvent("failed precopy");
    }
    isLoading =
        message.hasSynced()
            ? message.getSynced().getIsLoading()
            : isLoading && !message.hasLoaded();
    if (message.getShardsSaved().hasFailure()) {
      hasFailedSave = true;
      cluster.countEvent("failed save");
    }
    if (message.hasRegister()) {
      incarnation = message.getRegister().getInfo().getIncarnation();
    }
    if (connection != null) {
      connection.sendToCoordinator(message);
    }
  }

  @Override
  public void reconnectToCoordinator() {
    if (connection != null) {
      connection.closeConnection();
      handleClosedConnection(connection.id);
    }
  }

  @Override
  public void sendFrame(WorkerInfo peer, Frame frame) {
    byte[] content = frame.payload().getSegment().toArray(ValueLayout.JAVA_BYTE);
    frame.payload().close();
    if (!process.isAlive()) {
      return;
    }
    receivedBlocks.checkSentFrame(frame);
    // Two threads would replace the same ids.
    checkThat(
        frame.kind() != Frame.Kind.INDEX_REQUEST
            || !replayShardIdsByEpoch
                .getOrDefault(frame.epoch(), Set.of())
                .contains(frame.targetShard()),
        Invariant.EXACT_VALUES,
        () -> getId() + " sent an index lookup to a shard and to its replay shard");
    EventQueue queue = cluster.queue;
    WorkerNode target = cluster.getWorker(peer);
    long blockedDuration = cluster.links.getBlockedDuration(host, target.host);
    Runnable reportLoss =
        () -> worker.onPeerUnreachable(peer.getIncarnation(), blockedDuration > PEER_TIMEOUT);
    if (cluster.links.isRejected(host, target.host)) {
      process.scheduleAction(cluster.links.drawLatency(), reportLoss);
      return;
    }
    if (blockedDuration > PEER_TIMEOUT) {
      process.scheduleAction(PEER_TIMEOUT, reportLoss);
      return;
    }
    boolean isRemote = target.host != host;
    boolean isReset = isRemote && cluster.faults.drawFrameLoss();
    if (isReset || !target.process.isAlive()) {
      process.scheduleAction(blockedDuration + cluster.links.drawLatency(), reportLoss);
    }
    // A frame on a connection that was reset may still have arrived.
    int copyCount = isReset ? queue.random.nextInt(2) : cluster.faults.drawFrameAnomaly() ? 2 : 1;
    for (int copy = 0; copy < copyCount; copy++) {
      long delay =
          cluster.faults.drawFrameAnomaly()
              ? queue.drawDuration(EventQueue.MILLISECOND, PEER_TIMEOUT)
              : cluster.links.drawLatency();
      target.process.scheduleAction(
          blockedDuration + delay, () -> target.receiveFrame(frame, content));
    }
  }

  @Override
  public void discardFramesBefore(long epoch) {
    // Stale frames are delivered, which is the harder case.
  }

  @Override
  public void probeHost(WorkerInfo target, long timeoutMillis, Consumer<Boolean> onResult) {
    cluster.links.probeHost(
        host,
        cluster.getWorker(target).host,
        timeoutMillis * EventQueue.MILLISECOND,
        process,
        onResult);
  }

  @Override
  public void probeLink(WorkerInfo peer, Consumer<Boolean> onResult) {
    WorkerNode target = cluster.getWorker(peer);
    boolean isRefused = cluster.links.isRejected(host, target.host) || !target.process.isAlive();
    boolean isReachable =
        !isRefused
            && target.process.isRunning()
            && cluster.links.canConnect(host, target.host)
            && !target.dropsLargeMessages;
    process.scheduleAction(
        isRefused || isReachable ? cluster.links.drawLatency() : PEER_TIMEOUT,
        () -> onResult.accept(isReachable));
  }

  @Override
  public void setHeartbeatTimeout(long timeoutMillis) {
    // Every scenario has the default heartbeat timeout.
  }

  private boolean isPreparedWithReplayShards(Configure configuration) {
    return configuration.getShardsCount() > preparedShards.size()
        && configuration.getShardsList().stream()
            .filter(shard -> !shard.hasReplayEndSuperstep())
            .toList()
            .equals(preparedShards);
  }

  private void countTask(RunTask task) {
    cluster.countEvent(
        task.getRepeatedAttemptName().isEmpty()
            ? "stage " + task.getStage().getName()
            : "repeated task");
    if (task.getStage().getRestartCount() > 0) {
      cluster.countEvent("task after a restart");
    }
  }

  private void receiveFrame(Frame frame, byte[] content) {
    NativeBuffer payload = bufferManager.acquireBuffer(content.length);
    payload.getSegment().copyFrom(MemorySegment.ofArray(content));
    receivedBlocks.addFrame(frame);
    cluster.frameListener.accept(frame, content);
    worker.onFrame(frame.withPayload(payload.sealContent()));
    if (frame.kind() == Frame.Kind.RELAY_BATCH) {
      cluster.countEvent("relayed frame");
    } else if (frame.kind() == Frame.Kind.BLOCK_MISSING
        || frame.kind() == Frame.Kind.BLOCKS_REFUSED) {
      cluster.countEvent(frame.kind().name());
    } else if (frame.kind() == Frame.Kind.CHUNK && frame.senderIncarnation() != incarnation) {
      cluster.countEvent("unbatched chunk");
    }
    if (frame.epoch() < process.epoch) {
      cluster.countEvent("stale frame");
      checkThat(
          isClosed(payload),
          Invariant.FENCING,
          () -> getId() + " in epoch " + process.epoch + " kept a frame of epoch " + frame.epoch());
    }
  }

  private static boolean isClosed(NativeBuffer payload) {
    try {
      payload.close();
      return false;
    } catch (IllegalStateException _) {
      return true;
    }
  }

  private void scheduleConnection() {
    long backoff = Math.min(500, 1L << Math.min(9, attemptCount++)) * EventQueue.MILLISECOND;
    process.scheduleAction(
        backoff / cluster.coordinators.size() + cluster.links.drawLatency(), this::openConnection);
  }

  private void openConnection() {
    memberIndex = (memberIndex + 1) % cluster.coordinators.size();
    CoordinatorNode member = cluster.coordinators.get(memberIndex);
    boolean isReachable = cluster.links.canConnect(host, member.host);
    if (cluster.links.isRejected(member.host, host)) {
      scheduleConnection();
    } else if (isReachable
        && member.process.isAlive()
        // The handshake waits for a member whose pause ends within its timeout.
        && !member.process.wasPausedAfter(cluster.queue.getTime() + EventQueue.SECOND)) {
      connection = new ControlConnection(cluster, cluster.createConnectionId(), this, member);
      member.acceptConnection(connection);
      worker.onCoordinatorConnected();
    } else {
      boolean isRefused = isReachable && !member.process.isAlive();
      process.scheduleAction(isRefused ? 0 : EventQueue.SECOND, this::scheduleConnection);
    }
  }
}
