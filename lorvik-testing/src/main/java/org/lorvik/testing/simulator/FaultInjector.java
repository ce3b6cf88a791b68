package org.lorvik.testing.simulator;

import java.util.List;
import java.util.stream.IntStream;
import org.lorvik.engine.protocol.Scheduler;

/** Injects faults just after protocol steps, so that they fall in every phase of a job. */
final class FaultInjector {
  private static final long MAX_FAULT_DURATION = 15 * EventQueue.SECOND;
  private static final long MAX_WAVE_DURATION = 100 * EventQueue.MILLISECOND;
  private static final int MAX_WAVE_COUNT = 5;
  private static final List<String> WAVE_TRIGGERS =
      List.of("peer checkpoint", "completed recovery", "precopy", "handover", "move");
  private static final long HOLD_DURATION = 60 * EventQueue.SECOND;
  private static final long PAUSE_CHECK_INTERVAL = 10 * EventQueue.SECOND;

  private final Cluster cluster;
  private final EventQueue queue;
  private int remainingCount;
  private int remainingWaveCount;
  private int pendingFrameLossCount;
  private long endTime;
  private long restartBlockEndTime;
  private boolean isHolding;

  FaultInjector(Cluster cluster) {
    this.cluster = cluster;
    this.queue = cluster.queue;
    this.remainingCount = cluster.scenario.maxFaultCount();
  }

  /** Returns the time by which every fault so far has ended. */
  long getEndTime() {
    return endTime;
  }

  /** Delays the timeout within which the jobs must end, as a drawn fault does. */
  void extendEndTime(long duration) {
    endTime = Math.max(endTime, queue.getTime() + duration);
  }

  /** Returns whether a fault has started that no other may follow. */
  boolean isHolding() {
    return isHolding;
  }

  void stopFaults() {
    remainingCount = 0;
    remainingWaveCount = 0;
  }

  /** Makes waves of kills follow the steps whose safety depends on a running upload. */
  void startWaves() {
    remainingWaveCount = MAX_WAVE_COUNT;
  }

  void observeEvent(String name) {
    if (remainingWaveCount > 0 && WAVE_TRIGGERS.contains(name) && queue.drawBoolean(0.5)) {
      remainingWaveCount--;
      // The first loss is within the parity, so that a later one can need a replay shard.
      Fault fault = remainingWaveCount == MAX_WAVE_COUNT - 1 ? Fault.KILL_WORKER : Fault.KILL_WAVE;
      queue.scheduleEvent(queue.drawDuration(100, EventQueue.SECOND), () -> injectFault(fault));
    }
  }

  void drawFault(int weight) {
    if (remainingCount > 0 && queue.drawBoolean(weight * cluster.scenario.faultProbability())) {
      remainingCount--;
      Fault fault = queue.drawElement(cluster.scenario.faultWeights());
      queue.scheduleEvent(
          queue.drawDuration(10, 30 * EventQueue.MILLISECOND), () -> injectFault(fault));
    }
  }

  boolean drawFrameAnomaly() {
    return remainingCount > 0 && queue.drawBoolean(cluster.scenario.frameAnomalyProbability());
  }

  boolean drawFrameLoss() {
    boolean isLost = pendingFrameLossCount > 0 && queue.drawBoolean(0.2);
    if (isLost) {
      pendingFrameLossCount--;
      extendEndTime(0);
    }
    return isLost;
  }

