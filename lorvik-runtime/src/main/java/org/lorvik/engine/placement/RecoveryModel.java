package org.lorvik.engine.placement;

import java.util.List;

/**
 * The time that a recovery loses, as a function of where the lost partitions go.
 *
 * @param redoSuperstepCount the supersteps between the checkpoint and the crash
 * @param laterSuperstepCount the supersteps that the new placement is expected to last
 * @param loadFactor the time to load a partition, in supersteps of that partition
 * @param transferMillis what one transfer between two shards costs each of its ends
 */
public record RecoveryModel(
    int redoSuperstepCount, int laterSuperstepCount, double loadFactor, double transferMillis) {

  /**
   * Returns the time to reload {@code added} at the speeds of {@code readers}, and to redo it.
   * Every run sends to each added one.
   */
  double predictStallMillis(
      WorkerLoads kept,
      WorkerLoads added,
      List<WorkerCapacity> workers,
      List<WorkerCapacity> readers) {
    int runCount = kept.totalRunCount + added.totalRunCount;
    double redoMillis = 0;
    for (int worker = 0; worker < workers.size(); worker++) {
      double transferCount =
          (double) added.runCounts[worker] * runCount
              + (double) (kept.runCounts[worker] + added.runCounts[worker]) * added.totalRunCount;
      redoMillis =
          Math.max(
              redoMillis,
              added.costs[worker] / workers.get(worker).speed() + transferCount * transferMillis);
    }
    return loadFactor * added.getSlowestMillis(readers) + redoSuperstepCount * redoMillis;
  }

  /** Returns the stall plus the time of the later supersteps. Only differences are meaningful. */
  double predictTotalMillis(
      WorkerLoads kept,
      WorkerLoads added,
      List<WorkerCapacity> workers,
      List<WorkerCapacity> readers) {
    int runCount = kept.totalRunCount + added.totalRunCount;
    double superstepMillis = 0;
    for (int worker = 0; worker < workers.size(); worker++) {
      double transferCount = 2.0 * (kept.runCounts[worker] + added.runCounts[worker]) * runCount;
      superstepMillis =
          Math.max(
              superstepMillis,
              (kept.costs[worker] + added.costs[worker]) / workers.get(worker).speed()
                  + transferCount * transferMillis);
    }
    return predictStallMillis(kept, added, workers, readers)
        + laterSuperstepCount * superstepMillis;
  }
}
