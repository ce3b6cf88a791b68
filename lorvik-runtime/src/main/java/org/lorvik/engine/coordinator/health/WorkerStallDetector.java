package org.lorvik.engine.coordinator.health;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.coordinator.context.Timeouts;
import org.lorvik.engine.coordinator.health.FailureReport.WorkerCallStalled;
import org.lorvik.engine.coordinator.metadata.JobError;
import org.lorvik.engine.proto.ErrorCode;
import org.lorvik.engine.proto.IoStall;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.proto.WorkerMessage;
import org.lorvik.storage.Locations;

/**
 * Reports a worker whose I/O call does not return, once another worker has made the same call. An
 * idle worker has no stall even if storage hangs for all, so only that probe shows it to be
 * healthy.
 */
public final class WorkerStallDetector extends Detector {
  /** Its times are values of {@code overdue_ms}, which a pause of the leader does not advance. */
  private static final class Stall {
    final WorkerInfo worker;
    IoStall call;
    long nextProbeMillis;
    // The worker whose probe succeeded at confirmationMillis.
    @Nullable WorkerInfo prober;
    long confirmationMillis;
    final FailureConfirmation confirmation = new FailureConfirmation();

    Stall(WorkerInfo worker, IoStall call) {
      this.worker = worker;
      this.call = call;
    }

    String describeCall() {
      String verb = isBlocked() ? "is blocked in a call" : "gets network errors in every attempt";
      return "%s to %s %s".formatted(verb, call.getOperation(), call.getLocation());
    }

    boolean isBlocked() {
      return call.getFailureCount() == 0;
    }

    boolean isLong() {
      boolean isRemoteListing = call.getIsListing() && !call.getLocation().startsWith("file:");
      long limitMillis =
          isRemoteListing ? Timeouts.LONG_REMOTE_LISTING_MILLIS : Timeouts.LONG_STALL_MILLIS;
      return isBlocked() && !call.getHasJobEnded() && call.getOverdueMs() >= limitMillis;
    }

    boolean awaitsFailures() {
      return confirmation.awaitsFailures(call.getFailureCount());
    }

    void recordProbeSuccess(WorkerInfo successfulProber) {
      if (confirmation.recordProbeSuccess(call.getFailureCount())) {
        prober = successfulProber;
        confirmationMillis = call.getOverdueMs();
      }
    }
  }

  private final Map<Long, Stall> stallsByIncarnation = new LinkedHashMap<>();

  WorkerStallDetector(Environment environment) {
    super(environment);
  }

  /** Describes a long stall that no eviction has ended. */
  Optional<JobError> findLongStall() {
    return stallsByIncarnation.values().stream()
        .filter(Stall::isLong)
        .map(stall -> "worker " + stall.worker.getId() + " " + stall.describeCall())
        .map(reason -> new JobError(ErrorCode.IO_STALLED, reason))
        .findFirst();
  }

  /** Returns whether a call within {@code directory} has a long stall. */
  public boolean hasStallIn(String directory) {
    return stallsByIncarnation.values().stream()
        .anyMatch(
            stall -> stall.isLong() && Locations.isWithin(stall.call.getLocation(), directory));
  }

  /** Returns whether a pending call has exceeded its timeout within the last {@code millis}. */
  public boolean hasStallWithin(long millis) {
    return stallsByIncarnation.values().stream()
        .anyMatch(stall -> stall.isBlocked() && stall.call.getOverdueMs() < millis);
  }

  /** Returns whether an ended job may keep memory on {@code worker} until its call returns. */
  public boolean hasStallOfEndedJob(WorkerInfo worker) {
    Stall stall = stallsByIncarnation.get(worker.getIncarnation());
    return stall != null && stall.call.getHasJobEnded();
  }

  void recordHeartbeat(WorkerInfo worker, WorkerMessage heartbeat) {
    if (!heartbeat.hasIoStall()) {
      removeWorker(worker.getIncarnation());
      return;
    }
    IoStall call = heartbeat.getIoStall();
    Stall stall = stallsByIncarnation.get(worker.getIncarnation());
    if (stall == null || stall.call.getId() != call.getId()) {
      stall = new Stall(worker, call);
      stallsByIncarnation.put(worker.getIncarnation(), stall);
    }
    stall.call = call;
    if (!call.getHasJobEnded()) {
      advanceStall(stall);
    }
  }

  void removeWorker(long incarnation) {
    stallsByIncarnation.remove(incarnation);
  }

  private void advanceStall(Stall stall) {
    long nowMillis = stall.call.getOverdueMs();
    if (stall.prober != null && isHealthy(stall.prober)) {
      long confirmedMillis = nowMillis - stall.confirmationMillis;
      emitReport(
          new WorkerCallStalled(
              stall.worker, stall.describeCall(), confirmedMillis, listHealthyWorkers().size()));
      return;
    }
    stall.prober = null;
    if (nowMillis >= stall.nextProbeMillis && !stall.awaitsFailures()) {
      stall.nextProbeMillis = nowMillis + Timeouts.STALL_PROBE_INTERVAL_MILLIS;
      probes.probeCall(
          stall.call,
          listHealthyWorkers(),
          () -> stall.equals(stallsByIncarnation.get(stall.worker.getIncarnation())),
          stall::recordProbeSuccess);
    }
  }

  List<WorkerInfo> listHealthyWorkers() {
    return workers.getLiveWorkers().stream().filter(this::isHealthy).toList();
  }

  private boolean isHealthy(WorkerInfo worker) {
    long incarnation = worker.getIncarnation();
    return workers.isAvailable(incarnation)
        && (!stallsByIncarnation.containsKey(incarnation) || hasStallOfEndedJob(worker));
  }
}
