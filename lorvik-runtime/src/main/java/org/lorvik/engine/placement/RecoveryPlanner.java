package org.lorvik.engine.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Places partitions that have no owner. Each method returns nothing if they do not fit.
 *
 * <p>A new leader first runs this code during a stall, so the search uses no streams or lambdas,
 * whose linking takes longer than the search.
 */
public final class RecoveryPlanner {
  // The model's inputs are estimates, and a redo on too few workers costs far more than one on
  // too many.
  private static final int MIN_ADOPTER_COUNT = 8;
  private static final double ADOPTER_COUNT_GROWTH = 1.2;
  private static final int MAX_WORSE_COUNT = 3;
  private static final double[] LEVELING_WEIGHTS = {0, 0.5, 0.8, 1};
  // A plan that ignores the copies is charged this time and this multiple of its predicted stall,
  // for its reads from storage and peers (journal/standby-copies.md).
  private static final double REMOTE_RELOAD_MILLIS = 1000;
  private static final double REMOTE_STALL_FACTOR = 2;
  // Relative to the mean size. Placing every partition by size would give each its own shard.
  private static final int LARGE_PARTITION_FACTOR = 2;

  private final PartitionSizes sizes;
  private final List<WorkerCapacity> workers;
  private final List<Placement> kept;
  // The workers with at most the median speed, since storage bounds the reload of a faster one.
  private final List<WorkerCapacity> readers;
  private final WorkerLoads keptLoads;
  private final RunDistributor distributor;
  // The workers that accept work, the least busy first.
  private final int[] candidates;

  /** Creates a planner for {@code unplaced}, whose worker indexes are ignored. */
  public RecoveryPlanner(
      PartitionSizes sizes,
      List<WorkerCapacity> workers,
      List<Placement> kept,
      List<Placement> unplaced) {
    this.sizes = sizes;
    this.workers = workers;
    this.readers = limitToMedianSpeed(workers);
    this.kept = kept;
    this.keptLoads = new WorkerLoads(sizes, kept, workers.size());
    this.distributor = new RunDistributor(sizes, workers, keptLoads, unplaced);
    double[] keptMillis = new double[workers.size()];
    for (int worker = 0; worker < keptMillis.length; worker++) {
      keptMillis[worker] = workers.get(worker).acceptsWork() ? getKeptMillis(worker) : Double.NaN;
    }
    this.candidates = RunDistributor.sortIndexes(keptMillis);
  }

  /** Spreads the partitions over every worker in proportion to its speed. */
  public Optional<List<Placement>> scatterEvenly() {
    return distributor.distributeRuns(computeShares(workers, candidates.length, 0));
  }

  /** Spreads all partitions of a job likewise, near the workers whose tasks wrote them. */
  public Optional<List<Placement>> scatterNearWriters(int[] taskWorkers) {
    double[] shares = computeShares(workers, candidates.length, 0);
    return distributor.distributeRuns(shares, WriterOrder.orderWorkers(sizes, shares, taskWorkers));
  }

  /** Gives the partitions to the least busy worker, as far as its memory allows. */
  public Optional<List<Placement>> placeOnOneWorker() {
    return distributor.distributeRuns(computeShares(workers, Math.min(1, candidates.length), 0));
  }

  /** Tries several numbers of adopters and ways to share, and returns the cheapest in the model. */
  public Optional<List<Placement>> minimizeLostTime(RecoveryModel model) {
    int maxCount = Math.min(candidates.length, distributor.getPartitions().length);
    Optional<List<Placement>> best = scatterEvenly();
    double bestMillis = best.isPresent() ? predictTotalMillis(model, best.get()) : 0;
    // Idle workers are the first candidates, but may be too slow to adopt, so count excludes them.
    int idleCount = countIdleCandidates();
    int worseCount = 0;
    // The total is roughly convex in the number of adopters, so the search ends soon after its
    // minimum.
    for (int count = maxCount;
        count >= Math.max(1, Math.min(maxCount, MIN_ADOPTER_COUNT))
            && worseCount++ < MAX_WORSE_COUNT;
        count = (int) (count / ADOPTER_COUNT_GROWTH)) {
      for (double[] shares : listShareOptions(Math.min(candidates.length, idleCount + count))) {
        Optional<List<Placement>> plan = distributor.packRuns(shares);
        double millis = plan.isPresent() ? predictTotalMillis(model, plan.get()) : Double.NaN;
        if (plan.isPresent() && (best.isEmpty() || millis <= bestMillis)) {
          best = plan;
          bestMillis = millis;
          worseCount = 0;
        }
      }
    }
    return best;
  }

