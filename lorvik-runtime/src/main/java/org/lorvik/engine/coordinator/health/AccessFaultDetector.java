package org.lorvik.engine.coordinator.health;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.lorvik.engine.coordinator.context.ActiveJob;
import org.lorvik.engine.coordinator.context.Timeouts;
import org.lorvik.engine.coordinator.health.FailureReport.FileVerified;
import org.lorvik.engine.coordinator.health.FailureReport.SharedAccessFault;
import org.lorvik.engine.coordinator.health.FailureReport.WorkReport;
import org.lorvik.engine.coordinator.health.FailureReport.WorkerAccessFault;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.IoStall;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.proto.WorkerMessage;
import org.lorvik.engine.protocol.Scheduler;
import org.lorvik.storage.FencedDirectories;
import org.lorvik.storage.Locations;

/**
 * Finds out whether a missing file, a refused request or an I/O error of a job affects only one
 * worker. The leader repeats the worker's request for that.
 */
public final class AccessFaultDetector extends Detector {
  /** Consecutive failures of a retried operation. */
  private record Series(long firstMillis, long expiryMillis, boolean isFileSystemFault) {}

  /** A failure that only a worker had, and when it was last confirmed. */
  private record Fault(Failure failure, long timeMillis) {}

  private final ActiveJob job;
  private final Map<Long, Series> seriesByIncarnation = new HashMap<>();
  private final Map<String, Fault> faultsByWorkerId = new HashMap<>();
  private final Map<String, Long> lastFailureMillisByWorkerId = new HashMap<>();
  // The workers that have reported no progress since a FILE_SYSTEM_FAULT.
  private final Set<String> blockedWorkerIds = new HashSet<>();
  private boolean isProbing;

  AccessFaultDetector(Environment environment, ActiveJob job) {
    super(environment);
    this.job = job;
  }

  /** Returns whether no worker has read the job's input yet. */
  public static boolean isPlanningFirstStage(ActiveJob job) {
    return !job.getReplicated().hasGraph() && job.getReplicated().getStage().getName().isEmpty();
  }

  /** Reads the file that {@code worker} found damaged. */
  public void verifyFile(WorkerInfo worker, Failure failure, Consumer<WorkReport> onReport) {
    runProbe(
        probe -> probe.isFileDamaged(failure),
        isDamaged -> onReport.accept(new FileVerified(worker, failure, isDamaged)),
        _ -> onReport.accept(new FileVerified(worker, failure, /* isDamaged= */ false)));
  }

  /** Reads the locations of a failure that has ended the work of {@code worker}. */
  public void probeLocations(WorkerInfo worker, Failure failure, Consumer<WorkReport> onReport) {
    runProbe(
        probe -> probe.canReadAny(failure.getLocationsList()),
        isReadable ->
            onReport.accept(
                isReadable
                    ? recordFault(worker, failure)
                    : new SharedAccessFault(worker, failure, Failure.getDefaultInstance())),
        throwable ->
            onReport.accept(
                new SharedAccessFault(worker, failure, Failures.classifyFailure(throwable))));
  }

  /**
   * Probes a request that {@code worker} retries, and reports if only that worker keeps failing.
   */
  public void observeRetry(
      WorkerInfo worker, Failure failure, Consumer<WorkerAccessFault> onReport) {
    long incarnation = worker.getIncarnation();
    if (failure.getLocationsCount() == 0) {
      return;
    }
    if (!isRetrying(worker)) {
      seriesByIncarnation.remove(incarnation);
    }
    if (isFileSystemFault(failure)) {
      blockedWorkerIds.add(worker.getId());
    }
    lastFailureMillisByWorkerId.put(worker.getId(), context.getNowMillis());
    if (isProbing) {
      return;
    }
    isProbing = true;
    Consumer<Boolean> onResult =
        isAccessible -> {
          isProbing = false;
          if (!isAccessible) {
            seriesByIncarnation.remove(incarnation);
            // These would outlast the outage if no probe were for their workers.
            seriesByIncarnation.values().removeIf(Series::isFileSystemFault);
          } else if (extendSeries(incarnation, failure) >= Timeouts.ACCESS_FAULT_GRACE_MILLIS) {
            onReport.accept(recordFault(worker, failure));
          }
        };
    Runnable probeFileSystem =
        () ->
            runProbe(
                probe -> probe.probeFileSystem(failure),
                call -> {
                  isProbing = false;
                  if (!probeReplacement(incarnation, failure, call)) {
                    onResult.accept(true);
                  }
                },
                _ -> onResult.accept(false));
    if (isFileSystemFault(failure)) {
      probeFileSystem.run();
      return;
    }
    boolean isDenied = failure.getAccessError() == Failure.AccessError.DENIED_ACCESS;
    runProbe(
        probe -> probe.canRepeatRequest(failure),
        isAccessible -> {
          if (isAccessible && isDenied) {
            probeFileSystem.run();
          } else {
            onResult.accept(isAccessible);
          }
        },
        _ -> onResult.accept(false));
  }

