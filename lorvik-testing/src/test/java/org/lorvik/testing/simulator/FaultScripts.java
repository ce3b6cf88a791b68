package org.lorvik.testing.simulator;

import static org.lorvik.testing.simulator.EventQueue.MILLISECOND;

import java.util.function.Consumer;
import org.lorvik.engine.proto.JobState;

/** The steps from which tests build their fault schedules. */
final class FaultScripts {
  private FaultScripts() {}

  static void killWorkers(Cluster cluster, int count) {
    for (int index = 0; index < count; index++) {
      cluster
          .queue
          .drawElement(cluster.workers.stream().filter(worker -> worker.process.isAlive()).toList())
          .killProcess();
    }
  }

  static void runAfterEvent(Cluster cluster, String name, Runnable action) {
    awaitCount(cluster, name, cluster.getEventCount(name) + 1, action);
  }

  static void runOnceJobIsRunning(Cluster cluster, Consumer<Cluster> script) {
    CoordinatorNode leader = cluster.log.findLeader();
    if (leader != null
        && leader.coordinator.listJobs().stream()
            .anyMatch(job -> job.getState() == JobState.RUNNING)) {
      script.accept(cluster);
    } else {
      cluster.queue.scheduleEvent(10 * MILLISECOND, () -> runOnceJobIsRunning(cluster, script));
    }
  }

  private static void awaitCount(Cluster cluster, String name, int count, Runnable action) {
    if (cluster.getEventCount(name) >= count) {
      action.run();
    } else {
      cluster.queue.scheduleEvent(MILLISECOND, () -> awaitCount(cluster, name, count, action));
    }
  }
}
