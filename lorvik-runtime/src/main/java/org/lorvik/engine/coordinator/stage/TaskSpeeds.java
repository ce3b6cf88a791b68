package org.lorvik.engine.coordinator.stage;

import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.Map;
import org.lorvik.engine.coordinator.rebalance.HostSpeeds;
import org.lorvik.engine.coordinator.rebalance.SpeedDeviations;
import org.lorvik.engine.proto.WorkerInfo;

/**
 * Measures the hosts' speeds by the durations of a job's tasks, for its first placement. Tasks
 * differ in size, so each stage is only one sample. See journal/load-balancing.md.
 */
public final class TaskSpeeds {
  // Shorter tasks mostly measure the latency of storage.
  private static final long MIN_TASK_MILLIS = 300;
  private static final int MIN_TASK_COUNT = 2;

  private final HostSpeeds hostSpeeds;
  private final SpeedDeviations deviations;
  private final Map<WorkerInfo, DoubleSummaryStatistics> logMillisByWorker = new LinkedHashMap<>();

  public TaskSpeeds(HostSpeeds hostSpeeds) {
    this.hostSpeeds = hostSpeeds;
    this.deviations = new SpeedDeviations(hostSpeeds);
  }

  /** Returns a number in proportion to the share that a first placement would give the worker. */
  double predictSpeed(WorkerInfo worker) {
    return worker.getThreadCount() * hostSpeeds.predictRelativeSpeed(worker);
  }

  public void addTask(WorkerInfo worker, long millis) {
    logMillisByWorker
        .computeIfAbsent(worker, _ -> new DoubleSummaryStatistics())
        .accept(Math.log1p((double) millis));
  }

  public void endStage() {
    boolean isRepresentative = true;
    for (Map.Entry<WorkerInfo, DoubleSummaryStatistics> entry : logMillisByWorker.entrySet()) {
      double millis = Math.exp(entry.getValue().getAverage());
      deviations.addSpeed(entry.getKey(), entry.getKey().getThreadCount() / millis);
      isRepresentative &= millis >= MIN_TASK_MILLIS;
    }
    long taskCount =
        logMillisByWorker.values().stream().mapToLong(DoubleSummaryStatistics::getCount).sum();
    deviations.endSuperstep(
        isRepresentative && taskCount >= (long) MIN_TASK_COUNT * logMillisByWorker.size());
    logMillisByWorker.clear();
  }
}
