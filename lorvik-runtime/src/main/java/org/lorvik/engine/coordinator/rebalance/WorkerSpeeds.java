package org.lorvik.engine.coordinator.rebalance;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.lorvik.engine.proto.WorkerInfo;

/** How fast each worker processes a job's partitions, measured in normal supersteps. */
public final class WorkerSpeeds {
  // Partition cost per millisecond and thread, until a superstep has been measured.
  private static final double NOMINAL_THREAD_SPEED = 250_000;
  private static final double NOMINAL_LOAD_FACTOR = 3;
  private static final double DECAY = 0.9;
  // How long the differences between virtual machines last at least (journal/load-balancing.md).
  private static final double HORIZON_MILLIS = 90_000;
  private static final int MIN_HORIZON_SUPERSTEP_COUNT = 50;
  // Shorter supersteps mostly measure fixed costs, which no move changes.
  private static final double MIN_SAMPLE_MILLIS = 100;
  // With fewer active vertices, a busy time shows where they are, which no other job may inherit.
  private static final double MIN_ACTIVE_FRACTION = 0.5;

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
  private final SpeedDeviations deviations;
  private final Average superstepTimes = new Average();
  // The workers that have owned at least half of the mean number of partitions.
  private final Set<Long> establishedOwners = new HashSet<>();
  private BusyHistory history = new BusyHistory(List.of());
  private double loadMillis;
  // The mean of about the last two supersteps.
  private double recentMillis;
  private double maxBusyMillis;
  private boolean isDelayed;

  public WorkerSpeeds(HostSpeeds hostSpeeds) {
    this.deviations = new SpeedDeviations(hostSpeeds);
  }

  /** Starts the history of an epoch, whose owners are the keys of {@code partitionCounts}. */
  void startEpoch(Map<Long, Integer> partitionCounts) {
    history = new BusyHistory(partitionCounts.keySet());
    double meanCount =
        partitionCounts.values().stream().mapToInt(count -> count).average().orElse(0);
    establishedOwners.retainAll(partitionCounts.keySet());
    partitionCounts.forEach(
        (owner, count) -> {
          if (count >= meanCount / 2) {
            establishedOwners.add(owner);
          }
        });
  }

  /** Counts a worker's share in the next epoch as complete, however small it is. */
  void markEstablished(long incarnation) {
    establishedOwners.add(incarnation);
  }

  boolean isEstablished(long incarnation) {
    return establishedOwners.contains(incarnation);
  }

  BusyHistory getHistory() {
    return history;
  }

  /** Records the time that a worker spent on a superstep of all its partitions, without waits. */
  public void addBusyTime(long incarnation, double cost, double millis) {
    busyTimes.computeIfAbsent(incarnation, _ -> new Average()).addSample(cost, millis);
    history.addBusyTime(incarnation, millis);
  }

  /** Records a busy time that also shows how the worker's speed deviates from the others'. */
  public void addSpeedSample(WorkerInfo worker, double cost, double millis) {
    if (cost > 0 && millis > 0) {
      deviations.addSpeed(worker, cost / millis);
      maxBusyMillis = Math.max(maxBusyMillis, millis);
    }
  }

  /**
   * Returns the share of a superstep in which the slowest worker is busy, and which a move can
   * shorten.
   */
  public double getBusyFraction(List<WorkerInfo> workers) {
    double slowestMillis =
        workers.stream()
            .map(worker -> busyTimes.get(worker.getIncarnation()))
            .filter(Objects::nonNull)
            .mapToDouble(busy -> busy.millis / busy.weight)
            .max()
            .orElse(0);
    return slowestMillis == 0 ? 1 : slowestMillis / Math.max(slowestMillis, getSuperstepMillis());
  }

  /** Keeps the next superstep out of the measurements, because a preload runs beside it. */
  void markDelayed() {
    isDelayed = true;
  }

  /**
   * Records a whole superstep, which includes the waits for the network.
   *
   * @param activeFraction the share of the vertices that it has computed
   */
  public void addSuperstepTime(double millis, double activeFraction) {
    boolean isSample = !isDelayed && maxBusyMillis >= MIN_SAMPLE_MILLIS;
    if (isSample && activeFraction < MIN_ACTIVE_FRACTION) {
      deviations.stopMeasuringHosts();
    }
    if (!isDelayed || superstepTimes.weight == 0) {
      superstepTimes.addSample(0, millis);
      recentMillis = recentMillis == 0 ? millis : (recentMillis + millis) / 2;
    }
    deviations.endSuperstep(isSample);
    history.endSuperstep(millis, !isDelayed);
    maxBusyMillis = 0;
    isDelayed = false;
  }

  /** Records how long the first placement took to load. */
  public void setLoadMillis(double millis) {
    loadMillis = millis;
  }

  double getLoadMillis() {
    return loadMillis;
  }

  public double getSuperstepMillis() {
    return superstepTimes.weight == 0 ? 0 : superstepTimes.millis / superstepTimes.weight;
  }

  /**
   * Returns for how many supersteps the speeds are expected to last, which grows with the epoch.
   */
  int estimateHorizonSuperstepCount() {
    return (int)
        (Math.max(MIN_HORIZON_SUPERSTEP_COUNT, HORIZON_MILLIS / getSuperstepMillis())
            + history.getSampleCount());
  }

  /**
   * Returns the expected length of later supersteps relative to {@link #getSuperstepMillis}. A
   * decline, as in a job that converges, is expected to repeat twice more.
   */
  double estimateDeclineFactor() {
    return recentMillis < getSuperstepMillis()
        ? Math.pow(recentMillis / getSuperstepMillis(), 3)
        : 1;
  }

  /** Returns the time to load a partition, in supersteps of that partition. */
  public double getLoadFactor() {
    return loadMillis > 0 && getSuperstepMillis() > 0
        ? loadMillis / getSuperstepMillis()
        : NOMINAL_LOAD_FACTOR;
  }

  /** Returns each worker's cost per millisecond. All bear the network's share of a superstep. */
  public double[] estimateSpeeds(List<WorkerInfo> workers) {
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
    return workers.stream()
        .mapToDouble(
            worker ->
                busyFraction
                    * threadSpeed
                    * worker.getThreadCount()
                    * deviations.estimateRelativeSpeed(worker))
        .toArray();
  }

  public double estimateNoise() {
    return deviations.estimateNoise();
  }
}
