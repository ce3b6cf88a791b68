package org.lorvik.testing.simulator;

import static org.lorvik.testing.simulator.EventQueue.MILLISECOND;
import static org.lorvik.testing.simulator.EventQueue.SECOND;

import java.util.List;
import org.lorvik.engine.proto.RecoveryStrategy;
import org.lorvik.engine.proto.WorkerMessage;

/** Adds the faults that need a save without a barrier: notices beside a crash, and cut links. */
final class SaveFaults {
  /** The seeds from this one on have these faults too. */
  static final int FIRST_SEED = 200_000_000;

  private static final int MAX_FAULT_COUNT = 4;
  private static final long NOTICE_DURATION = 25 * SECOND;
  private static final long CUT_DURATION = 60 * SECOND;

  private final Cluster cluster;
  private final EventQueue queue;
  private int remainingCount = MAX_FAULT_COUNT;

  SaveFaults(Cluster cluster) {
    this.cluster = cluster;
    this.queue = cluster.queue;
  }

  /** Returns {@code scenario} with several workers, long redos, and mostly few other faults. */
  static Scenario prepareScenario(Scenario scenario, EventQueue queue) {
    List<Scenario.JobPlan> jobs =
        scenario.jobs().stream()
            .map(job -> job.withStrategy(RecoveryStrategy.PLANNED))
            .map(job -> job.withCheckpointInterval(queue.drawElement(List.of(3, 5, 100, 100))))
            .toList();
    return new Scenario(
        scenario.coordinatorCount(),
        Math.max(3, scenario.workerCount()),
        scenario.workerMemoryBytes(),
        Scenario.AMPLE_LOG_BYTES,
        scenario.maxLatency(),
        scenario.maxWorkDuration(),
        scenario.maxCommitLatency(),
        scenario.faultWeights(),
        scenario.maxFaultCount(),
        scenario.faultProbability() * queue.drawElement(List.of(0.0, 0.1, 0.5)),
        scenario.frameAnomalyProbability(),
        scenario.domainCount(),
        jobs);
  }

  void startFaults() {
    cluster.messageListener = cluster.messageListener.andThen(this::observeMessage);
  }

  private void observeMessage(WorkerNode worker, WorkerMessage message) {
    if (remainingCount > 0
        && (message.hasSuperstepDone() || message.hasSynced())
        && queue.drawBoolean(0.15 / cluster.scenario.workerCount())) {
      remainingCount--;
      queue.scheduleEvent(queue.drawDuration(1, 10 * MILLISECOND), () -> injectFault(worker));
    }
  }

  private void injectFault(WorkerNode worker) {
    if (cluster.faults.isHolding()) {
      return;
    }
    cluster.faults.extendEndTime(CUT_DURATION);
    if (queue.drawBoolean(0.3)) {
      int peerHost = queue.drawElement(cluster.workers).host;
      queue.printTrace(() -> "FAULT cut between " + worker.getId() + " and w" + peerHost);
      cluster.links.blockLink(worker.host, peerHost, CUT_DURATION);
      cluster.links.blockLink(peerHost, worker.host, queue.drawBoolean(0.5) ? CUT_DURATION : 0);
      return;
    }
    queue.printTrace(() -> "FAULT crash of " + worker.getId() + " before notices");
    cluster.faults.restartWorker(worker, queue.drawDuration(SECOND, 10 * SECOND));
    int count = queue.drawElement(List.of(1, 1, 2, cluster.workers.size()));
    for (WorkerNode each : queue.drawSample(cluster.workers, count)) {
      queue.scheduleEvent(queue.drawDuration(1, SECOND), () -> sendNotice(each));
    }
  }

  private void sendNotice(WorkerNode worker) {
    if (!worker.isLeaving && !cluster.faults.isHolding()) {
      queue.printTrace(() -> "FAULT notice of " + worker.getId());
      Runnable restart = () -> cluster.faults.restartWorker(worker, SECOND);
      worker.leaveCluster(NOTICE_DURATION, restart);
      queue.scheduleEvent(NOTICE_DURATION, restart);
    }
  }
}
