package org.lorvik.engine.placement;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Finds a placement that uses little disk. It allows each worker the same multiple of its memory,
 * and raises that factor from 1. See journal/memory-placement.md.
 */
public final class OvercommitSearch {
  private static final double FACTOR_GROWTH = 1.2;
  // The share of its limit that a worker may add on disk to relieve a slow one. The planner's cost
  // of the disk is a guess, so this is small (journal/move-evidence.md).
  private static final double RELIEF_HEADROOM_FRACTION = 0.04;
  // With this multiple of the partitions' bytes, the limits leave enough room for a relief.
  private static final double AMPLE_BYTES_FACTOR = 1.25;

  private OvercommitSearch() {}

  /**
   * Returns the result of {@code planner} for the smallest factor that holds {@code totalBytes}, or
   * else with some headroom, without which full workers could not relieve a slow one, or take whole
   * partitions from an overfull one of {@code current}.
   */
  public static <T> Optional<T> findOptionalPlan(
      List<WorkerCapacity> workers,
      PartitionSizes sizes,
      List<Placement> current,
      Function<List<WorkerCapacity>, Optional<T>> planner) {
    long totalBytes = sizes.getMemoryBytes(current);
    List<WorkerCapacity> limited = findPlan(workers, totalBytes, Optional::of).orElseThrow();
    Optional<T> plan = planner.apply(limited);
    double availableBytes = limited.stream().mapToDouble(WorkerCapacity::getTotalBytes).sum();
    long[] loadBytes = new WorkerLoads(sizes, current, workers.size()).memoryBytes;
    boolean hasOverfullWorker =
        IntStream.range(0, workers.size())
            .anyMatch(index -> loadBytes[index] > limited.get(index).getTotalBytes());
    if (plan.isPresent()
        || (!hasOverfullWorker && availableBytes >= AMPLE_BYTES_FACTOR * (double) totalBytes)) {
      return plan;
    }
    // Whole partitions leave less than the size of one unused in each limit.
    double minHeadroomBytes = hasOverfullWorker ? (double) sizes.getMaxMemoryBytes() : 0;
    List<WorkerCapacity> raised = new ArrayList<>();
    for (int index = 0; index < workers.size(); index++) {
      double limitBytes = (double) limited.get(index).getTotalBytes();
      double headroomBytes = Math.max(RELIEF_HEADROOM_FRACTION * limitBytes, minHeadroomBytes);
      raised.add(workers.get(index).limitTotalBytes(limitBytes + headroomBytes));
    }
    return planner.apply(raised);
  }

  /** Returns the first result of {@code planner} for partitions of {@code totalBytes}, if any. */
  public static <T> Optional<T> findPlan(
      List<WorkerCapacity> workers,
      long totalBytes,
      Function<List<WorkerCapacity>, Optional<T>> planner) {
    for (double factor = 1; ; factor *= FACTOR_GROWTH) {
      List<WorkerCapacity> limitedWorkers = new ArrayList<>();
      double availableBytes = 0;
      boolean isLastFactor = true;
      for (WorkerCapacity worker : workers) {
        WorkerCapacity limited = worker.limitTotalBytes(factor * (double) worker.memoryBytes());
        limitedWorkers.add(limited);
        availableBytes += (double) limited.getTotalBytes();
        isLastFactor &=
            limited.diskBytes() == worker.diskBytes()
                || worker.memoryBytes() == 0
                || limited.getTotalBytes() >= totalBytes;
      }
      if (isLastFactor || availableBytes >= totalBytes) {
        Optional<T> plan = planner.apply(limitedWorkers);
        if (isLastFactor || plan.isPresent()) {
          return plan;
        }
      }
    }
  }
}
