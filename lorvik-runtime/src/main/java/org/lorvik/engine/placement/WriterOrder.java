package org.lorvik.engine.placement;

import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Orders the workers of a first placement so that most load the partitions that they have written,
 * from their own disks. In a fixed order, the bounds of the runs drift away from those of the
 * tasks. See journal/first-placement.md.
 */
final class WriterOrder {
  // Below this share of local partitions, another worker's run realigns the later ones.
  private static final double MIN_LOCAL_FRACTION = 0.35;

  private final PartitionSizes sizes;
  private final double[] shares;
  private final int[] writers;
  // By worker: the end of the last partition that it has written, or 0.
  private final int[] writtenEnds;
  private final double costPerShare;
  private double placedCost;
  private int nextPartition;

  private WriterOrder(PartitionSizes sizes, double[] shares, int[] taskWorkers) {
    int partitionCount = sizes.getPartitionCount();
    this.sizes = sizes;
    this.shares = shares;
    this.writers =
        IntStream.range(0, partitionCount)
            .map(
                partition ->
                    taskWorkers[(int) ((long) partition * taskWorkers.length / partitionCount)])
            .toArray();
    this.writtenEnds = new int[shares.length];
    for (int partition = 0; partition < partitionCount; partition++) {
      if (writers[partition] != Placement.NO_WORKER) {
        writtenEnds[writers[partition]] = partition + 1;
      }
    }
    this.costPerShare = (double) sizes.getCost(0, partitionCount) / Arrays.stream(shares).sum();
  }

  /**
   * Returns a permutation of the workers' indexes.
   *
   * @param taskWorkers the writer of each equal part of the partitions, or {@link
   *     Placement#NO_WORKER}; empty if no task has written any
   */
  static int[] orderWorkers(PartitionSizes sizes, double[] shares, int[] taskWorkers) {
    return taskWorkers.length == 0
        ? IntStream.range(0, shares.length).toArray()
        : new WriterOrder(sizes, shares, taskWorkers).selectWorkers();
  }

  private int[] selectWorkers() {
    Set<Integer> remaining =
        new LinkedHashSet<>(IntStream.range(0, shares.length).boxed().toList());
    double meanShare = Arrays.stream(shares).average().orElse(0);
    int[] order = new int[shares.length];
    for (int index = 0; index < order.length; index++) {
      int worker =
          Arrays.stream(writers, nextPartition, findEndPartition(meanShare))
              .distinct()
              .boxed()
              .filter(remaining::contains)
              .max(Comparator.comparingDouble(this::computeLocalFraction))
              .filter(writer -> computeLocalFraction(writer) >= MIN_LOCAL_FRACTION)
              .or(() -> remaining.stream().max(Comparator.comparingInt(this::getFallbackRank)))
              .orElseThrow();
      order[index] = worker;
      remaining.remove(worker);
      nextPartition = findEndPartition(shares[worker]);
      placedCost += costPerShare * shares[worker];
    }
    return order;
  }

  /** Prefers a worker whose partitions are all placed, and else the one that is needed last. */
  private int getFallbackRank(int worker) {
    return writtenEnds[worker] <= nextPartition ? Integer.MAX_VALUE : writtenEnds[worker];
  }

  /** Returns the share of the next run that {@code worker} would have written as its owner. */
  private double computeLocalFraction(int worker) {
    return Arrays.stream(writers, nextPartition, findEndPartition(shares[worker]))
        .map(writer -> writer == worker ? 1 : 0)
        .average()
        .orElse(0);
  }

  private int findEndPartition(double share) {
    int end = nextPartition;
    while (end < writers.length
        && (double) (sizes.getCost(0, end) + sizes.getCost(0, end + 1)) / 2
            <= placedCost + costPerShare * share) {
      end++;
    }
    return end;
  }
}
