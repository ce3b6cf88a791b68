package org.lorvik.engine.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;

/** Levels the workers' loads with few new runs, since each run has its own inbox and frames. */
final class RunBalancer {
  /** The fraction by which a load may exceed its balanced value if that saves a run. */
  static final double LOAD_TOLERANCE = 0.025;

  private final PartitionSizes sizes;
  private final List<WorkerCapacity> workers;
  private final List<Placement> runs;
  private final int[] receivers;

  RunBalancer(PartitionSizes sizes, List<WorkerCapacity> workers, List<Placement> runs) {
    this.sizes = sizes;
    this.workers = workers;
    this.runs = runs.stream().sorted(Comparator.comparingLong(sizes::getCost)).toList();
    this.receivers =
        IntStream.range(0, workers.size())
            .filter(worker -> workers.get(worker).acceptsWork())
            .toArray();
  }

  /**
   * Returns a complete placement, or nothing if the memory is too small.
   *
   * @param regroupsRuns whether to cut anew all runs except the main ones. A worker's main run is
   *     its largest, if that is over half its balanced load.
   * @param splitsRuns whether an overloaded worker may keep a part of a run
   */
  Optional<List<Placement>> balanceRuns(boolean regroupsRuns, boolean splitsRuns) {
    WorkerLoads loads = new WorkerLoads(sizes, runs, workers.size());
    double balancedMillis = computeLevelMillis(new long[workers.size()], sizes.getCost(runs));
    List<Placement> kept = new ArrayList<>();
    List<Placement> released = new ArrayList<>();
    for (Placement run : runs) {
      int worker = run.worker();
      double balancedCost = balancedMillis * workers.get(worker).speed();
      boolean isMain = --loads.runCounts[worker] == 0 && 2.0 * sizes.getCost(run) > balancedCost;
      double excessCost = loads.costs[worker] - balancedCost;
      int first = run.firstPartition();
      int end = run.getEndPartition();
      int split = end;
      if (!workers.get(worker).acceptsWork() || (regroupsRuns && !isMain)) {
        split = first;
      } else if (splitsRuns && excessCost > LOAD_TOLERANCE * balancedCost) {
        split = findCut(first, end, sizes.getCost(run) - excessCost, Long.MAX_VALUE);
      } else if (!isMain && sizes.getCost(run) / 2.0 < excessCost) {
        split = first;
      }
      if (split > first) {
        kept.add(new Placement(first, split - first, worker));
      }
      if (split < end) {
        released.add(new Placement(split, end - split, -1));
      }
      loads.costs[worker] -= sizes.getCost(split, end);
    }
    return placeRuns(kept, Placement.mergeRuns(released));
  }

  /** Repeatedly gives the start of the largest released run to the worker with the most room. */
  private Optional<List<Placement>> placeRuns(List<Placement> kept, List<Placement> released) {
    WorkerLoads loads = new WorkerLoads(sizes, kept, workers.size());
    double levelMillis = computeLevelMillis(loads.costs, sizes.getCost(released));
    Queue<Placement> unplaced =
        new PriorityQueue<>(Comparator.<Placement>comparingLong(sizes::getCost).reversed());
    unplaced.addAll(released);
    List<Placement> placed = new ArrayList<>();
    while (!unplaced.isEmpty()) {
      Placement run = unplaced.remove();
      int first = run.firstPartition();
      int end = run.getEndPartition();
      int worker = findReceiver(loads, levelMillis, sizes.getMemoryBytes(first, first + 1));
      if (worker < 0) {
        return Optional.empty();
      }
      double levelCost = levelMillis * workers.get(worker).speed();
      double freeCost = levelCost - loads.costs[worker];
      double toleratedCost = LOAD_TOLERANCE * levelCost;
      double quota =
          sizes.getCost(run) <= freeCost + toleratedCost
              ? Double.POSITIVE_INFINITY
              : Math.max(freeCost, toleratedCost);
      long freeBytes = workers.get(worker).memoryBytes() - loads.memoryBytes[worker];
      int cut = Math.max(first + 1, findCut(first, end, quota, freeBytes));
      placed.add(new Placement(first, cut - first, worker));
      loads.costs[worker] += sizes.getCost(first, cut);
      loads.memoryBytes[worker] += sizes.getMemoryBytes(first, cut);
      if (cut < end) {
        unplaced.add(new Placement(cut, end - cut, -1));
      }
    }
    kept.addAll(Placement.mergeRuns(placed));
    return Optional.of(kept);
  }

  /**
   * Returns the worker furthest below {@code levelMillis} with {@code requiredBytes} free, or -1.
   */
  private int findReceiver(WorkerLoads loads, double levelMillis, long requiredBytes) {
    int best = -1;
    double bestFreeCost = Double.NEGATIVE_INFINITY;
    for (int worker : receivers) {
      double freeCost = levelMillis * workers.get(worker).speed() - loads.costs[worker];
      if (freeCost > bestFreeCost
          && loads.memoryBytes[worker] + requiredBytes <= workers.get(worker).memoryBytes()) {
        best = worker;
        bestFreeCost = freeCost;
      }
    }
    return best;
  }

  /** Returns the time to which {@code addedCost} raises the least busy receivers. */
  private double computeLevelMillis(long[] costs, long addedCost) {
    double levelMillis = Double.POSITIVE_INFINITY;
    double totalCost = addedCost;
    double totalSpeed = 0;
    for (int worker :
        Arrays.stream(receivers)
            .boxed()
            .sorted(Comparator.comparingDouble(index -> costs[index] / workers.get(index).speed()))
            .toList()) {
      totalCost += costs[worker];
      totalSpeed += workers.get(worker).speed();
      levelMillis = Math.min(levelMillis, totalCost / totalSpeed);
    }
    return levelMillis;
  }

  /** Returns the end of the prefix that is nearest to {@code cost} and within {@code maxBytes}. */
  private int findCut(int first, int end, double cost, long maxBytes) {
    int cut = first;
    while (cut < end
        && (sizes.getCost(first, cut) + sizes.getCost(first, cut + 1)) / 2.0 <= cost
        && sizes.getMemoryBytes(first, cut + 1) <= maxBytes) {
      cut++;
    }
    return cut;
  }
}
