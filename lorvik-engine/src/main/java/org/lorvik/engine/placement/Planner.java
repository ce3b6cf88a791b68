package org.lorvik.engine.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Places runs of partitions on workers in proportion to their speed and within their memory. */
public final class Planner {
  // A move reloads partitions, so it must shorten the slowest worker's superstep by this factor.
  private static final double MIN_MOVE_GAIN = 1.04;

  private final long[] costSums;
  private final long[] memorySums;

  /** Creates a planner for partitions with the given relative costs and memory sizes. */
  public Planner(List<Long> partitionCosts, List<Long> partitionMemoryBytes) {
    this.costSums = sumPrefixes(partitionCosts);
    this.memorySums = sumPrefixes(partitionMemoryBytes);
  }

  public long getMemoryBytes(List<Placement> runs) {
    return runs.stream().mapToLong(run -> sumRun(memorySums, run)).sum();
  }

  /**
   * Spreads {@code unplaced} over all workers, so that they load and redo it in parallel.
   *
   * @return the new runs, or nothing if they do not fit beside {@code kept}
   */
  public Optional<List<Placement>> scatterRuns(
      List<Placement> unplaced, List<Placement> kept, List<WorkerCapacity> workers) {
    double[] shares = workers.stream().mapToDouble(WorkerCapacity::speed).toArray();
    return distributeRuns(unplaced, kept, workers, shares);
  }

  /** Gives {@code unplaced} to the least loaded worker. Returns nothing if it does not fit. */
  public Optional<List<Placement>> placeOnOneWorker(
      List<Placement> unplaced, List<Placement> kept, List<WorkerCapacity> workers) {
    long[] loads = sumByWorker(costSums, kept, workers.size());
    double[] shares = new double[workers.size()];
    IntStream.range(0, shares.length)
        .boxed()
        .filter(worker -> workers.get(worker).speed() > 0)
        .min(Comparator.comparingDouble(worker -> loads[worker] / workers.get(worker).speed()))
        .ifPresent(worker -> shares[worker] = 1);
    return distributeRuns(unplaced, kept, workers, shares);
  }

  /** Returns a complete placement that is clearly better balanced than {@code current}, if any. */
  public Optional<List<Placement>> planMoves(
      List<Placement> current, List<WorkerCapacity> workers) {
    double totalSpeed = workers.stream().mapToDouble(WorkerCapacity::speed).sum();
    if (totalSpeed == 0) {
      return Optional.empty();
    }
    long[] loads = sumByWorker(costSums, current, workers.size());
    double[] deficits = new double[loads.length];
    Arrays.setAll(
        deficits,
        worker ->
            costSums[costSums.length - 1] * workers.get(worker).speed() / totalSpeed
                - loads[worker]);
    List<Placement> kept = new ArrayList<>();
    List<Placement> released = new ArrayList<>();
    double[] excesses = Arrays.stream(deficits).map(deficit -> -deficit).toArray();
    // Small runs go first: they are the adopted ones, and moving them whole splits no other.
    for (Placement run :
        current.stream().sorted(Comparator.comparingLong(run -> sumRun(costSums, run))).toList()) {
      boolean isDraining = workers.get(run.worker()).speed() == 0;
      excesses[run.worker()] -=
          splitRun(
              run, isDraining ? Double.POSITIVE_INFINITY : excesses[run.worker()], kept, released);
    }
    released.sort(Comparator.comparingInt(Placement::firstPartition));
    double[] shares = Arrays.stream(deficits).map(deficit -> Math.max(0, deficit)).toArray();
    return distributeRuns(released, kept, workers, shares)
        .map(moved -> Stream.concat(kept.stream(), moved.stream()).toList())
        .filter(
            plan ->
                getSlowestTime(plan, workers) * MIN_MOVE_GAIN < getSlowestTime(current, workers));
  }

  /** Releases about {@code cost} from the end of {@code run}, and returns the released cost. */
  private long splitRun(
      Placement run, double cost, List<Placement> kept, List<Placement> released) {
    int end = run.getEndPartition();
    int split = end;
    while (split > run.firstPartition()
        && costSums[end] - (costSums[split] + costSums[split - 1]) / 2.0 < cost) {
      split--;
    }
    if (split > run.firstPartition()) {
      kept.add(new Placement(run.firstPartition(), split - run.firstPartition(), run.worker()));
    }
    if (split < end) {
      released.add(new Placement(split, end - split, run.worker()));
    }
    return costSums[end] - costSums[split];
  }

  private Optional<List<Placement>> distributeRuns(
      List<Placement> unplaced,
      List<Placement> kept,
      List<WorkerCapacity> workers,
      double[] shares) {
    int[] partitions =
        unplaced.stream()
            .flatMapToInt(run -> IntStream.range(run.firstPartition(), run.getEndPartition()))
            .toArray();
    long[] usedBytes = sumByWorker(memorySums, kept, workers.size());
    double remainingCost = unplaced.stream().mapToLong(run -> sumRun(costSums, run)).sum();
    double remainingShare = Arrays.stream(shares).sum();
    List<Placement> runs = new ArrayList<>();
    int next = 0;
    // The first pass follows the shares. The second puts what is left wherever memory is free.
    for (boolean followsShares : new boolean[] {true, false}) {
      for (int worker = 0; worker < workers.size(); worker++) {
        if (workers.get(worker).speed() == 0 || (followsShares && shares[worker] == 0)) {
          continue;
        }
        double quota =
            followsShares ? remainingCost * shares[worker] / remainingShare : Double.MAX_VALUE;
        remainingShare -= shares[worker];
        for (; next < partitions.length; next++) {
          int partition = partitions[next];
          long cost = costSums[partition + 1] - costSums[partition];
          long bytes = memorySums[partition + 1] - memorySums[partition];
          if (cost / 2.0 > quota || usedBytes[worker] + bytes > workers.get(worker).memoryBytes()) {
            break;
          }
          quota -= cost;
          remainingCost -= cost;
          usedBytes[worker] += bytes;
          appendPartition(runs, partition, worker);
        }
      }
    }
    return next == partitions.length ? Optional.of(runs) : Optional.empty();
  }

  private static void appendPartition(List<Placement> runs, int partition, int worker) {
    Placement last = runs.isEmpty() ? null : runs.getLast();
    if (last != null && last.worker() == worker && last.getEndPartition() == partition) {
      runs.set(
          runs.size() - 1, new Placement(last.firstPartition(), last.partitionCount() + 1, worker));
    } else {
      runs.add(new Placement(partition, 1, worker));
    }
  }

  private double getSlowestTime(List<Placement> runs, List<WorkerCapacity> workers) {
    long[] loads = sumByWorker(costSums, runs, workers.size());
    return runs.stream()
        .mapToDouble(run -> (loads[run.worker()] + 1) / workers.get(run.worker()).speed())
        .max()
        .orElse(0);
  }

  private static long[] sumByWorker(long[] sums, List<Placement> runs, int workerCount) {
    long[] totals = new long[workerCount];
    runs.forEach(run -> totals[run.worker()] += sumRun(sums, run));
    return totals;
  }

  private static long sumRun(long[] sums, Placement run) {
    return sums[run.getEndPartition()] - sums[run.firstPartition()];
  }

  private static long[] sumPrefixes(List<Long> values) {
    long[] sums = new long[values.size() + 1];
    for (int index = 0; index < values.size(); index++) {
      sums[index + 1] = sums[index] + values.get(index);
    }
    return sums;
  }
}
