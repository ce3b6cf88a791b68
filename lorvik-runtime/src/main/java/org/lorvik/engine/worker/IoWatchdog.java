package org.lorvik.engine.worker;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.log.LogDisk;
import org.lorvik.engine.proto.IoStall;
import org.lorvik.engine.protocol.CallTimeouts;
import org.lorvik.engine.protocol.IoMonitor;
import org.lorvik.engine.protocol.Scheduler;
import org.lorvik.storage.BlockingCall;
import org.lorvik.storage.FencedDirectories;
import org.lorvik.storage.Locations;
import org.lorvik.storage.StorageProbes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds this worker's I/O calls that do not return, and repeats those of other workers. */
final class IoWatchdog {
  private static final Logger LOGGER = LoggerFactory.getLogger(IoWatchdog.class);
  // Concurrent probes add to the load of slow storage, but a hung one must not prevent all others.
  private static final long EXCLUSIVE_PROBE_MILLIS = 30_000;
  private static final int MAX_PROBE_COUNT = 64;

  private final Scheduler scheduler;
  private final WorkerResources resources;
  private final CallTimeouts timeouts = new CallTimeouts();
  private final Set<BlockingCall> abandonedCalls = new HashSet<>();
  private final Set<BlockingCall> endedJobCalls = new HashSet<>();
  private final Set<BlockingCall> previousJobCalls = new HashSet<>();
  private final Map<String, Long> probeStartMillisByLocation = new HashMap<>();
  private @Nullable BlockingCall stalledCall;
  private long stallId;
  private volatile boolean hasCallOfEndedJob;

  IoWatchdog(Scheduler scheduler, WorkerResources resources) {
    this.scheduler = scheduler;
    this.resources = resources;
  }

  /** Returns whether an overdue call blocks a thread. */
  boolean hasStall() {
    return stalledCall != null && stalledCall.getFailureCount() == 0;
  }

  /** Returns whether the only overdue calls are those of ended jobs, whose threads are replaced. */
  boolean hasStallOfEndedJob() {
    return endedJobCalls.contains(stalledCall);
  }

  /** Also counts the calls that are not overdue. Thread-safe. */
  boolean hasCallOfEndedJob() {
    return hasCallOfEndedJob;
  }

  /**
   * Returns a call that has exceeded its timeout, and the same one until it returns. Calls age by
   * {@code intervalMillis} instead of by the clock, so a pause of the process does not count.
   */
  @Nullable IoStall checkCalls(long intervalMillis) {
    Set<BlockingCall> calls = new LinkedHashSet<>(resources.ioMonitor().pendingCalls().get());
    for (Set<BlockingCall> markedCalls : List.of(abandonedCalls, endedJobCalls, previousJobCalls)) {
      if (markedCalls.retainAll(calls)) {
        replaceBlockedThreads();
      }
    }
    hasCallOfEndedJob = !endedJobCalls.isEmpty();
    calls.removeAll(abandonedCalls);
    timeouts.updateCalls(calls, intervalMillis);
    if (!calls.contains(stalledCall)) {
      stalledCall = null;
    }
    IoStall stall = null;
    for (Map.Entry<BlockingCall, Long> entry : timeouts.getRemainingMillisByCall().entrySet()) {
      BlockingCall call = entry.getKey();
      long remainingMillis = entry.getValue();
      if (remainingMillis <= 0
          && (stalledCall == null || getPriority(call) > getPriority(stalledCall))) {
        LOGGER.warn("a call to {} does not return", call.describeCall());
        stalledCall = call;
        stallId = scheduler.nextRandomLong();
      }
      if (call.equals(stalledCall)) {
        stall = describeStall(call, -remainingMillis);
      }
    }
    return stall;
  }

  /** A failing call must not hide a blocked one, and that of an ended job must hide neither. */
  private int getPriority(BlockingCall call) {
    return endedJobCalls.contains(call) ? 0 : call.getFailureCount() > 0 ? 1 : 2;
  }

  /** Called when a job has ended and no other has work. Replaces the threads blocked in storage. */
  void markEndedJobCalls() {
    markStorageCalls(endedJobCalls);
    hasCallOfEndedJob = !endedJobCalls.isEmpty();
  }

  /** Called when another job gets this worker. Replaces the threads that wait for storage. */
  void markPreviousJobCalls() {
    markStorageCalls(previousJobCalls);
  }

