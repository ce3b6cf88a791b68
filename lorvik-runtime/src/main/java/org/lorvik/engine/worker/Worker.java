package org.lorvik.engine.worker;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.job.DiskFullException;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.job.MemoryLimitException;
import org.lorvik.engine.job.NonceGuard;
import org.lorvik.engine.proto.Configure;
import org.lorvik.engine.proto.CoordinatorMessage;
import org.lorvik.engine.proto.HostProbe;
import org.lorvik.engine.proto.IoStall;
import org.lorvik.engine.proto.LinkProbe;
import org.lorvik.engine.proto.ObservedCounters;
import org.lorvik.engine.proto.Register;
import org.lorvik.engine.proto.WorkerMessage;
import org.lorvik.engine.protocol.Frame;
import org.lorvik.engine.protocol.ProductVersion;
import org.lorvik.engine.protocol.Scheduler;
import org.lorvik.engine.protocol.WorkerEvents;
import org.lorvik.engine.protocol.WorkerNetwork;
import org.lorvik.storage.GuardedStorage;
import org.lorvik.storage.ReplicatedStorage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's membership: registration, heartbeats and fencing. Jobs run in a {@link WorkerJob}. */
public final class Worker implements WorkerEvents {
  private static final Logger LOGGER = LoggerFactory.getLogger(Worker.class);
  private static final long DEFAULT_HEARTBEAT_TIMEOUT_MILLIS = 4000;
  private static final int HEARTBEATS_PER_TIMEOUT = 8;
  // Early enough to reach another coordinator before this worker's own heartbeat timeout.
  private static final int MAX_UNACKNOWLEDGED_HEARTBEAT_COUNT = 4;
  private static final int IDLE_HEARTBEAT_COUNT = 3;
  private static final long LEAVE_INTERVAL_MILLIS = 100;
  // How long a worker without a job waits for the leader to remove it.
  private static final long IDLE_LEAVE_TIMEOUT_MILLIS = 2000;

  private final WorkerConfig config;
  private final Scheduler scheduler;
  private final WorkerNetwork network;
  private final NonceGuard nonceGuard;
  private final WorkerResources resources;
  // Outlives an incarnation. Jobs share no slots, since a task of an ended job may never return.
  private final Map<Long, TaskSlots> taskSlotsByJob = new HashMap<>();
  // The staging directories that the tasks in those slots write to.
  private final Map<Long, String> taskOutputsByJob = new HashMap<>();
  private final IoWatchdog watchdog;
  private final EpochFence fence = new EpochFence();
  private long heartbeatTimeoutMillis = DEFAULT_HEARTBEAT_TIMEOUT_MILLIS;
  private long keepaliveIntervalMillis;
  private boolean isKeepaliveScheduled;
  private long incarnation;
  private boolean isMember;
  private boolean lackedMemoryAtEviction;
  private ByteString nonce = ByteString.EMPTY;
  private String clusterName = "";
  private Configure ownConfiguration = Configure.getDefaultInstance();
  private long term;
  private final ObservedCounters.Builder counters = ObservedCounters.newBuilder();
  private int unacknowledgedHeartbeatCount;
  private long heartbeatsUntilCollection;
  private WorkerJobs jobs = new WorkerJobs();
  private @Nullable Runnable onLeft;

  /** Creates a worker with a new incarnation. */
  public Worker(
      WorkerConfig config, Scheduler scheduler, WorkerNetwork network, WorkerResources resources) {
    this.config = config;
    this.scheduler = scheduler;
    this.network = network;
    this.nonceGuard = new NonceGuard(resources.storage());
    this.resources = resources.withStorage(new GuardedStorage(resources.storage(), nonceGuard));
    this.watchdog = new IoWatchdog(scheduler, this.resources);
    this.incarnation = scheduler.nextRandomLong() | 1;
  }

  /** Starts the heartbeats. */
  public void start() {
    scheduleHeartbeat();
  }

  /**
   * Requests a drain, and runs {@code callback} once this worker's exit harms no job. The caller
   * exits after {@code timeoutMillis} in any case.
   */
  public void leaveCluster(long timeoutMillis, Runnable callback) {
    onLeft = callback;
    requestLeave(scheduler.getMonotonicMillis(), timeoutMillis);
  }

  @Override
  public void onCoordinatorConnected() {
    unacknowledgedHeartbeatCount = 0;
    jobs.cancelTasks();
    sendRegistration();
  }