  /**
   * Gives each partition to the worker of its run in {@code preferred}, if that worker can take it,
   * and places the others as {@link #minimizeLostTime} does.
   */
  Optional<List<Placement>> followPreferences(RecoveryModel model, List<Placement> preferred) {
    int[] preferredWorkers = new int[sizes.getPartitionCount()];
    Arrays.fill(preferredWorkers, Placement.NO_WORKER);
    for (Placement run : preferred) {
      if (workers.get(run.worker()).acceptsWork()) {
        Arrays.fill(preferredWorkers, run.firstPartition(), run.getEndPartition(), run.worker());
      }
    }
    long[] usedBytes = keptLoads.memoryBytes.clone();
    List<Placement> placed = new ArrayList<>();
    List<Placement> others = new ArrayList<>();
    for (int partition : distributor.getPartitions()) {
      int worker = preferredWorkers[partition];
      long bytes = sizes.getMemoryBytes(partition, partition + 1);
      if (worker != Placement.NO_WORKER
          && usedBytes[worker] + bytes <= workers.get(worker).getTotalBytes()) {
        usedBytes[worker] += bytes;
        Placement.appendRun(placed, new Placement(partition, 1, worker));
      } else {
        Placement.appendRun(others, new Placement(partition, 1, Placement.NO_WORKER));
      }
    }
    if (!others.isEmpty()) {
      Optional<List<Placement>> rest =
          createRemainderPlanner(placed, others).minimizeLostTime(model);
      if (rest.isEmpty()) {
        return rest;
      }
      placed.addAll(rest.get());
    }
    return Optional.of(placed);
  }

  /**
   * Follows {@code adopterRuns}, whose workers hold copies of their partitions, unless they do not
   * fit or a plan of {@link #minimizeLostTime} has a far shorter stall.
   */
  public Optional<List<Placement>> preferAdopters(
      RecoveryModel model, List<Placement> adopterRuns) {
    Optional<List<Placement>> local = followPreferences(model, adopterRuns);
    double localMillis =
        local.isPresent() ? predictStallMillis(model, local.get()) : Double.POSITIVE_INFINITY;
    if (localMillis <= REMOTE_RELOAD_MILLIS) {
      return local;
    }
    Optional<List<Placement>> remote = minimizeLostTime(model);
    return remote.isPresent()
            && REMOTE_STALL_FACTOR * predictStallMillis(model, remote.get()) + REMOTE_RELOAD_MILLIS
                < localMillis
        ? remote
        : local;
  }

  /**
   * A fallback for the other methods, which place partitions in order, and so may fill the only
   * worker that can hold a large one. Gives each large partition, the largest first, to the worker
   * with the least free memory that holds it, and scatters the others.
   */
  public Optional<List<Placement>> placeLargestFirst() {
    return placeLargestFirst(LARGE_PARTITION_FACTOR).or(() -> placeLargestFirst(1));
  }

