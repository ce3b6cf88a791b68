package org.lorvik.engine.coordinator.membership;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.context.Timeouts;
import org.lorvik.engine.coordinator.metadata.ClusterState;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.CoordinatorMessage;
import org.lorvik.engine.proto.ProcessExit;
import org.lorvik.engine.proto.RemoveWorker;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.proto.WorkerMetrics;
import org.lorvik.engine.protocol.CoordinatorNetwork;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The live workers and their connections. It removes a worker only when it is told to. */
public final class WorkerRegistry {
  /** Observes the changes of the membership. */
  public interface Listener {
    void onWorkerAdded(WorkerInfo worker);

    void onWorkerDisconnected(WorkerInfo worker, boolean isReset);

    void onWorkerReconnected(long incarnation);

    void onWorkerRemoved(long incarnation);
  }

  public static final long NO_CONNECTION = -1;
  public static final String RELEASE_CAUSE = "the worker was stopped";

  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerRegistry.class);

  private static final class Member {
    final WorkerInfo info;
    final StealHistory stealHistory;
    long connectionId = NO_CONNECTION;
    // When its process exits, after SIGTERM.
    long exitDeadlineMillis = Long.MAX_VALUE;
    boolean hasConnected;
    WorkerMetrics metrics = WorkerMetrics.getDefaultInstance();

    Member(WorkerInfo info, long nowMillis) {
      this.info = info;
      this.stealHistory = new StealHistory(nowMillis);
    }
  }

  private final LeaderContext context;
  private final ClusterState cluster;
  private final CoordinatorNetwork network;
  private final HeartbeatManager heartbeats;
  private final Blocklist blocklist;
  private final List<Listener> listeners = new ArrayList<>();
  // The replicated members, less those whose eviction is proposed.
  private final Map<Long, Member> members = new LinkedHashMap<>();
  private final Map<Long, Member> membersByConnection = new HashMap<>();
  private final List<WorkerExit> exits = new ArrayList<>();
  private long version;
  private long lastJoinMillis;
  private long exitCount;

  public WorkerRegistry(LeaderContext context, ClusterState cluster, CoordinatorNetwork network) {
    this.context = context;
    this.cluster = cluster;
    this.network = network;
    this.heartbeats = new HeartbeatManager(context);
    this.blocklist = new Blocklist(context, cluster, () -> version++);
    for (WorkerInfo worker : cluster.getWorkers().values()) {
      members.put(worker.getIncarnation(), new Member(worker, context.getNowMillis()));
      // Workers need up to one timeout to notice that the leader has changed.
      heartbeats.startTimer(
          worker.getIncarnation(), context.getNowMillis() + heartbeats.getTimeoutMillis());
    }
  }

  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  public HeartbeatManager getHeartbeats() {
    return heartbeats;
  }

  public Blocklist getBlocklist() {
    return blocklist;
  }

  /** Returns a number that changes whenever a connection or the set of usable workers does. */
  public long getVersion() {
    return version;
  }

  public long getMillisSinceLastJoin() {
    return context.getNowMillis() - lastJoinMillis;
  }

  public List<WorkerInfo> getLiveWorkers() {
    return members.values().stream().map(member -> member.info).toList();
  }

  /** Returns the workers that are allocated to {@code job}, or all while it is inactive. */
  public List<WorkerInfo> getLiveWorkers(ReplicatedJob job) {
    return getLiveWorkers().stream()
        .filter(worker -> cluster.getAllocations().allowsWorker(job, worker.getIncarnation()))
        .toList();
  }

  /** Returns whether a worker is connected and not draining. */
  public boolean isAvailable(long incarnation) {
    return isConnected(incarnation) && !cluster.isDraining(incarnation);
  }

  /** Returns the workers that may get new work. Those on the blocklist are a last resort. */
  public List<WorkerInfo> getUsableWorkers() {
    return filterUsableWorkers(getLiveWorkers());
  }

  /** Like {@link #getUsableWorkers()}, among {@link #getLiveWorkers(ReplicatedJob)}. */
  public List<WorkerInfo> getUsableWorkers(ReplicatedJob job) {
    return filterUsableWorkers(getLiveWorkers(job));
  }

  /** Like {@link #getUsableWorkers()}, among those that {@code job} has, may get or may preempt. */
  public List<WorkerInfo> getObtainableWorkers(ReplicatedJob job) {
    return filterUsableWorkers(
        getLiveWorkers().stream().filter(worker -> isObtainable(job, worker)).toList());
  }

  private boolean isObtainable(ReplicatedJob job, WorkerInfo worker) {
    ReplicatedJob other = cluster.getAllocations().findJobOfWorker(worker.getIncarnation());
    return cluster.getAllocations().allowsWorker(job, worker.getIncarnation())
        || other == null
        || other.getPriority() < job.getPriority();
  }

  /**
   * Returns the incarnations that the blocklist excludes in favor of another live worker. The
   * result has no draining worker, and does not change with a reconnection.
   */
  public Set<Long> getBlockedWorkers() {
    if (blocklist.isEmpty()) {
      return Set.of();
    }
    List<WorkerInfo> workers =
        getLiveWorkers().stream()
            .filter(worker -> !cluster.isDraining(worker.getIncarnation()))
            .toList();
    Set<Long> incarnations = new HashSet<>();
    workers.forEach(worker -> incarnations.add(worker.getIncarnation()));
    blocklist.filterWorkers(workers).forEach(each -> incarnations.remove(each.getIncarnation()));
    return incarnations;
  }

  /** Returns whether {@code job} has blocked workers, and otherwise only draining ones. */
  public boolean areAllBlocked(ReplicatedJob job) {
    Set<Long> blockedWorkers =
        cluster.getAllocations().hasWorkerList(job) ? getBlockedWorkers() : Set.of();
    return !blockedWorkers.isEmpty()
        && !areAllDraining(job)
        && getLiveWorkers(job).stream()
            .map(WorkerInfo::getIncarnation)
            .allMatch(worker -> blockedWorkers.contains(worker) || cluster.isDraining(worker));
  }

  private List<WorkerInfo> filterUsableWorkers(List<WorkerInfo> workers) {
    return blocklist.filterWorkers(
        workers.stream().filter(worker -> isAvailable(worker.getIncarnation())).toList());
  }

  /** Returns whether {@code worker} may get the work that no usable worker can take. */
  public boolean isLastResort(WorkerInfo worker) {
    return isAvailable(worker.getIncarnation())
        && !blocklist.containsWorker(worker.getId(), Blocklist.Reason.LINK_FAULT);
  }

  public int getLiveCount() {
    return members.size();
  }

  public int getLiveCount(ReplicatedJob job) {
    return cluster.getAllocations().hasWorkerList(job)
        ? getLiveWorkers(job).size()
        : getLiveCount();
  }

  public boolean isLive(long incarnation) {
    return members.containsKey(incarnation);
  }

  /** Returns a live worker. */
  public WorkerInfo getWorker(long incarnation) {
    return getMember(incarnation).info;
  }

  /** Returns the worker that registered on a connection, if it is still a member. */
  public @Nullable WorkerInfo findWorker(long connectionId) {
    Member member = membersByConnection.get(connectionId);
    return member == null ? null : member.info;
  }

  public boolean isConnected(long incarnation) {
    return getConnectionId(incarnation) != NO_CONNECTION;
  }

  public boolean areAllConnected() {
    return membersByConnection.size() == members.size();
  }

  public long getConnectionId(long incarnation) {
    Member member = members.get(incarnation);
    return member == null ? NO_CONNECTION : member.connectionId;
  }

  public WorkerMetrics getMetrics(long incarnation) {
    Member member = members.get(incarnation);
    return member == null ? WorkerMetrics.getDefaultInstance() : member.metrics;
  }

  /** Returns the recent exits with a higher number, except those under a concurrent job. */
  public List<WorkerExit> listExitsAfter(long number, ReplicatedJob job) {
    int count = (int) Math.min(exits.size(), exitCount - number);
    return exits.subList(exits.size() - count, exits.size()).stream()
        .filter(exit -> exit.jobNumber == WorkerExit.NO_JOB || exit.jobNumber == job.getNumber())
        .toList();
  }

  public void recordExitCause(String workerId, ProcessExit report) {
    exits.forEach(exit -> exit.applyReport(workerId, report));
  }

  public void setMetrics(long incarnation, WorkerMetrics metrics) {
    getMember(incarnation).metrics = metrics;
  }

  /** Returns whether the worker's machine lacks so much CPU time that its kernel may freeze. */
  public boolean isStarved(long incarnation) {
    return getMetrics(incarnation).getStealPercent() >= Timeouts.STARVED_STEAL_PERCENT;
  }

  /** Returns the share of a live worker's CPU time that was stolen in about the last minute. */
  public double getStealFraction(long incarnation) {
    return getMember(incarnation).stealHistory.getStealFraction();
  }

  public void recordHeartbeat(long incarnation, WorkerMetrics metrics) {
    setMetrics(incarnation, metrics);
    getMember(incarnation)
        .stealHistory
        .addSample(metrics.getStealPercent(), context.getNowMillis());
    heartbeats.recordHeartbeat(incarnation);
  }

  public void sendMessage(long incarnation, CoordinatorMessage message) {
    long connectionId = getConnectionId(incarnation);
    if (connectionId != NO_CONNECTION) {
      context.sendToWorker(connectionId, message);
    }
  }

  public void broadcastMessage(CoordinatorMessage message) {
    members.keySet().forEach(incarnation -> sendMessage(incarnation, message));
  }

  public void addMember(WorkerInfo worker) {
    lastJoinMillis = context.getNowMillis();
    members.putIfAbsent(worker.getIncarnation(), new Member(worker, context.getNowMillis()));
    heartbeats.startTimer(worker.getIncarnation(), lastJoinMillis);
    listeners.forEach(listener -> listener.onWorkerAdded(worker));
    version++;
  }

  /** Makes {@code connectionId} the member's connection. */
  public void attachConnection(long incarnation, long connectionId) {
    Member member = getMember(incarnation);
    if (member.connectionId != connectionId) {
      closeConnection(member);
      member.connectionId = connectionId;
      // The worker may have left this connection, so it keeps a new leader's additional timeout.
      heartbeats.startTimer(incarnation, context.getNowMillis());
      membersByConnection.put(connectionId, member);
      if (member.hasConnected) {
        listeners.forEach(listener -> listener.onWorkerReconnected(incarnation));
      }
      member.hasConnected = true;
    }
  }

  public void detachConnection(long connectionId, boolean isReset) {
    Member member = membersByConnection.remove(connectionId);
    if (member != null) {
      member.connectionId = NO_CONNECTION;
      version++;
      listeners.forEach(listener -> listener.onWorkerDisconnected(member.info, isReset));
    }
  }

  /** Makes {@code incarnation} unusable for new work, so that jobs move their partitions off it. */
  public void drainWorker(long incarnation, Runnable onCommitted) {
    context.proposeCommand(
        Command.newBuilder().setDrainWorker(incarnation),
        () -> {
          version++;
          onCommitted.run();
        });
  }

  /** Drains a worker whose process exits after {@code noticeMillis}. */
  public void recordNotice(long incarnation, long noticeMillis) {
    Member member = getMember(incarnation);
    if (!isLeaving(incarnation)) {
      drainWorker(incarnation, () -> {});
    }
    member.exitDeadlineMillis = context.getNowMillis() + Math.min(noticeMillis, Integer.MAX_VALUE);
  }

  /** Returns whether a live worker has announced its exit. */
  public boolean isLeaving(long incarnation) {
    Member member = members.get(incarnation);
    return member != null && member.exitDeadlineMillis != Long.MAX_VALUE;
  }

  /** Returns the time until the exit of a leaving worker. */
  public long getNoticeMillis(long incarnation) {
    return getMember(incarnation).exitDeadlineMillis - context.getNowMillis();
  }

  public boolean areAllDraining() {
    return members.keySet().stream().allMatch(cluster::isDraining);
  }

  public boolean areAllDraining(ReplicatedJob job) {
    for (long incarnation : members.keySet()) {
      if (cluster.getAllocations().allowsWorker(job, incarnation)
          && !cluster.isDraining(incarnation)) {
        return false;
      }
    }
    return true;
  }

  /** Removes a leaving worker, and then lets its process exit. */
  public void releaseWorker(long incarnation) {
    Member member = getMember(incarnation);
    LOGGER.info("worker {} leaves the cluster", member.info.getId());
    membersByConnection.remove(member.connectionId);
    version++;
    CoordinatorMessage fenced =
        CoordinatorMessage.newBuilder().setTerm(context.getTerm()).setFenced(true).build();
    removeMember(
        incarnation,
        RELEASE_CAUSE,
        /* hasExited= */ false,
        () -> context.sendToWorker(member.connectionId, fenced));
  }

  /** Stops using a live worker at once. Commands proposed from now on apply after its removal. */
  public void evictWorker(long incarnation, String cause, boolean hasExited) {
    Member member = getMember(incarnation);
    if (hasExited && !isLeaving(incarnation) && !cluster.isDraining(incarnation)) {
      ReplicatedJob job = cluster.getAllocations().findJobOfWorker(incarnation);
      long jobNumber =
          job != null && cluster.getAllocations().hasWorkerList(job)
              ? job.getNumber()
              : WorkerExit.NO_JOB;
      exits.add(new WorkerExit(++exitCount, member.info, context.getNowMillis(), jobNumber));
      network.readExitRecord(member.info, report -> recordExitCause(member.info.getId(), report));
      if (exits.size() > ClusterState.MAX_LOST_WORKER_COUNT) {
        exits.removeFirst();
      }
    }
    LOGGER.warn("evicting worker {}: {}", member.info.getId(), cause);
    closeConnection(member);
    removeMember(incarnation, cause, hasExited, () -> {});
  }

  private void removeMember(
      long incarnation, String cause, boolean hasExited, Runnable onCommitted) {
    members.remove(incarnation);
    heartbeats.removeTimer(incarnation);
    listeners.forEach(listener -> listener.onWorkerRemoved(incarnation));
    context.proposeCommand(
        Command.newBuilder()
            .setRemoveWorker(
                RemoveWorker.newBuilder()
                    .setIncarnation(incarnation)
                    .setCause(cause)
                    .setIsDraining(cluster.isDraining(incarnation))
                    .setHasExited(hasExited)),
        onCommitted);
  }

  private void closeConnection(Member member) {
    version++;
    if (member.connectionId != NO_CONNECTION) {
      membersByConnection.remove(member.connectionId);
      network.closeConnection(member.connectionId);
    }
  }

  private Member getMember(long incarnation) {
    return Objects.requireNonNull(members.get(incarnation));
  }
}