  void injectFault(Fault fault) {
    if (isHolding) {
      return;
    }
    WorkerNode worker = queue.drawElement(cluster.workers);
    CoordinatorNode leader = cluster.log.findLeader();
    CoordinatorNode member =
        leader != null && queue.drawBoolean(0.8) ? leader : queue.drawElement(cluster.coordinators);
    long duration =
        queue.drawDuration(
            queue.drawBoolean(0.5) ? 10 * EventQueue.MILLISECOND : 3 * EventQueue.SECOND,
            MAX_FAULT_DURATION);
    int directions = 1 + queue.random.nextInt(3);
    endTime = Math.max(endTime, queue.getTime() + duration);
    cluster.countEvent(fault.name());
    queue.printTrace(
        () ->
            "FAULT %s %s c%d for %d us, directions %d"
                .formatted(fault, worker.getId(), member.host, duration, directions));
    switch (fault) {
      case KILL_WORKER -> restartWorker(worker, duration);
      case KILL_WAVE -> {
        // Within the parity, beyond it, or all but two. The workers die and return one by one.
        int count = List.of(1, 4, cluster.workers.size() - 2).get(directions - 1);
        for (WorkerNode each : queue.drawSample(cluster.workers, count)) {
          queue.scheduleEvent(
              queue.drawDuration(1, MAX_WAVE_DURATION),
              () -> restartWorker(each, queue.random.nextLong(duration)));
        }
      }
      case POWER_OFF_WORKER -> {
        for (WorkerNode each : cluster.listDomainMembers(worker)) {
          cluster.links.isolateHost(each.host, duration, true, true);
          restartWorker(each, duration);
        }
      }
      case PAUSE_WORKER -> worker.process.pauseProcess(duration);
      case ISOLATE_WORKER ->
          cluster.links.isolateHost(worker.host, duration, directions != 1, directions != 2);
      case BLOCK_PEER_LINK -> {
        int peer = queue.drawElement(cluster.workers).host;
        cluster.links.blockLink(worker.host, peer, duration);
        cluster.links.blockLink(peer, worker.host, directions == 3 ? duration : 0);
      }
      case RESET_CONTROL_CONNECTION -> worker.resetConnection();
      case RESET_PEER_CONNECTION -> pendingFrameLossCount += directions;
      case ADD_WORKER -> cluster.addWorker();
      case DRAIN_WORKER -> {
        // SIGTERM for one worker, a drain with a hold that its client abandons, or SIGTERM for all.
        for (WorkerNode each : directions == 3 ? List.copyOf(cluster.workers) : List.of(worker)) {
          if (directions != 2) {
            each.leaveCluster(duration, () -> restartWorker(each, duration));
          } else if (leader != null) {
            var _ = leader.coordinator.drainWorker(each.getId());
            var _ = duration % 2 == 0 && leader.coordinator.holdJobs();
          }
          queue.scheduleEvent(duration, () -> restartWorker(each, duration));
        }
        endTime = Math.max(endTime, queue.getTime() + 2 * duration);
      }
      case SLOW_EXECUTOR ->
          (directions == 1 ? member.process : worker.process)
              .slowExecutor(queue.drawElement(List.of(Scheduler.ExecutorKind.values())), duration);
      case FILL_LOG_DISK -> {
        for (WorkerNode each : directions == 1 ? List.of(worker) : cluster.workers) {
          for (SimulatedLogDisk disk : List.of(each.disk, each.replicaDisk)) {
            disk.fullDiskFaultCount++;
            queue.scheduleEvent(duration, () -> disk.fullDiskFaultCount--);
          }
        }
      }
      case DAMAGE_LOG ->
          IntStream.range(0, 3 * directions).forEach(_ -> worker.disk.damageFile(queue));
      case DAMAGE_COPIES -> {
        worker.disk.damageCopies(queue.drawElement(List.of(SimulatedLogDisk.CopyDamage.values())));
        // Only a recovery reads the copies.
        if (directions > 1) {
          restartWorker(queue.drawElement(cluster.workers), duration);
        }
      }
      case KILL_COORDINATOR -> restartCoordinator(member, duration);
      case PAUSE_COORDINATOR -> member.process.pauseProcess(duration);
      case ISOLATE_COORDINATOR ->
          cluster.links.isolateHost(member.host, duration, directions != 1, directions != 2);
      case CHANGE_LEADER -> cluster.log.electLeader();
      case STORAGE_OUTAGE -> cluster.storage.startOutage(duration, directions == 1 ? 0.1 : 1);
      case DAMAGE_CHECKPOINT -> {
        boolean damagesReplicas = queue.drawBoolean(0.5);
        cluster.storage.files.listAllFiles().stream()
            .filter(location -> location.contains("/checkpoint-"))
            .filter(
                location ->
                    location.contains(FaultyStorage.REPLICA_SUFFIX)
                        ? damagesReplicas
                        : queue.drawBoolean(0.5))
            .forEach(cluster.storage::damageFile);
        // Only a recovery reads a checkpoint.
        if (directions == 1) {
          restartWorker(worker, duration);
        }
      }
      case POWER_OFF_CLUSTER -> {
        cluster.coordinators.forEach(
            each -> restartCoordinator(each, queue.random.nextLong(duration)));
        cluster.workers.forEach(each -> restartWorker(each, queue.random.nextLong(duration)));
        cluster.storage.damageTemporaryFiles();
      }
      case CANCEL_JOB -> queue.drawElement(cluster.jobs).requestCancellation();
      case SUSPEND_JOB -> {
        ObservedJob job = queue.drawElement(cluster.jobs);
        job.requestSuspension();
        queue.scheduleEvent(duration, job::requestResumption);
      }
      case HOLD_JOBS -> {
        var _ = leader != null && leader.coordinator.holdJobs();
      }
      case HOLD_BELOW_MIN_WORKERS -> {
        int minWorkers =
            cluster.scenario.jobs().stream()
                .mapToInt(Scenario.JobPlan::minWorkers)
                .min()
                .orElseThrow();
        restartBlockEndTime = queue.getTime() + HOLD_DURATION;
        cluster.workers.stream().skip(minWorkers - 1L).forEach(each -> restartWorker(each, 0));
        schedulePauseCheck("workers are alive", HOLD_DURATION);
      }
      case FAIL_ALLOCATION -> {
        boolean exhaustsReserve = queue.drawBoolean(0.3);
        causeShortage(worker, exhaustsReserve, queue.drawDuration(1, 20_000));
        if (directions > 1) {
          // A second failure falls into the recovery of another worker's partitions, or after it.
          restartWorker(queue.drawElement(cluster.workers), duration);
          queue.scheduleEvent(
              queue.drawDuration(10 * EventQueue.MILLISECOND, EventQueue.SECOND / 2),
              () -> causeShortage(worker, exhaustsReserve, 1));
          scheduleStart(duration, cluster::addWorker);
        }
        // The engine lowers that worker's share, so the job may need another one.
        scheduleStart(duration, cluster::addWorker);
      }
      case HOLD_STORAGE_OUTAGE -> {
        // A job proceeds without storage for as long as its slow supersteps take.
        long outageDuration = HOLD_DURATION + cluster.maxSlowWorkDuration;
        cluster.storage.startOutage(outageDuration, 1);
        schedulePauseCheck("", outageDuration);
      }
    }
  }