  @Override
  public void onCoordinatorMessage(CoordinatorMessage message) {
    if (!message.getClusterName().isEmpty()
        && !message.getVersion().equals(ProductVersion.CURRENT)) {
      refuseCoordinator(message.getVersion());
      return;
    }
    if (!message.getClusterName().isEmpty() && !message.getClusterName().equals(clusterName)) {
      enterCluster(message.getClusterName());
    }
    if (message.getResetsCounters()) {
      resetCounters();
    }
    if (message.getTerm() < term) {
      network.reconnectToCoordinator();
      return;
    }
    term = message.getTerm();
    updateCounters(message);
    unacknowledgedHeartbeatCount = 0;
    switch (message.getTypeCase()) {
      case REPORT_ACTIVITY -> reportActivity(message.getJobNumber());
      case HEARTBEAT -> {
        if (resources.storage() instanceof ReplicatedStorage storage) {
          storage.setUnreachableHosts(Set.copyOf(message.getUnreachableHostsList()));
        }
      }
      case PROBE_HOST -> probeHost(message.getProbeHost());
      case PROBE_LINK -> probeLink(message.getProbeLink());
      case PROBE_IO -> probeIo(message.getProbeIo());
      case NONCE_LOCATION -> readNonce(message.getNonceLocation());
      case REFUSAL -> LOGGER.warn("the coordinator refused this worker: {}", message.getRefusal());
      case FENCED -> {
        if (onLeft == null) {
          LOGGER.warn("worker={} was evicted, and rejoins without state", config.info().getId());
          startNewIncarnation();
        } else {
          isMember = false;
        }
      }
      case WELCOME -> {
        LOGGER.info("worker={} registered in term {}", config.info().getId(), term);
        isMember = true;
        heartbeatTimeoutMillis = message.getWelcome().getHeartbeatTimeoutMs();
        network.setHeartbeatTimeout(heartbeatTimeoutMillis);
        keepaliveIntervalMillis = message.getWelcome().getKeepaliveIntervalMs();
        endJobs(message.getWelcome().getLastEndedJobNumber(), message, () -> {});
        jobs.resetJobs(message.getResetEpochsMap());
      }
      case RESET_JOBS -> jobs.resetJobs(message.getResetEpochsMap());
      case END_JOB -> {
        WorkerMessage reply =
            WorkerMessage.newBuilder()
                .setJobNumber(message.getJobNumber())
                .setJobEnded(true)
                .build();
        endJobs(message.getJobNumber(), message, () -> network.sendToCoordinator(reply));
      }
      case OWN_CONFIGURATION -> ownConfiguration = message.getOwnConfiguration();
      case CONFIGURE ->
          dispatchToJob(
              message.toBuilder()
                  .setConfigure(message.getConfigure().toBuilder().mergeFrom(ownConfiguration))
                  .build());
      default -> dispatchToJob(message);
    }
  }

  @Override
  public void onFrame(Frame frame) {
    fence.acceptFrame(frame);
  }

  @Override
  public void onMemoryExhausted(Throwable refusal) {
    WorkerJob job = jobs.findActiveJob();
    // An open epoch waits for a full disk, so such a refusal belongs to one that has ended.
    if (job != null && !(refusal instanceof DiskFullException)) {
      job.reportMemoryLimit(refusal);
    }
  }

  /** Tells the leader that the spill file has grown into its reserve. */
  public void reportReserveUse(MemoryLimitException shortage) {
    WorkerJob job = jobs.findActiveJob();
    if (job != null) {
      job.reportReserveUse(shortage);
    }
  }

  @Override
  public void onPeerUnreachable(long peerIncarnation, boolean isTimeout) {
    WorkerJob job = jobs.findActiveJob();
    if (job != null) {
      job.reportUnreachablePeer(peerIncarnation, isTimeout);
    }
  }

  private void dispatchToJob(CoordinatorMessage message) {
    if (jobs.hasEnded(message.getJobNumber())) {
      return;
    }
    if (message.hasRunTask()
        || message.hasResumeTasks()
        || message.hasConfigure()
        || message.hasSaveShards()
        || message.hasPreload()) {
      WorkerJob previous = jobs.findActiveJob();
      if (previous == null || previous.getJobNumber() != message.getJobNumber()) {
        watchdog.markPreviousJobCalls();
        resources.bufferManager().abandonWorkingSets();
        watchdog.abandonOutputCalls(taskOutputsByJob.get(message.getJobNumber()));
      }
      jobs.activateJob(message.getJobNumber(), this::createJob);
      scheduleKeepalive();
    }
    if (message.hasRunTask() && !message.getRunTask().getSpec().hasRun()) {
      taskOutputsByJob.put(message.getJobNumber(), message.getRunTask().getStagingDirectory());
    }
    if (message.hasConfigure()) {
      network.discardFramesBefore(message.getEpoch());
    }
    WorkerJob job = jobs.findJob(message.getJobNumber());
    if (job != null && (job.equals(jobs.findActiveJob()) || freesResources(message))) {
      job.handleMessage(message);
    }
  }

