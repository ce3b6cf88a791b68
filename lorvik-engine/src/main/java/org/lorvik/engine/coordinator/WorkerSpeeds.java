package org.lorvik.engine.coordinator;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.lorvik.engine.proto.WorkerInfo;

/** How fast each worker processes a job's partitions, measured in normal supersteps. */
final class WorkerSpeeds {
  // Partition cost per millisecond and thread, until a superstep has been measured.
  private static final double NOMINAL_THREAD_SPEED = 250_000;
  private static final double NOMINAL_LOAD_FACTOR = 3;
  private static final double DECAY = 0.9;
  // A worker's own speed counts only if it deviates in nearly all of enough long supersteps.
  private static final double MIN_DEVIATION = 1.1;
  private static final double PERSISTENCE = 0.85;
  private static final int WINDOW_LENGTH = 20;
  private static final double MIN_BUSY_MILLIS = 100;
  // A larger share gains the cluster little, fills the memory and makes a crash expensive.
  private static final double MAX_RELATIVE_SPEED = 1.2;
  // Long supersteps average their noise out, so fewer of them make a full window.
  private static final int MIN_WINDOW_LENGTH = 4;
  private static final double FULL_WINDOW_MILLIS = 30_000;

  /** Sums of cost and of time, in which older samples decay. */
  private static final class Average {
    double cost;
    double millis;
    double weight;

    void addSample(double sampleCost, double sampleMillis) {
      cost = cost * DECAY + sampleCost;
      millis = millis * DECAY + sampleMillis;
      weight = weight * DECAY + 1;
    }
  }

  private final Map<Long, Average> busyTimes = new HashMap<>();
  private final Map<Long, ArrayDeque<Double>> recentSpeeds = new HashMap<>();
  // The workers that have deviated persistently. Noise must not make one count as typical again,
  // which would undo the move that relieved it.
  private final Map<Long, Double> relativeSpeeds = new HashMap<>();
  private final Average superstepTimes = new Average();
  private double loadMillis;

  /** Records the time that a worker spent on a superstep of all its partitions, without waits. */
  void addBusyTime(long incarnation, double cost, double millis) {
    busyTimes.computeIfAbsent(incarnation, _ -> new Average()).addSample(cost, millis);
  }

  /** Records a busy time that also shows how the worker's speed deviates from the others'. */
  void addSpeedSample(long incarnation, double cost, double millis) {
    ArrayDeque<Double> speeds = recentSpeeds.computeIfAbsent(incarnation, _ -> new ArrayDeque<>());
    if (millis < MIN_BUSY_MILLIS || cost == 0) {
      speeds.clear();
      return;
    }
    speeds.add(cost / millis);
    if (speeds.size() > WINDOW_LENGTH) {
      speeds.remove();
    }
  }

  /**
   * Returns the share of a superstep in which the slowest worker is busy, and which a move can
   * shorten.
   */
  double getBusyFraction(List<WorkerInfo> workers) {
    double slowestMillis =
        workers.stream()
            .map(worker -> busyTimes.get(worker.getIncarnation()))
            .filter(Objects::nonNull)
            .mapToDouble(busy -> busy.millis / busy.weight)
            .max()
            .orElse(0);
    return slowestMillis == 0 ? 1 : slowestMillis / Math.max(slowestMillis, getSuperstepMillis());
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
    return superstepTimes.weight == 0 ? 0 : superstepTimes.millis / superstepTimes.weight;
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

    for (WorkerInfo worker : workers) {
      Average busy = busyTimes.get(worker.getIncarnation());
      if (busy != null) {
        cost += busy.cost;
        threadMillis += busy.millis * worker.getThreadCount();
      }
    }
    boolean isMeasured = cost > 0 && threadMillis > 0;
    double threadSpeed = isMeasured ? cost / threadMillis : NOMINAL_THREAD_SPEED;
    double busyFraction = getBusyFraction(workers);
    double typicalSpeed =
        workers.stream()
            .mapToDouble(worker -> getThreadSpeed(worker, 0.5))
            .filter(speed -> speed > 0)
            .average()
            .orElse(0);
    return workers.stream()
        .mapToDouble(
            worker ->
                busyFraction
                    * threadSpeed
                    * worker.getThreadCount()
                    * getDeviation(worker, typicalSpeed))
        .toArray();
  }

  /** Returns how much longer than its median a worker typically takes in a slow superstep. */
  double getNoiseFactor(List<WorkerInfo> workers) {
    return workers.stream()
        .mapToDouble(
            worker -> getThreadSpeed(worker, 0.5) / getThreadSpeed(worker, 1 - PERSISTENCE))
        .filter(Double::isFinite)
        .average()
        .orElse(1);
  }

  private double getDeviation(WorkerInfo worker, double typicalSpeed) {
    double medianSpeed = getThreadSpeed(worker, 0.5);
    boolean isPersistent =
        getThreadSpeed(worker, PERSISTENCE) < typicalSpeed
            || getThreadSpeed(worker, 1 - PERSISTENCE) > typicalSpeed;
    if (medianSpeed > 0 && (isPersistent || relativeSpeeds.containsKey(worker.getIncarnation()))) {
      relativeSpeeds.put(worker.getIncarnation(), medianSpeed / typicalSpeed);
    }
    double deviation = relativeSpeeds.getOrDefault(worker.getIncarnation(), 1.0);
    return Math.max(deviation, 1 / deviation) < MIN_DEVIATION
        ? 1
        : Math.min(deviation, MAX_RELATIVE_SPEED);
  }

  /** Returns a quantile of the speeds in a full window, or 0. */
  private double getThreadSpeed(WorkerInfo worker, double quantile) {
    ArrayDeque<Double> speeds = recentSpeeds.get(worker.getIncarnation());
    int requiredCount =
        Math.clamp(
            (long) (FULL_WINDOW_MILLIS / getSuperstepMillis()), MIN_WINDOW_LENGTH, WINDOW_LENGTH);
    return speeds == null || speeds.size() < requiredCount
        ? 0
        : speeds.stream().sorted().toList().get((int) (quantile * speeds.size()))
            / worker.getThreadCount();
  }
}
