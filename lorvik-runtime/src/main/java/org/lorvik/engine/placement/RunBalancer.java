package org.lorvik.engine.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;

/** Levels the workers' loads with few new runs, since each run has its own inbox and frames. */
final class RunBalancer {
  /** The fraction by which a load may exceed its balanced value if that saves a run. */
  static final double LOAD_TOLERANCE = 0.025;

  // The same for a lost worker's range, which leaves a run behind if it is cut.
  private static final double RANGE_TOLERANCE = 0.1;

  private final PartitionSizes sizes;
  private final List<WorkerCapacity> workers;
  private final List<Placement> runs;
  private final int[] receivers;
  private final double balancedMillis;
  // By worker: its largest run, if that is over half its balanced load.
  private final Map<Integer, Placement> mainRuns = new HashMap<>();

  RunBalancer(PartitionSizes sizes, List<WorkerCapacity> workers, List<Placement> runs) {
    this.sizes = sizes;
    this.workers = workers;
    this.runs = runs.stream().sorted(Comparator.comparingLong(sizes::getCost)).toList();
    this.receivers =
        IntStream.range(0, workers.size())
            .filter(worker -> workers.get(worker).acceptsWork())
            .toArray();
    this.balancedMillis = computeLevelMillis(new long[workers.size()], sizes.getCost(runs));
    for (Placement run : this.runs) {
      if (workers.get(run.worker()).acceptsWork()
          && 2.0 * sizes.getCost(run) > getBalancedCost(run.worker())) {
        mainRuns.put(run.worker(), run);
      }
    }
  }

  /**
   * Gives each of {@code joiningWorkers} without a main run the largest range outside the main
   * runs, usually a lost worker's. The other workers then drop whole runs, and load nothing.
   */
  List<Placement> reclaimRanges(List<Integer> joiningWorkers) {
    Queue<Placement> ranges =
        queueLargestFirst(
            runs.stream()
                .filter(run -> !isMainRun(run))
                .map(
                    run ->
                        new Placement(
                            run.firstPartition(), run.partitionCount(), Placement.NO_WORKER))
                .toList());
    List<Placement> reclaimed = new ArrayList<>();
    for (int worker : joiningWorkers) {
      double balancedCost = getBalancedCost(worker);
      if (!mainRuns.containsKey(worker)
          && !ranges.isEmpty()
          && 2.0 * sizes.getCost(ranges.element()) > balancedCost) {
        long usedBytes =
            sizes.getMemoryBytes(runs.stream().filter(run -> run.worker() == worker).toList());
        long freeBytes = workers.get(worker).getTotalBytes() - usedBytes;
        int first = ranges.element().firstPartition();
        if (sizes.getMemoryBytes(first, first + 1) <= freeBytes) {
          reclaimed.add(
              takePrefix(ranges, worker, balancedCost, RANGE_TOLERANCE * balancedCost, freeBytes));
        }
      }
    }
    return Placement.overlayRuns(runs, reclaimed);
  }

  /**
   * Returns a complete placement, or nothing if the memory is too small.
   *
   * @param regroupsRuns whether to cut anew all runs except the main ones
   * @param splitsRuns whether an overloaded worker may keep a part of a run
   */
  Optional<List<Placement>> balanceRuns(boolean regroupsRuns, boolean splitsRuns) {
    return balanceRuns(regroupsRuns, splitsRuns, LOAD_TOLERANCE);
  }

  /**
   * Splits only the runs of the workers whose relative overload exceeds {@code fraction} of the
   * largest one. The other workers keep their inboxes, and so delay the move less.
   */
  Optional<List<Placement>> relieveStragglers(double fraction) {
    long[] costs = new WorkerLoads(sizes, runs, workers.size()).costs;
    double maxOverload =
        Arrays.stream(receivers)
            .mapToDouble(worker -> costs[worker] / getBalancedCost(worker) - 1)
            .max()
            .orElse(0);
    return balanceRuns(
        /* regroupsRuns= */ false,
        /* splitsRuns= */ true,
        Math.max(LOAD_TOLERANCE, fraction * maxOverload));
  }

