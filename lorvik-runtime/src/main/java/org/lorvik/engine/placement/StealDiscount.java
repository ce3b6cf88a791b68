package org.lorvik.engine.placement;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Gives a machine with recent steal time less than its measured speed suggests. Its steal time will
 * probably return, and then delays every worker. See journal/first-placement.md.
 */
public final class StealDiscount {
  private static final double MAX_EXPONENT = 2;
  // Fewer workers would miss the unused capacity, so their exponent is proportionally smaller.
  private static final double LARGE_WORKER_COUNT = 32;
  // The workers of one host, and equally loaded hosts, differ by less.
  private static final double TOLERATED_FRACTION = 0.02;
  // A worker without partitions would count as a joiner, and cause a move.
  private static final double MIN_FACTOR = 0.25;

  private StealDiscount() {}

  /** Slows the workers whose element of {@code stealFractions} exceeds the median. */
  public static List<WorkerCapacity> discountSpeeds(
      List<WorkerCapacity> workers, double[] stealFractions) {
    double exponent = MAX_EXPONENT * Math.min(1, workers.size() / LARGE_WORKER_COUNT);
    double normalFraction =
        TOLERATED_FRACTION
            + Arrays.stream(stealFractions)
                .sorted()
                .skip(Math.max(0, workers.size() - 1) / 2)
                .findFirst()
                .orElse(0);
    return IntStream.range(0, workers.size())
        .mapToObj(
            worker ->
                workers
                    .get(worker)
                    .scaleSpeed(computeFactor(stealFractions[worker], normalFraction, exponent)))
        .toList();
  }

  private static double computeFactor(
      double stealFraction, double normalFraction, double exponent) {
    return stealFraction <= normalFraction
        ? 1
        : Math.max(MIN_FACTOR, Math.pow((1 - stealFraction) / (1 - normalFraction), exponent));
  }
}