  /** Records that the last call of {@code worker} has returned without a failure. */
  public void recordSuccess(WorkerInfo worker) {
    blockedWorkerIds.remove(worker.getId());
  }

  /** Forgets the fault of {@code worker} if {@code message} reports the work that had failed. */
  public void observeProgress(WorkerInfo worker, WorkerMessage message) {
    if (!message.hasFailure()) {
      recordSuccess(worker);
    }
    Fault fault = faultsByWorkerId.get(worker.getId());
    if (fault != null && showsRepair(fault.failure, message)) {
      faultsByWorkerId.remove(worker.getId());
    }
  }

  private <T> void runProbe(
      StorageProbe.Call<T> call, Consumer<T> onResult, Consumer<Throwable> onFailure) {
    StorageProbe probe = new StorageProbe(context.getStorage(), job.getLocations());
    context.submitWork(
        Scheduler.ExecutorKind.CONCURRENT, () -> call.runProbe(probe), onResult, onFailure);
  }

  /**
   * Starts the series of {@code incarnation} only once a replacement has repeated {@code call},
   * since an idle worker's mount or permissions may have the same fault. Returns false if no probe
   * is needed.
   */
  private boolean probeReplacement(long incarnation, Failure failure, IoStall.Builder call) {
    List<WorkerInfo> replacements = listReplacements();
    if (isPlanningFirstStage(job)
        || seriesByIncarnation.containsKey(incarnation)
        || replacements.isEmpty()) {
      return false;
    }
    probes.probeCall(
        call.setId(incarnation).build(),
        replacements,
        () -> workers.isLive(incarnation),
        _ -> extendSeries(incarnation, failure));
    return true;
  }

  private WorkerAccessFault recordFault(WorkerInfo worker, Failure failure) {
    if (!isPlanningFirstStage(job)) {
      faultsByWorkerId.put(worker.getId(), new Fault(failure, context.getNowMillis()));
    }
    return new WorkerAccessFault(
        worker, failure, !listReplacements().isEmpty(), Set.copyOf(faultsByWorkerId.keySet()));
  }

  private List<WorkerInfo> listReplacements() {
    return workers.getObtainableWorkers(job.getReplicated()).stream()
        .filter(worker -> !isSuspect(worker))
        .toList();
  }

  private boolean showsRepair(Failure failure, WorkerMessage message) {
    if (FencedDirectories.findFence(failure.getLocations(0)).isPresent()
        || failure.getAccessError() == Failure.AccessError.MISSING_CLAIM) {
      return message.hasFileStaged();
    } else if (failure.getBlocksSuperstep()) {
      return message.hasSuperstepDone();
    } else if (isRefusedJobFile(failure)) {
      return message.hasCheckpointWritten();
    } else if (isFileSystemFault(failure) && message.hasCheckpointWritten()) {
      return isJobFile(failure);
    }
    return message.hasLoaded() || (message.hasSynced() && !message.getSynced().getIsLoading());
  }

  /** Such a failure may concern only checkpoints, while supersteps continue. */
  private boolean isRefusedJobFile(Failure failure) {
    return Failures.isRefusal(failure) && isJobFile(failure);
  }

  private boolean isJobFile(Failure failure) {
    return Locations.isWithin(failure.getLocations(0), job.getLocations().jobDirectory());
  }

  /** An idle worker cannot show its repair, so a fault that stops the job expires. */
  private boolean isSuspect(WorkerInfo worker) {
    Fault fault = faultsByWorkerId.get(worker.getId());
    return isRetrying(worker)
        || (fault != null
            && (isRefusedJobFile(fault.failure)
                || context.getNowMillis() - fault.timeMillis
                    < Timeouts.ACCESS_FAULT_EXPIRY_MILLIS));
  }

  private boolean isRetrying(WorkerInfo worker) {
    Long failureMillis = lastFailureMillisByWorkerId.get(worker.getId());
    return failureMillis != null
        && context.getNowMillis() - failureMillis
            <= getMaxIntervalMillis(blockedWorkerIds.contains(worker.getId()));
  }

  private static long getMaxIntervalMillis(boolean mayBlock) {
    return mayBlock
        ? Timeouts.MAX_BLOCKED_FAILURE_INTERVAL_MILLIS
        : Timeouts.MAX_FAILURE_INTERVAL_MILLIS;
  }

  private static boolean isFileSystemFault(Failure failure) {
    return failure.getAccessError() == Failure.AccessError.FILE_SYSTEM_FAULT;
  }

  /** Returns the duration of the worker's series. */
  private long extendSeries(long incarnation, Failure failure) {
    long nowMillis = context.getNowMillis();
    seriesByIncarnation.values().removeIf(series -> nowMillis > series.expiryMillis);
    Series previous = seriesByIncarnation.get(incarnation);
    long firstMillis = previous == null ? nowMillis : previous.firstMillis;
    long expiryMillis = nowMillis + getMaxIntervalMillis(isFileSystemFault(failure));
    seriesByIncarnation.put(
        incarnation, new Series(firstMillis, expiryMillis, isFileSystemFault(failure)));
    return nowMillis - firstMillis;
  }
}