  private Optional<List<Placement>> balanceRuns(
      boolean regroupsRuns, boolean splitsRuns, double toleratedOverload) {
    WorkerLoads loads = new WorkerLoads(sizes, runs, workers.size());
    List<Placement> kept = new ArrayList<>();
    List<Placement> released = new ArrayList<>();
    for (Placement run : runs) {
      int worker = run.worker();
      double balancedCost = getBalancedCost(worker);
      double excessCost = loads.costs[worker] - balancedCost;
      long excessBytes = loads.memoryBytes[worker] - workers.get(worker).getTotalBytes();
      int first = run.firstPartition();
      int end = run.getEndPartition();
      int split = end;
      if (!workers.get(worker).acceptsWork() || (regroupsRuns && !isMainRun(run))) {
        split = first;
      } else if (splitsRuns && (excessCost > toleratedOverload * balancedCost || excessBytes > 0)) {
        split =
            findCut(
                first,
                end,
                sizes.getCost(run) - excessCost,
                sizes.getMemoryBytes(first, end) - Math.max(0, excessBytes));
      } else if (!isMainRun(run) && (sizes.getCost(run) / 2.0 < excessCost || excessBytes > 0)) {
        split = first;
      }
      if (split > first) {
        kept.add(new Placement(first, split - first, worker));
      }
      if (split < end) {
        released.add(new Placement(split, end - split, Placement.NO_WORKER));
      }
      loads.costs[worker] -= sizes.getCost(split, end);
      loads.memoryBytes[worker] -= sizes.getMemoryBytes(split, end);
    }
    return placeRuns(kept, released);
  }

  /**
   * Repeatedly gives the start of the largest released run to the worker with the most free
   * capacity.
   */
  private Optional<List<Placement>> placeRuns(List<Placement> kept, List<Placement> released) {
    WorkerLoads loads = new WorkerLoads(sizes, kept, workers.size());
    double levelMillis = computeLevelMillis(loads.costs, sizes.getCost(released));
    Queue<Placement> unplaced = queueLargestFirst(released);
    List<Placement> placed = new ArrayList<>();
    while (!unplaced.isEmpty()) {
      int first = unplaced.element().firstPartition();
      int worker = findReceiver(loads, levelMillis, sizes.getMemoryBytes(first, first + 1));
      if (worker < 0) {
        return Optional.empty();
      }
      double levelCost = levelMillis * workers.get(worker).speed();
      double freeCost = levelCost - loads.costs[worker];
      long freeBytes = workers.get(worker).getTotalBytes() - loads.memoryBytes[worker];
      Placement run = takePrefix(unplaced, worker, freeCost, LOAD_TOLERANCE * levelCost, freeBytes);
      placed.add(run);
      loads.costs[worker] += sizes.getCost(run);
      loads.memoryBytes[worker] += sizes.getMemoryBytes(first, run.getEndPartition());
    }
    kept.addAll(Placement.mergeRuns(placed));
    return Optional.of(kept);
  }

  private Queue<Placement> queueLargestFirst(List<Placement> unownedRuns) {
    Queue<Placement> queue =
        new PriorityQueue<>(Comparator.<Placement>comparingLong(sizes::getCost).reversed());
    queue.addAll(Placement.mergeRuns(unownedRuns));
    return queue;
  }

  /**
   * Removes at least one partition from the first of {@code ranges}: all if they exceed {@code
   * freeCost} by at most {@code toleratedCost}, and otherwise about the larger of those costs.
   */
  private Placement takePrefix(
      Queue<Placement> ranges, int worker, double freeCost, double toleratedCost, long freeBytes) {
    Placement range = ranges.remove();
    int first = range.firstPartition();
    int end = range.getEndPartition();
    double quota =
        sizes.getCost(range) <= freeCost + toleratedCost
            ? Double.POSITIVE_INFINITY
            : Math.max(freeCost, toleratedCost);
    int cut = Math.max(first + 1, findCut(first, end, quota, freeBytes));
    if (cut < end) {
      ranges.add(new Placement(cut, end - cut, Placement.NO_WORKER));
    }
    return new Placement(first, cut - first, worker);
  }

  private boolean isMainRun(Placement run) {
    return run.equals(mainRuns.get(run.worker()));
  }

  private double getBalancedCost(int worker) {
    return balancedMillis * workers.get(worker).speed();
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
          && loads.memoryBytes[worker] + requiredBytes <= workers.get(worker).getTotalBytes()) {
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
