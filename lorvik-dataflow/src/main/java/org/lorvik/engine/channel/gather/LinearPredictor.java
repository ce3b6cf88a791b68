package org.lorvik.engine.channel.gather;

import static org.lorvik.engine.memory.NativeMemory.getFloat;
import static org.lorvik.engine.memory.NativeMemory.setFloat;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Predicts a slot's difference from its three previous ones. Java's arithmetic is strict, so a
 * sender and its receivers compute the same prediction, and a poor one only costs bytes. See
 * journal/predicted-differences.md.
 */
record LinearPredictor(float newestFactor, float middleFactor, float oldestFactor) {
  static final int ORDER = 3;
  static final int ENCODED_BYTES = ORDER * Float.BYTES;

  // With this bound, no prediction is infinite or NaN.
  private static final double MAX_FACTOR = 1 << 10;
  // After the addition of this constant, the low bits of a double hold the nearest integer.
  private static final double ROUNDING_OFFSET = 0x1.8p52;
  private static final int ITERATION_COUNT = 4;
  // Errors beyond this quantile lose their weight. The largest of 16 sets a block's bit width.
  private static final double ERROR_QUANTILE = 0.9;
  // Consecutive differences are nearly proportional, which would make the equations singular.
  private static final double REGULARIZATION = 1e-13;
  private static final double MIN_SAVED_BITS_PER_VALUE = 0.5;

  static LinearPredictor decodeFactors(long source) {
    return new LinearPredictor(getFloat(source, 0), getFloat(source, 1), getFloat(source, 2));
  }

  /**
   * Fits the factors by iteratively reweighted least squares. Returns null if they save too little.
   *
   * @param samples per slot, its {@link #ORDER} previous differences from the newest on, and then
   *     the difference to predict
   */
  static @Nullable LinearPredictor fitSamples(double[][] samples) {
    LinearPredictor predictor = new LinearPredictor(0, 0, 0);
    double[] errors = predictor.computeErrors(samples);
    double unpredictedBits = estimateBits(errors);
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      double[] factors = solveEquations(buildEquations(samples, errors));
      for (double factor : factors) {
        if (Double.isNaN(factor) || Math.abs(factor) > MAX_FACTOR) {
          return null;
        }
      }
      predictor = new LinearPredictor((float) factors[0], (float) factors[1], (float) factors[2]);
      errors = predictor.computeErrors(samples);
    }
    return unpredictedBits - estimateBits(errors) < MIN_SAVED_BITS_PER_VALUE ? null : predictor;
  }

  void encodeFactors(long target) {
    setFloat(target, 0, newestFactor);
    setFloat(target, 1, middleFactor);
    setFloat(target, 2, oldestFactor);
  }

  long predictDifference(float newest, float middle, float oldest) {
    double sum = newestFactor * newest + middleFactor * middle + oldestFactor * oldest;
    return Double.doubleToRawLongBits(sum + ROUNDING_OFFSET)
        - Double.doubleToRawLongBits(ROUNDING_OFFSET);
  }

  private double[] computeErrors(double[][] samples) {
    double[] errors = new double[samples.length];
    for (int index = 0; index < errors.length; index++) {
      double[] sample = samples[index];
      long prediction = predictDifference((float) sample[0], (float) sample[1], (float) sample[2]);
      errors[index] = Math.abs(sample[ORDER] - (double) prediction);
    }
    return errors;
  }

  private static double estimateBits(double[] errors) {
    return StrictMath.log(getErrorScale(errors)) / StrictMath.log(2);
  }

  private static double getErrorScale(double[] errors) {
    double[] sorted = errors.clone();
    Arrays.sort(sorted);
    return sorted[(int) (ERROR_QUANTILE * sorted.length)] + 1;
  }

  /** Returns the augmented matrix of the weighted normal equations. */
  private static double[][] buildEquations(double[][] samples, double[] errors) {
    double scale = getErrorScale(errors);
    double[][] matrix = new double[ORDER][ORDER + 1];
    for (int index = 0; index < samples.length; index++) {
      double weight = 1 / (errors[index] * errors[index] + scale * scale);
      for (int row = 0; row < ORDER; row++) {
        for (int column = 0; column <= ORDER; column++) {
          matrix[row][column] += weight * samples[index][row] * samples[index][column];
        }
      }
    }
    for (int row = 0; row < ORDER; row++) {
      matrix[row][row] += REGULARIZATION * (matrix[row][row] + 1);
    }
    return matrix;
  }

  /** Gauss-Jordan elimination. The matrix is positive definite, so it needs no pivoting. */
  private static double[] solveEquations(double[][] matrix) {
    for (int pivot = 0; pivot < ORDER; pivot++) {
      for (int row = 0; row < ORDER; row++) {
        double ratio = row == pivot ? 0 : matrix[row][pivot] / matrix[pivot][pivot];
        for (int column = 0; column <= ORDER; column++) {
          matrix[row][column] -= ratio * matrix[pivot][column];
        }
      }
    }
    double[] solution = new double[ORDER];
    Arrays.setAll(solution, row -> matrix[row][ORDER] / matrix[row][row]);
    return solution;
  }
}
