package org.lorvik.engine.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Cuts runs of partitions into contiguous pieces for workers, within the workers' memory. */
final class RunDistributor {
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
    this.partitions =
        unplaced.stream()
            .sorted(Comparator.comparingInt(Placement::firstPartition))
            .flatMapToInt(run -> IntStream.range(run.firstPartition(), run.getEndPartition()))
            .toArray();
    this.totalCost = sizes.getCost(unplaced);
  }

  int getPartitionCount() {
    return partitions.length;
  }

  long getTotalCost() {
    return totalCost;
  }

  /** Gives each worker about its share of the cost. Returns nothing if the memory is too small. */
  Optional<List<Placement>> distributeRuns(double[] shares) {
    long[] usedBytes = keptLoads.memoryBytes.clone();
    double remainingCost = totalCost;
    double remainingShare = Arrays.stream(shares).sum();
    int lastSharer = shares.length - 1;
    while (lastSharer > 0 && shares[lastSharer] == 0) {
      lastSharer--;
    }
    List<Placement> runs = new ArrayList<>();
    int next = 0;
    // The first pass follows the shares. The second puts what is left wherever memory is free.
    for (boolean followsShares : new boolean[] {true, false}) {
      for (int worker = 0; worker < shares.length; worker++) {
        if (!workers.get(worker).acceptsWork() || (followsShares && shares[worker] == 0)) {
          continue;
        }
        double quota =
            followsShares && worker != lastSharer
                ? remainingCost * shares[worker] / remainingShare
                : Double.POSITIVE_INFINITY;
        remainingShare -= shares[worker];
        for (; next < partitions.length; next++) {
          int partition = partitions[next];
          long cost = sizes.getCost(partition, partition + 1);
          long bytes = sizes.getMemoryBytes(partition, partition + 1);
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
}
