package org.lorvik.engine.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Moves partitions from busy or draining workers to others, where that repays the reload. */
public final class MovePlanner {
  // Smaller gains are within the error of the costs and speeds.
  private static final double MIN_GAIN_FACTOR = 1.04;

  private final PartitionSizes sizes;
  private final List<WorkerCapacity> workers;
  private final List<Placement> current;
  private final WorkerLoads currentLoads;

  public MovePlanner(PartitionSizes sizes, List<WorkerCapacity> workers, List<Placement> current) {
    this.sizes = sizes;
    this.workers = workers;
    this.current = current;
    this.currentLoads = computeLoads(current);
  }

  /**
   * Returns a complete new placement, if one empties a worker that accepts no work, employs an idle
   * one, or shortens the superstep by {@code minGainMillis}.
   */
  public Optional<List<Placement>> planMoves(double minGainMillis) {
    // Splitting a run reloads the part that stays too, so whole runs are preferred.
    List<Placement> best = current;
    for (boolean splitsRuns : new boolean[] {false, true}) {
      Optional<List<Placement>> plan = balanceRuns(splitsRuns);
      if (plan.isPresent()
          && isBetter(computeLoads(plan.get()), computeLoads(best), splitsRuns, minGainMillis)) {
        best = plan.get();
      }
    }
    return best.equals(current) ? Optional.empty() : Optional.of(best);
  }

  private boolean isBetter(
      WorkerLoads after, WorkerLoads before, boolean splitsRuns, double minGainMillis) {
    int drainedCount = countWorkers(before, false, true) - countWorkers(after, false, true);
    if (drainedCount != 0) {
      return drainedCount > 0;
    }
    double oldMillis = before.getSlowestMillis(workers);
    double newMillis = after.getSlowestMillis(workers);
    boolean isFaster = newMillis * MIN_GAIN_FACTOR < oldMillis;
    if (countWorkers(after, true, false) < countWorkers(before, true, false)) {
      return isFaster || (!splitsRuns && newMillis < oldMillis * MIN_GAIN_FACTOR);
    }
    return isFaster && oldMillis - newMillis > minGainMillis;
  }

  private int countWorkers(WorkerLoads loads, boolean acceptsWork, boolean hasRuns) {
    return (int)
        IntStream.range(0, workers.size())
            .filter(worker -> workers.get(worker).acceptsWork() == acceptsWork)
            .filter(worker -> (loads.runCounts[worker] > 0) == hasRuns)
            .count();
  }

  private Optional<List<Placement>> balanceRuns(boolean splitsRuns) {
    double totalSpeed =
        workers.stream()
            .filter(WorkerCapacity::acceptsWork)
            .mapToDouble(WorkerCapacity::speed)
            .sum();
    double balancedMillis = sizes.getCost(current) / totalSpeed;
    double[] excesses = new double[workers.size()];
    Arrays.setAll(
        excesses,
        worker ->
            workers.get(worker).acceptsWork()
                ? currentLoads.costs[worker] - balancedMillis * workers.get(worker).speed()
                : Double.POSITIVE_INFINITY);
    List<Placement> kept = new ArrayList<>();
    List<Placement> released = new ArrayList<>();
    double[] shares = Arrays.stream(excesses).map(excess -> Math.max(0, -excess)).toArray();
    // Small runs go first: they are the adopted ones.
    for (Placement run :
        current.stream().sorted(Comparator.comparingLong(sizes::getCost)).toList()) {
      int end = run.getEndPartition();
      int split = findSplit(run, excesses[run.worker()], splitsRuns);
      if (split > run.firstPartition()) {
        kept.add(new Placement(run.firstPartition(), split - run.firstPartition(), run.worker()));
      }
      if (split < end) {
        released.add(new Placement(split, end - split, run.worker()));
      }
      excesses[run.worker()] -= sizes.getCost(split, end);
    }
    return new RunDistributor(sizes, workers, computeLoads(kept), released)
        .distributeRuns(shares)
        .map(moved -> Stream.concat(kept.stream(), moved.stream()).toList());
  }

  /** Returns the first partition to release, so that about {@code excessCost} leaves the run. */
  private int findSplit(Placement run, double excessCost, boolean splitsRuns) {
    int end = run.getEndPartition();
    if (!splitsRuns) {
      return sizes.getCost(run) / 2.0 < excessCost ? run.firstPartition() : end;
    }
    int split = end;
    while (split > run.firstPartition()
        && (sizes.getCost(split, end) + sizes.getCost(split - 1, end)) / 2.0 < excessCost) {
      split--;
    }
    return split;
  }

  private WorkerLoads computeLoads(List<Placement> runs) {
    return new WorkerLoads(sizes, runs, workers.size());
  }
}