  private Optional<List<Placement>> placeLargestFirst(int largePartitionFactor) {
    List<Placement> singles =
        Arrays.stream(distributor.getPartitions())
            .mapToObj(partition -> new Placement(partition, 1, Placement.NO_WORKER))
            .sorted(Comparator.comparingLong(run -> -sizes.getMemoryBytes(List.of(run))))
            .toList();
    long meanBytes = sizes.getMemoryBytes(0, sizes.getPartitionCount()) / sizes.getPartitionCount();
    long[] freeBytes = new long[workers.size()];
    Arrays.setAll(
        freeBytes, worker -> workers.get(worker).getTotalBytes() - keptLoads.memoryBytes[worker]);
    List<Placement> placed = new ArrayList<>();
    for (Placement single : singles) {
      long bytes = sizes.getMemoryBytes(List.of(single));
      if (bytes <= largePartitionFactor * meanBytes) {
        break;
      }
      Optional<Integer> owner =
          Arrays.stream(candidates)
              .filter(worker -> freeBytes[worker] >= bytes)
              .boxed()
              .min(Comparator.comparingLong(worker -> freeBytes[worker]));
      if (owner.isEmpty()) {
        return Optional.empty();
      }
      freeBytes[owner.get()] -= bytes;
      placed.add(new Placement(single.firstPartition(), 1, owner.get()));
    }
    return createRemainderPlanner(placed, singles.subList(placed.size(), singles.size()))
        .scatterEvenly()
        .map(rest -> Stream.concat(Placement.mergeRuns(placed).stream(), rest.stream()).toList());
  }

  public double predictStallMillis(RecoveryModel model, List<Placement> plan) {
    return model.predictStallMillis(
        keptLoads, new WorkerLoads(sizes, plan, workers.size()), workers, readers);
  }

  double predictTotalMillis(RecoveryModel model, List<Placement> plan) {
    return model.predictTotalMillis(
        keptLoads, new WorkerLoads(sizes, plan, workers.size()), workers, readers);
  }

  private RecoveryPlanner createRemainderPlanner(List<Placement> placed, List<Placement> unplaced) {
    List<Placement> owned = new ArrayList<>(kept);
    owned.addAll(placed);
    return new RecoveryPlanner(sizes, workers, owned, unplaced);
  }

  private static List<WorkerCapacity> limitToMedianSpeed(List<WorkerCapacity> workers) {
    double[] speeds = new double[workers.size()];
    for (int worker = 0; worker < speeds.length; worker++) {
      speeds[worker] = workers.get(worker).speed();
    }
    Arrays.sort(speeds);
    List<WorkerCapacity> limited = new ArrayList<>();
    for (WorkerCapacity worker : workers) {
      limited.add(worker.scaleSpeed(Math.min(1, speeds[speeds.length / 2] / worker.speed())));
    }
    return limited;
  }

  private int countIdleCandidates() {
    int count = 0;
    for (int worker : candidates) {
      count += keptLoads.runCounts[worker] == 0 ? 1 : 0;
    }
    return count;
  }

  private List<double[]> listShareOptions(int count) {
    List<double[]> options = new ArrayList<>();
    options.add(computeShares(readers, count, 0));
    for (double levelingWeight : LEVELING_WEIGHTS) {
      options.add(computeShares(workers, count, levelingWeight));
    }
    return options;
  }

  /**
   * Returns shares for the {@code count} least busy workers. A {@code levelingWeight} of 0 gives
   * the shortest redo, and 1 the most even supersteps afterwards.
   */
  private double[] computeShares(
      List<WorkerCapacity> capacities, int count, double levelingWeight) {
    double totalCost = Math.max(1, distributor.getTotalCost());
    double totalSpeed = 0;
    double leveledCost = totalCost;
    double levelMillis = Double.POSITIVE_INFINITY;
    for (int index = 0; index < count; index++) {
      int worker = candidates[index];
      totalSpeed += capacities.get(worker).speed();
      leveledCost += keptLoads.costs[worker];
      levelMillis = Math.min(levelMillis, leveledCost / totalSpeed);
    }
    double[] shares = new double[workers.size()];
    for (int index = 0; index < count; index++) {
      int worker = candidates[index];
      double evenMillis = totalCost / totalSpeed;
      double levelingMillis = Math.max(0, levelMillis - getKeptMillis(worker));
      shares[worker] =
          capacities.get(worker).speed()
              * (evenMillis + levelingWeight * (levelingMillis - evenMillis));
    }
    return shares;
  }

  private double getKeptMillis(int worker) {
    return keptLoads.costs[worker] / workers.get(worker).speed();
  }
}
