package org.lorvik.engine.placement;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Gives a machine with recent steal time less than its measured speed suggests. Its steal time will
 * probably return, and then delays every worker. See journal/first-placement.md.
 */
public final class StealDiscount {
  private static final double EXPONENT = 2;
  // The workers of one host, and equally loaded hosts, differ by less.
  private static final double TOLERATED_FRACTION = 0.02;
  // A worker without partitions would count as a joiner, and cause a move.
  private static final double MIN_FACTOR = 0.25;

  private StealDiscount() {}

  /** Slows the workers whose element of {@code stealFractions} exceeds the median. */
  public static List<WorkerCapacity> discountSpeeds(
      List<WorkerCapacity> workers, double[] stealFractions) {
    double[] sortedFractions = Arrays.stream(stealFractions).sorted().toArray();
    return IntStream.range(0, workers.size())
        .mapToObj(
            worker ->
                workers
                    .get(worker)
                    .scaleSpeed(
                        computeFactor(
                            stealFractions[worker],
                            sortedFractions[(workers.size() - 1) / 2] + TOLERATED_FRACTION)))
        .toList();
  }

  private static double computeFactor(double stealFraction, double normalFraction) {
    return stealFraction <= normalFraction
        ? 1
        : Math.max(MIN_FACTOR, Math.pow((1 - stealFraction) / (1 - normalFraction), EXPONENT));
  }
}