  /** Of a job that this worker does not serve, it ignores every other message. */
  private static boolean freesResources(CoordinatorMessage message) {
    return switch (message.getTypeCase()) {
      case CANCEL_ATTEMPT, CANCEL_PRECOPY, DROP_SHARDS, RELEASE_LOG, RELEASE_SHARDS -> true;
      default -> false;
    };
  }

  private WorkerJob createJob(long jobNumber) {
    JobChannel channel =
        new JobChannel(jobNumber, config.info().getId(), incarnation, scheduler, network);
    TaskSlots taskSlots =
        taskSlotsByJob.computeIfAbsent(
            jobNumber, _ -> new TaskSlots(config.info().getThreadCount()));
    return new WorkerJob(channel, config, resources, fence, taskSlots, watchdog::hasCallOfEndedJob);
  }

  private void endJobs(long lastNumber, CoordinatorMessage message, Runnable onStopped) {
    int previousJobCount = jobs.getJobCount();
    jobs.endJobs(lastNumber, message.getUnfinishedJobNumbersList(), onStopped);
    // A call does not name its job.
    if (jobs.getJobCount() < previousJobCount && !jobs.hasPendingWork()) {
      watchdog.markEndedJobCalls();
    }
    fence.rejectJobs(jobs::hasEnded);
    taskSlotsByJob.keySet().removeIf(jobs::hasEnded);
    taskOutputsByJob.keySet().removeIf(jobs::hasEnded);
  }

  /** Forgets the counters of an earlier cluster whose coordinators had the same addresses. */
  private void enterCluster(String name) {
    if (!clusterName.isEmpty()) {
      resetCounters();
    }
    clusterName = name;
  }

  private void resetCounters() {
    jobs.closeJobs(_ -> true);
    jobs = new WorkerJobs();
    taskSlotsByJob.clear();
    taskOutputsByJob.clear();
    fence.resetCounters();
    network.discardFramesBefore(0);
    term = 0;
    counters.clear();
  }

  private void updateCounters(CoordinatorMessage message) {
    long jobNumber = Math.max(message.getJobNumber(), message.getWelcome().getLastEndedJobNumber());
    counters.setJobNumber(Math.max(counters.getJobNumber(), jobNumber));
    counters.setEpoch(Math.max(counters.getEpoch(), message.getEpoch()));
    if (message.hasRunSuperstep()) {
      counters
          .clearRecordCounts()
          .putRecordCounts(jobNumber, message.getRunSuperstep().getCommittedSuperstep() + 1);
    }
    if (message.hasWelcome()) {
      counters.setLeadershipStartMs(message.getWelcome().getLeadershipStartMs());
    }
  }

  /** A 0.1.0 coordinator checks no version, but admits no new incarnation without the nonce. */
  private void refuseCoordinator(String version) {
    LOGGER.error(
        "this worker cannot join: {}",
        ProductVersion.describeMismatch(
            "worker " + config.info().getId(), ProductVersion.CURRENT, "the coordinator", version));
    if (!nonce.isEmpty()) {
      startNewIncarnation();
    }
  }

  private void startNewIncarnation() {
    if (isMember) {
      WorkerJob job = jobs.findActiveJob();
      lackedMemoryAtEviction = job != null && job.hasReportedMemoryShortage();
    }
    jobs.closeJobs(_ -> true);
    incarnation = scheduler.nextRandomLong() | 1;
    isMember = false;
    // A worker whose mount has failed must not rejoin.
    nonce = ByteString.EMPTY;
    network.reconnectToCoordinator();
  }

  private void requestLeave(long startMillis, long timeoutMillis) {
    long elapsedMillis = scheduler.getMonotonicMillis() - startMillis;
    if (!isMember || (jobs.isEmpty() && elapsedMillis >= IDLE_LEAVE_TIMEOUT_MILLIS)) {
      Objects.requireNonNull(onLeft).run();
    } else {
      network.sendToCoordinator(
          WorkerMessage.newBuilder().setLeaveNoticeMs(timeoutMillis - elapsedMillis).build());
      scheduler.scheduleCallback(
          LEAVE_INTERVAL_MILLIS, () -> requestLeave(startMillis, timeoutMillis));
    }
  }

  private void sendRegistration() {
    // New work would wait for the blocked thread, or lack the memory that an ended job keeps. The
    // unanswered heartbeats cause a reconnection.
    if (!isMember
        && watchdog.hasStall()
        && (!watchdog.hasStallOfEndedJob() || lackedMemoryAtEviction)) {
      return;
    }
    Register.Builder register =
        Register.newBuilder()
            .setInfo(
                config.info().toBuilder()
                    .setIncarnation(incarnation)
                    .setVersion(ProductVersion.CURRENT))
            .setIsMember(isMember)
            .setMetrics(SpillMeter.createMetrics(resources.bufferManager()))
            .setCounters(
                counters
                    .setClusterName(clusterName)
                    .setTerm(term)
                    .setEndedJobCount(jobs.getEndedCount()))
            .setNonce(nonce);
    if (config.previousExit() != null) {
      register.setPreviousExit(config.previousExit());
    }
    network.sendToCoordinator(WorkerMessage.newBuilder().setRegister(register).build());
  }

