package org.lorvik.benchmarks;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Named values in insertion order. */
final class Metrics {
  private static final MathContext PRECISION = new MathContext(4);

  final Map<String, Object> values = new LinkedHashMap<>();

  Metrics putValue(String name, Object value) {
    values.put(name, value);
    return this;
  }

  /** Adds a number with four significant digits and no exponent. NaN, for no sample, is omitted. */
  Metrics putNumber(String name, double value) {
    return Double.isFinite(value) ? putValue(name, roundNumber(value)) : this;
  }

  static BigDecimal roundNumber(double value) {
    return new BigDecimal(
        BigDecimal.valueOf(value).round(PRECISION).stripTrailingZeros().toPlainString());
  }

  Metrics putAll(Metrics other) {
    values.putAll(other.values);
    return this;
  }

  /** Returns the value of a metric that {@link #putNumber} added, or NaN. */
  double getNumber(String name) {
    return values.get(name) instanceof Number number ? number.doubleValue() : Double.NaN;
  }

  /** Returns the values that {@code name} has in {@code samples}. */
  static double[] collectSamples(List<Metrics> samples, String name) {
    return samples.stream()
        .mapToDouble(sample -> sample.getNumber(name))
        .filter(Double::isFinite)
        .toArray();
  }

  static double computeMean(double[] samples) {
    return Arrays.stream(samples).average().orElse(Double.NaN);
  }

  /** Interpolates between the two nearest ranks. Returns NaN if there is no sample. */
  static double computeQuantile(double[] samples, double fraction) {
    if (samples.length == 0) {
      return Double.NaN;
    }
    double[] sorted = Arrays.stream(samples).sorted().toArray();
    double rank = fraction * (sorted.length - 1);
    double lower = sorted[(int) rank];
    return lower + (rank % 1) * (sorted[(int) Math.ceil(rank)] - lower);
  }
}