  private void causeShortage(WorkerNode worker, boolean exhaustsReserve, long allowedBytes) {
    if (exhaustsReserve) {
      worker.process.limitNextComputation(allowedBytes);
      return;
    }
    // A shortage that outlasts an epoch costs the worker a healthy shard.
    for (int index = 0; index < 4; index++) {
      queue.scheduleEvent(index * cluster.scenario.maxWorkDuration(), worker::useSpillReserve);
    }
  }

  private void schedulePauseCheck(String expectedReason, long duration) {
    isHolding = true;
    stopFaults();
    endTime = queue.getTime() + duration;
    long startTime = queue.getTime();
    for (long delay = HOLD_DURATION; delay < duration; delay += PAUSE_CHECK_INTERVAL) {
      queue.scheduleEvent(
          delay,
          () -> {
            if (cluster.hasTimedOut(startTime, HOLD_DURATION)) {
              cluster.checkPause(expectedReason);
            }
          });
    }
    queue.scheduleEvent(duration - 1, () -> cluster.checkPause(expectedReason));
  }

  void restartWorker(WorkerNode worker, long delay) {
    if (worker.process.isAlive()) {
      cluster.countEvent("worker exit");
      worker.killProcess();
      scheduleStart(
          delay,
          () ->
              cluster.workers.set(
                  cluster.workers.indexOf(worker),
                  new WorkerNode(cluster, worker.host, worker.getExit())));
    }
  }

  /** Runs {@code start} after {@code delay}, but not while the worker count is held down. */
  private void scheduleStart(long delay, Runnable start) {
    queue.scheduleEvent(
        delay,
        () -> {
          if (queue.getTime() < restartBlockEndTime) {
            queue.scheduleEvent(restartBlockEndTime - queue.getTime(), start);
          } else {
            start.run();
          }
        });
  }

  private void restartCoordinator(CoordinatorNode member, long delay) {
    if (member.process.isAlive()) {
      member.killProcess();
      queue.scheduleEvent(
          delay,
          () -> cluster.coordinators.set(member.host, new CoordinatorNode(cluster, member.host)));
    }
  }
}
