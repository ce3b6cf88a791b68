package org.lorvik.engine.coordinator.membership;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.metadata.ClusterState;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.WorkerInfo;

/** The workers that get new work only as a last resort. An entry outlives a worker's restart. */
public final class Blocklist {
  /** Why a worker is listed. An earlier constant is avoided first. */
  public enum Reason {
    /** Replicated, so that neither a new leader nor a new job repeats the stall. */
    LINK_FAULT,
    WORKER_FAULT
  }

  private record Entry(String workerId, Reason reason) {}

  /** The expiry time of an entry that stays until it is removed. */
  public static final long NO_EXPIRY = Long.MAX_VALUE;

  private final LeaderContext context;
  private final Runnable onChange;
  private final Map<Entry, Long> expiryMillisByEntry = new HashMap<>();

  Blocklist(LeaderContext context, ClusterState cluster, Runnable onChange) {
    this.context = context;
    this.onChange = onChange;
    for (String workerId : cluster.getLinkQuarantineIds()) {
      expiryMillisByEntry.put(new Entry(workerId, Reason.LINK_FAULT), NO_EXPIRY);
    }
  }

  public boolean containsWorker(String workerId, Reason reason) {
    return expiryMillisByEntry.containsKey(new Entry(workerId, reason));
  }

  boolean isEmpty() {
    return expiryMillisByEntry.isEmpty();
  }

  public void blockWorker(String workerId, Reason reason, long expiryMillis) {
    if (expiryMillisByEntry.put(new Entry(workerId, reason), expiryMillis) == null) {
      publishChange(reason, Command.newBuilder().setStartLinkQuarantine(workerId));
    }
  }

  public void unblockWorker(String workerId, Reason reason) {
    if (expiryMillisByEntry.remove(new Entry(workerId, reason)) != null) {
      publishChange(reason, Command.newBuilder().setEndLinkQuarantine(workerId));
    }
  }

  private void publishChange(Reason reason, Command.Builder command) {
    if (reason == Reason.LINK_FAULT) {
      context.proposeCommand(command, () -> {});
    }
    onChange.run();
  }

  public void removeExpiredEntries() {
    if (expiryMillisByEntry.values().removeIf(millis -> millis <= context.getNowMillis())) {
      onChange.run();
    }
  }

  /** Removes the listed ones from {@code workers}, for each reason that leaves at least one. */
  List<WorkerInfo> filterWorkers(List<WorkerInfo> workers) {
    List<WorkerInfo> remaining = workers;
    for (Reason reason : Reason.values()) {
      List<WorkerInfo> unlisted =
          remaining.stream().filter(worker -> !containsWorker(worker.getId(), reason)).toList();
      remaining = unlisted.isEmpty() ? remaining : unlisted;
    }
    return remaining;
  }
}
