package org.lorvik.engine.placement;

import java.util.List;

/** The cost, memory and number of the runs on each worker. */
final class WorkerLoads {
  final long[] costs;
  final long[] memoryBytes;
  final int[] runCounts;
  final int totalRunCount;

  WorkerLoads(PartitionSizes sizes, List<Placement> runs, int workerCount) {
    costs = new long[workerCount];
    memoryBytes = new long[workerCount];
    runCounts = new int[workerCount];
    totalRunCount = runs.size();
    for (Placement run : runs) {
      costs[run.worker()] += sizes.getCost(run);
      memoryBytes[run.worker()] +=
          sizes.getMemoryBytes(run.firstPartition(), run.getEndPartition());
      runCounts[run.worker()]++;
    }
  }

  /** Returns the time that the slowest worker needs for its partitions. */
  double getSlowestMillis(List<WorkerCapacity> workers) {
    double slowest = 0;
    for (int worker = 0; worker < costs.length; worker++) {
      slowest = Math.max(slowest, costs[worker] / workers.get(worker).speed());
    }
    return slowest;
  }
}
