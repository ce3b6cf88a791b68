package org.lorvik.engine.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Cuts runs of partitions into contiguous pieces for workers, within the workers' memory. */
final class RunDistributor {
  private static final int BISECTION_COUNT = 7;

  private final PartitionSizes sizes;
  private final List<WorkerCapacity> workers;
  private final WorkerLoads keptLoads;
  private final int[] partitions;
  private final long totalCost;

  RunDistributor(
      PartitionSizes sizes,
      List<WorkerCapacity> workers,
      WorkerLoads keptLoads,
      List<Placement> unplaced) {
    this.sizes = sizes;
    this.workers = workers;
    this.keptLoads = keptLoads;
    BitSet isUnplaced = new BitSet();
    long cost = 0;
    for (Placement run : unplaced) {
      isUnplaced.set(run.firstPartition(), run.getEndPartition());
      cost += sizes.getCost(run);
    }
    this.totalCost = cost;
    this.partitions = new int[isUnplaced.cardinality()];
    for (int index = 0; index < partitions.length; index++) {
      partitions[index] = isUnplaced.nextSetBit(index == 0 ? 0 : partitions[index - 1] + 1);
    }
  }

  /** Returns the indexes of the finite {@code keys}, which are not negative, by ascending key. */
  static int[] sortIndexes(double[] keys) {
    long[] entries = new long[keys.length];
    int count = 0;
    for (int index = 0; index < keys.length; index++) {
      if (Double.isFinite(keys[index])) {
        entries[count++] = (long) Float.floatToIntBits((float) keys[index]) << Integer.SIZE | index;
      }
    }
    Arrays.sort(entries, 0, count);
    int[] indexes = new int[count];
    for (int position = 0; position < count; position++) {
      indexes[position] = (int) entries[position];
    }
    return indexes;
  }

  /** Returns the ascending partitions to place. The caller must not change the array. */
  int[] getPartitions() {
    return partitions;
  }

  long getTotalCost() {
    return totalCost;
  }

  /** Gives each worker about its share of the cost. Returns nothing if the memory is too small. */
  Optional<List<Placement>> distributeRuns(double[] shares) {
    return distributeRuns(shares, IntStream.range(0, shares.length).toArray());
  }

  /** The same for the workers in {@code order}, which is a permutation of their indexes. */
  Optional<List<Placement>> distributeRuns(double[] shares, int[] order) {
    long[] usedBytes = keptLoads.memoryBytes.clone();
    double remainingCost = totalCost;
    double remainingShare = 0;
    for (double share : shares) {
      remainingShare += share;
    }
    int lastWorker =
        Arrays.stream(order).filter(worker -> shares[worker] != 0).reduce(0, (_, worker) -> worker);
    List<Placement> runs = new ArrayList<>();
    int next = 0;
    // The first pass follows the shares. The second puts what is left wherever memory is free.
    for (boolean followsShares : new boolean[] {true, false}) {
      for (int worker : order) {
        if (!workers.get(worker).acceptsWork() || (followsShares && shares[worker] == 0)) {
          continue;
        }
        double quota =
            followsShares && worker != lastWorker
                ? remainingCost * shares[worker] / remainingShare
                : Double.POSITIVE_INFINITY;
        remainingShare -= shares[worker];
        for (; next < partitions.length; next++) {
          int partition = partitions[next];
          long cost = getCost(next);
          long bytes = sizes.getMemoryBytes(partition, partition + 1);
          if (cost / 2.0 > quota
              || usedBytes[worker] + bytes > workers.get(worker).getTotalBytes()) {
            break;
          }
          quota -= cost;
          remainingCost -= cost;
          usedBytes[worker] += bytes;
          Placement.appendRun(runs, new Placement(partition, 1, worker));
        }
      }
    }
    return next == partitions.length ? Optional.of(runs) : Optional.empty();
  }

  /**
   * Minimizes the largest ratio of a worker's cost to its share, which matters where a share is
   * only a few partitions. Some workers may get nothing.
   */
  Optional<List<Placement>> packRuns(double[] shares) {
    double[] keys = new double[shares.length];
    double totalShare = 0;
    for (int worker = 0; worker < shares.length; worker++) {
      keys[worker] = shares[worker] > 0 ? shares[worker] : Double.NaN;
      totalShare += shares[worker];
    }
    int[] order = sortIndexes(keys);
    Optional<List<Placement>> best = fillQuotas(shares, order, Double.POSITIVE_INFINITY);
    double low = (double) totalCost / totalShare;
    double high = Double.POSITIVE_INFINITY;
    for (int count = 0; best.isPresent() && count < BISECTION_COUNT; ) {
      double scale = Double.isInfinite(high) ? 2 * low : (low + high) / 2;
      Optional<List<Placement>> plan = fillQuotas(shares, order, scale);
      if (plan.isPresent()) {
        best = plan;
        high = scale;
      } else {
        low = scale;
      }
      count += Double.isInfinite(high) ? 0 : 1;
    }
    return best;
  }

  /**
   * Gives each next partition, and what fits after it, to the unused worker with the smallest quota
   * that holds it.
   */
  private Optional<List<Placement>> fillQuotas(double[] shares, int[] order, double scale) {
    double[] quotas = new double[order.length];
    for (int index = 0; index < order.length; index++) {
      quotas[index] = shares[order[index]] * scale;
    }
    BitSet usedIndexes = new BitSet();
    List<Placement> runs = new ArrayList<>();
    for (int next = 0; next < partitions.length; ) {
      int position = Arrays.binarySearch(quotas, Math.nextDown((double) getCost(next)));
      int index = usedIndexes.nextClearBit(position < 0 ? ~position : position);
      if (index >= order.length) {
        return Optional.empty();
      }
      usedIndexes.set(index);
      int worker = order[index];
      double freeCost = quotas[index];
      long freeBytes = workers.get(worker).getTotalBytes() - keptLoads.memoryBytes[worker];
      for (; next < partitions.length; next++) {
        freeCost -= getCost(next);
        freeBytes -= sizes.getMemoryBytes(partitions[next], partitions[next] + 1);
        if (freeCost < 0 || freeBytes < 0) {
          break;
        }
        Placement.appendRun(runs, new Placement(partitions[next], 1, worker));
      }
    }
    return Optional.of(runs);
  }

  private long getCost(int index) {
    return sizes.getCost(partitions[index], partitions[index] + 1);
  }
}
