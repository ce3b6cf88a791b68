package org.lorvik.engine.coordinator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.lorvik.engine.proto.WorkerInfo;

/** How fast each worker processes a job's partitions, measured in normal supersteps. */
final class WorkerSpeeds {
  // Partition cost per millisecond and thread, until a superstep has been measured.
  private static final double NOMINAL_THREAD_SPEED = 250_000;
  private static final double NOMINAL_LOAD_FACTOR = 3;
  private static final double DECAY = 0.9;
  // A worker's own speed counts only if it is far from the mean, over enough long supersteps.
  private static final double MIN_DEVIATION = 1.15;
  private static final int MIN_SAMPLE_COUNT = 8;
  private static final double MIN_BUSY_MILLIS = 100;

  /** Sums of cost and of time, in which older samples decay. */
  private static final class Average {
    double cost;
    double millis;
    double weight;
    int sampleCount;

    void addSample(double sampleCost, double sampleMillis) {
      cost = cost * DECAY + sampleCost;
      millis = millis * DECAY + sampleMillis;
      weight = weight * DECAY + 1;
      sampleCount++;
    }
  }

  private final Map<Long, Average> busyTimes = new HashMap<>();
  private final Average superstepTimes = new Average();
  private double loadMillis;

  /** Records the time that a worker spent on a superstep of all its partitions, without waits. */
  void addBusyTime(long incarnation, double cost, double millis) {
    busyTimes.computeIfAbsent(incarnation, _ -> new Average()).addSample(cost, millis);
  }

  /** Records a whole superstep, which includes the waits for the network. */
  void addSuperstepTime(double millis) {
    superstepTimes.addSample(0, millis);
  }

  /** Records how long the first placement took to load. */
  void setLoadMillis(double millis) {
    loadMillis = millis;
  }

  double getSuperstepMillis() {
    return superstepTimes.sampleCount == 0 ? 0 : superstepTimes.millis / superstepTimes.weight;
  }

  /** Returns the time to load a partition, in supersteps of that partition. */
  double getLoadFactor() {
    return loadMillis > 0 && getSuperstepMillis() > 0
        ? loadMillis / getSuperstepMillis()
        : NOMINAL_LOAD_FACTOR;
  }

  /** Returns each worker's cost per millisecond. All bear the network's share of a superstep. */
  double[] estimateSpeeds(List<WorkerInfo> workers) {
    double cost = 0;
    double threadMillis = 0;
    double slowestMillis = 0;
    for (WorkerInfo worker : workers) {
      Average busy = busyTimes.get(worker.getIncarnation());
      if (busy != null) {
        cost += busy.cost;
        threadMillis += busy.millis * worker.getThreadCount();
        slowestMillis = Math.max(slowestMillis, busy.millis / busy.weight);
      }
    }
    boolean isMeasured = cost > 0 && threadMillis > 0;
    double threadSpeed = isMeasured ? cost / threadMillis : NOMINAL_THREAD_SPEED;
    double busyFraction =
        isMeasured ? slowestMillis / Math.max(slowestMillis, getSuperstepMillis()) : 1;
    return workers.stream()
        .mapToDouble(
            worker -> busyFraction * estimateSpeed(worker, threadSpeed * worker.getThreadCount()))
        .toArray();
  }

  private double estimateSpeed(WorkerInfo worker, double meanSpeed) {
    Average busy = busyTimes.get(worker.getIncarnation());
    if (busy == null
        || busy.cost == 0
        || busy.sampleCount < MIN_SAMPLE_COUNT
        || busy.millis < MIN_BUSY_MILLIS * busy.weight) {
      return meanSpeed;
    }
    double speed = busy.cost / busy.millis;
    return Math.max(speed / meanSpeed, meanSpeed / speed) < MIN_DEVIATION ? meanSpeed : speed;
  }
}
