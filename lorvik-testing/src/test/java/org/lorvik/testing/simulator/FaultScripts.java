package org.lorvik.testing.simulator;

import static org.lorvik.testing.simulator.EventQueue.MILLISECOND;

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

  private static void awaitCount(Cluster cluster, String name, int count, Runnable action) {
    if (cluster.getEventCount(name) >= count) {
      action.run();
    } else {
      cluster.queue.scheduleEvent(MILLISECOND, () -> awaitCount(cluster, name, count, action));
    }
  }
}