  private void readNonce(String location) {
    nonceGuard.setNonceLocation(location);
    scheduler.submitWork(
        Scheduler.ExecutorKind.CONCURRENT,
        () -> ByteString.copyFrom(resources.storage().readFile(location)),
        content -> {
          if (!content.equals(nonce)) {
            nonce = content;
            sendRegistration();
          }
        },
        throwable ->
            LOGGER.error(
                "this worker cannot join, because it does not see the cluster's storage: {}",
                Failures.classifyFailure(throwable).getMessage()));
  }

  private void scheduleHeartbeat() {
    scheduler.scheduleCallback(
        heartbeatTimeoutMillis / HEARTBEATS_PER_TIMEOUT, this::sendHeartbeat);
  }

  private void sendHeartbeat() {
    if (++unacknowledgedHeartbeatCount > MAX_UNACKNOWLEDGED_HEARTBEAT_COUNT) {
      unacknowledgedHeartbeatCount = 0;
      network.reconnectToCoordinator();
    }
    scheduleKeepalive();
    WorkerJob job = jobs.findActiveJob();
    WorkerMessage.Builder message = WorkerMessage.newBuilder();
    IoStall stall = watchdog.checkCalls(heartbeatTimeoutMillis / HEARTBEATS_PER_TIMEOUT);
    if (stall != null) {
      message.setIoStall(stall);
      if (watchdog.hasStall() && !stall.getIsLocal()) {
        jobs.isolateInactiveJobs();
      }
    }
    network.sendToCoordinator(
        message
            .setSendsKeepalives(isKeepaliveScheduled)
            .setHeartbeat(
                SpillMeter.createMetrics(resources.bufferManager())
                    .setLogBytes(jobs.getLogBytes())
                    .setComputeMs(job == null ? 0 : job.getLastBusyMillis())
                    .setStealPercent(resources.stealPercent().getAsInt())
                    .setRejectedFrameCount(fence.getRejectedFrameCount()))
            .build());
    releaseIdleMemory();
    scheduleHeartbeat();
  }

  /** While this worker has a job, keepalives let the leader notice its silence early. */
  private void scheduleKeepalive() {
    if (!isKeepaliveScheduled && keepaliveIntervalMillis > 0 && jobs.findActiveJob() != null) {
      isKeepaliveScheduled = true;
      scheduler.scheduleCallback(keepaliveIntervalMillis, this::sendKeepalive);
    }
  }

  private void sendKeepalive() {
    isKeepaliveScheduled = false;
    network.sendToCoordinator(WorkerMessage.newBuilder().setKeepalive(true).build());
    scheduleKeepalive();
  }

  private void probeHost(HostProbe request) {
    long requestTerm = term;
    network.probeHost(
        request.getTarget(),
        request.getTimeoutMs(),
        isReachable -> {
          // Each leader numbers its own suspicions.
          if (term == requestTerm) {
            HostProbe.Builder result = request.toBuilder().setIsReachable(isReachable);
            network.sendToCoordinator(WorkerMessage.newBuilder().setHostProbed(result).build());
          }
        });
  }

  private void probeLink(LinkProbe request) {
    Consumer<Boolean> onResult =
        isReachable ->
            network.sendToCoordinator(
                WorkerMessage.newBuilder()
                    .setLinkProbed(request.toBuilder().setIsReachable(isReachable))
                    .build());
    if (request.hasTarget()) {
      network.probeLink(request.getTarget(), onResult);
    } else {
      onResult.accept(true);
    }
  }

  private void reportActivity(long jobNumber) {
    WorkerJob job = jobs.findJob(jobNumber);
    String activity = job == null ? "" : job.describeActivity(watchdog.describeOldestCall());
    network.sendToCoordinator(
        WorkerMessage.newBuilder().setJobNumber(jobNumber).setActivity(activity).build());
  }

  private void probeIo(IoStall stall) {
    WorkerMessage reply = WorkerMessage.newBuilder().setIoProbed(stall.getId()).build();
    watchdog.probeLocation(stall, () -> network.sendToCoordinator(reply));
  }

  private void releaseIdleMemory() {
    if (!jobs.isEmpty()) {
      heartbeatsUntilCollection = IDLE_HEARTBEAT_COUNT;
      return;
    }
    resources.bufferManager().freeUnusedBuffers();
    // An idle JVM would keep the last job's heap and classes.
    if (--heartbeatsUntilCollection == 0) {
      resources.garbageCollector().run();
    }
  }
}
