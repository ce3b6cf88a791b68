package org.lorvik.testing.faults;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.lorvik.client.ClusterStatus;
import org.lorvik.client.JobState;
import org.lorvik.client.JobStatus;
import org.lorvik.testing.cluster.Polling;
import org.lorvik.testing.cluster.Signal;
import org.lorvik.testing.history.Expectation;
import org.lorvik.testing.history.History;
import org.lorvik.testing.history.JobRecorder;

/** Applies a seeded sequence of faults to one job. The seed fixes the draws, but not the timing. */
final class RandomFaults {
  private static final Duration TRIGGER_TIMEOUT = Duration.ofSeconds(6);

  /** Pauses are shorter or longer than the default heartbeat timeout. */
  private static final int MAX_OUTAGE_MILLIS = 7000;

  private enum FaultType {
    KILL_WORKER,
    DESTROY_WORKER,
    PAUSE_WORKER,
    KILL_LEADER,
    PAUSE_LEADER,
    DESTROY_COORDINATOR,
    RESTORE_OLD_DISK,
    DISCONNECT_STORAGE,
    KILL_ALL
  }

  /** Worker faults are drawn three times as often as the others. */
  private static final List<FaultType> WEIGHTED_TYPES =
      Arrays.stream(FaultType.values())
          .flatMap(
              type -> Collections.nCopies(type.name().endsWith("WORKER") ? 3 : 1, type).stream())
          .toList();

  /** Only one member ever loses its disk, because the fault model requires a majority of disks. */
  private static final String DISPOSABLE_COORDINATOR = "c0";

  private final FaultyCluster cluster;
  private final JobRecorder job;
  private final RandomGenerator random;
  private final Set<String> excludedIds;
  private @Nullable String drainedWorker;

  /** The processes of {@code excludedIds} may be paused, but are never killed. */
  RandomFaults(
      FaultyCluster cluster, JobRecorder job, RandomGenerator random, Set<String> excludedIds) {
    this.cluster = cluster;
    this.job = job;
    this.random = random;
    this.excludedIds = excludedIds;
  }

  /** Applies the faults in bursts that each end with a repair of the cluster. */
  void applyFaults(int faultCount) throws IOException, InterruptedException {
    int lastSuperstep =
        job.getHistory()
            .getValues(History.Kind.EXPECTATION, Expectation.class)
            .getLast()
            .getLastSuperstep();
    int remainingCount = faultCount;
    // -1 stands for the import and the loading, and lastSuperstep for the output.
    int[] supersteps =
        random
            .ints(remainingCount, -4, lastSuperstep + 3)
            .map(value -> Math.clamp(value, -1, lastSuperstep))
            .sorted()
            .toArray();
    for (int burst = 0; remainingCount > 0; burst++) {
      int superstep = supersteps[burst];
      waitForStatus(status -> status.superstep() >= superstep);
      Thread.sleep(random.nextInt(superstep < 0 ? 400 : 20));
      if (random.nextInt(3) == 0) {
        drainWorker();
      }
      int burstSize = random.nextInt(1, remainingCount + 1);
      remainingCount -= burstSize;
      applyBurst(burstSize);
    }
    // A drained worker stays idle, so a new process joins instead.
    if (drainedWorker != null) {
      cluster.destroyProcess(job, drainedWorker);
      cluster.repairCluster();
    }
  }

  /** Drains a worker, and lets the next burst fall into the move or soon after it. */
  private void drainWorker() throws IOException, InterruptedException {
    List<String> ids =
        cluster.getProcesses().listLiveWorkers().stream()
            .map(ClusterStatus.Worker::id)
            .filter(id -> !excludedIds.contains(id))
            .toList();
    if (drainedWorker == null && ids.size() > 1) {
      drainedWorker = ids.get(random.nextInt(ids.size()));
      cluster.drainWorker(job, drainedWorker);
      Thread.sleep(random.nextInt(300));
    }
  }

  private void applyBurst(int faultCount) throws IOException, InterruptedException {
    int outageMillis = 0;
    for (int index = 0; index < faultCount && !job.getStatus().state().isTerminal(); index++) {
      FaultType type;
      do {
        type = WEIGHTED_TYPES.get(random.nextInt(WEIGHTED_TYPES.size()));
      } while (!tryFault(type));
      if (type.name().startsWith("PAUSE") || type == FaultType.DISCONNECT_STORAGE) {
        outageMillis = random.nextInt(MAX_OUTAGE_MILLIS);
      }
      if (type == FaultType.KILL_ALL) {
        cluster.repairCluster();
      }
      // The next fault is simultaneous, or falls into the recovery from this one.
      if (random.nextBoolean() && index + 1 < faultCount) {
        int superstep = job.getStatus().superstep();
        waitForStatus(
            status -> status.state() == JobState.RECOVERING || status.superstep() > superstep + 1);
        Thread.sleep(random.nextInt(200));
      }
    }
    Thread.sleep(outageMillis);
    cluster.repairCluster();
  }

  /** Returns false if the fault has no target, or would kill a spared process. */
  private boolean tryFault(FaultType type) throws IOException, InterruptedException {
    Optional<String> target =
        switch (type) {
          case KILL_WORKER, DESTROY_WORKER, PAUSE_WORKER -> chooseProcess("w");
          case KILL_LEADER, PAUSE_LEADER -> {
            Optional<String> anyCoordinator = chooseProcess("c");
            yield cluster.findLeader(Duration.ZERO).or(() -> anyCoordinator);
          }
          case DESTROY_COORDINATOR, RESTORE_OLD_DISK -> chooseProcess(DISPOSABLE_COORDINATOR);
          case DISCONNECT_STORAGE, KILL_ALL -> Optional.of(History.Fault.ANY_TARGET);
        };
    if (target.isEmpty()
        || (type == FaultType.KILL_ALL && !excludedIds.isEmpty())
        || (!type.name().startsWith("PAUSE") && excludedIds.contains(target.get()))) {
      return false;
    }
    switch (type) {
      case KILL_WORKER, KILL_LEADER -> cluster.sendSignal(job, target.get(), Signal.KILL);
      case PAUSE_WORKER, PAUSE_LEADER -> cluster.sendSignal(job, target.get(), Signal.STOP);
      case DESTROY_WORKER, DESTROY_COORDINATOR -> cluster.destroyProcess(job, target.get());
      case RESTORE_OLD_DISK -> cluster.restoreOldDisk(job, target.get());
      case DISCONNECT_STORAGE -> cluster.disconnectStorage(job);
      case KILL_ALL -> cluster.killAllProcesses(job);
    }
    return true;
  }

  private Optional<String> chooseProcess(String prefix) throws IOException {
    List<String> ids = cluster.listProcessIds(prefix);
    double draw = random.nextDouble();
    return ids.isEmpty() ? Optional.empty() : Optional.of(ids.get((int) (draw * ids.size())));
  }

  /** Gives up silently, because earlier faults may keep the job from reaching the condition. */
  private void waitForStatus(Predicate<JobStatus> condition) throws InterruptedException {
    long startNanos = System.nanoTime();
    Polling.waitUntil(
        "the next fault is due",
        () ->
            condition.test(job.getStatus())
                || job.getStatus().state().isTerminal()
                || System.nanoTime() - startNanos > TRIGGER_TIMEOUT.toNanos());
  }
}