  private void markStorageCalls(Set<BlockingCall> markedCalls) {
    IoMonitor monitor = resources.ioMonitor();
    List<BlockingCall> calls =
        monitor.pendingCalls().get().stream()
            .filter(call -> call.getFailureCount() == 0 && !monitor.isLocal(call.getLocation()))
            .toList();
    if (markedCalls.addAll(calls)) {
      replaceBlockedThreads();
    }
  }

  /**
   * Stops reporting the pending calls in staging directories, and replaces their threads. Called
   * when a job loses this worker: no other job waits for them, since they run concurrently.
   *
   * @param awaitedDirectory the staging directory of the next job's earlier tasks, if any. That job
   *     waits for their calls, so those are reported again
   */
  void abandonOutputCalls(@Nullable String awaitedDirectory) {
    Set<BlockingCall> calls =
        resources.ioMonitor().pendingCalls().get().stream()
            .filter(call -> FencedDirectories.findFence(call.getLocation()).isPresent())
            .filter(
                call ->
                    awaitedDirectory == null
                        || !Locations.isWithin(call.getLocation(), awaitedDirectory))
            .collect(Collectors.toSet());
    if (abandonedCalls.retainAll(calls)) {
      replaceBlockedThreads();
    }
    if (abandonedCalls.addAll(calls)) {
      replaceBlockedThreads();
    }
  }

  /** Runs {@code onSuccess} once this worker has done what another process is blocked in. */
  void probeLocation(IoStall stall, Runnable onSuccess) {
    long nowMillis = scheduler.getMonotonicMillis();
    if (probeStartMillisByLocation.containsKey(stall.getLocation())
        || probeStartMillisByLocation.size() >= MAX_PROBE_COUNT
        || probeStartMillisByLocation.values().stream()
            .anyMatch(startMillis -> nowMillis - startMillis < EXCLUSIVE_PROBE_MILLIS)) {
      return;
    }
    probeStartMillisByLocation.put(stall.getLocation(), nowMillis);
    replaceBlockedThreads();
    scheduler.submitWork(
        stall.getIsLocal() ? Scheduler.ExecutorKind.LOG : Scheduler.ExecutorKind.CONCURRENT,
        // No job waits for a probe of shared storage, so its calls must not pause one.
        () ->
            stall.getIsLocal()
                ? runProbe(stall)
                : BlockingCall.runUnlistedCalls(() -> runProbe(stall)),
        _ -> {
          finishProbe(stall);
          onSuccess.run();
        },
        throwable -> {
          finishProbe(stall);
          LOGGER.warn("the probe for {} failed: {}", stall.getLocation(), throwable.toString());
        });
  }

  private void finishProbe(IoStall stall) {
    probeStartMillisByLocation.remove(stall.getLocation());
    replaceBlockedThreads();
  }

  private void replaceBlockedThreads() {
    long callCount =
        Stream.of(abandonedCalls, endedJobCalls, previousJobCalls)
            .flatMap(Set::stream)
            .distinct()
            .count();
    scheduler.setBlockedThreadCount((int) callCount + probeStartMillisByLocation.size());
  }

  private IoStall describeStall(BlockingCall call, long overdueMillis) {
    return CallTimeouts.describeStall(call)
        .setId(stallId)
        .setIsLocal(resources.ioMonitor().isLocal(call.getLocation()))
        .setHasJobEnded(endedJobCalls.contains(call))
        .setOverdueMs(overdueMillis)
        .build();
  }

  /** Describes the oldest pending call for a job's status. */
  Optional<String> describeOldestCall() {
    return timeouts.getRemainingMillisByCall().keySet().stream()
        .findFirst()
        .map(call -> "is in a call to " + call.describeCall());
  }

  private boolean runProbe(IoStall stall) throws IOException {
    if (stall.getIsLocal()) {
      probeLogDisk();
    } else if (stall.getIsListing()) {
      StorageProbes.probeListing(resources.storage(), stall.getLocation());
    } else if (stall.getIsRead()) {
      StorageProbes.probeRead(
          resources.storage(), stall.getLocation(), stall.getOffset(), stall.getByteCount());
    } else {
      StorageProbes.probeWrite(resources.storage(), stall.getLocation(), stall.getByteCount());
    }
    return true;
  }

  private void probeLogDisk() throws IOException {
    LogDisk.LogFile file = resources.logDisk().acquireFile();
    try {
      file.writeBytes(0, MemorySegment.ofArray(new byte[1]));
    } finally {
      file.releaseFile();
      resources.logDisk().deleteUnusedFiles();
    }
  }
}
