package org.lorvik.algorithms;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Counters of at most 64 registers, one byte each. The estimator is that of Ertl (2017), which
 * needs no switch between small and large counts.
 */
final class HyperLogLog {
  // The low 16 bits of a hash select the register.
  private static final int MAX_RANK = 48;
  private static final int ZERO_COUNT_SHIFT = 56;
  private static final long SIGN_BITS = 0x8080_8080_8080_8080L;
  private static final VarHandle WORD_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  // By register value: 2^-value in fixed point, or a count of 1 in the top byte for the value 0.
  private static final long[] TERMS = new long[1 << Byte.SIZE];

  static {
    TERMS[0] = 1L << ZERO_COUNT_SHIFT;
    for (int rank = 1; rank <= MAX_RANK; rank++) {
      TERMS[rank] = 1L << (MAX_RANK - rank);
    }
  }

  // Both by the number of registers that are 0.
  private final double[] zeroTerms;
  private final double[] numerators;

  HyperLogLog(int registerCount) {
    zeroTerms = new double[registerCount];
    numerators = new double[registerCount];
    for (int zeroCount = 0; zeroCount < registerCount; zeroCount++) {
      double zeroShare = (double) zeroCount / registerCount;
      zeroTerms[zeroCount] = registerCount * computeSigma(zeroShare);
      // The relative bias falls from 1.08 / m for large counts to 0.5 / m for small ones.
      double bias = (1.08 - 0.58 * zeroShare) / registerCount;
      numerators[zeroCount] = registerCount * registerCount / (2 * StrictMath.log(2)) / (1 + bias);
    }
  }

  static byte getRank(long hash) {
    return (byte) Math.min(MAX_RANK, Long.numberOfLeadingZeros(hash) + 1);
  }

  /**
   * Raises {@code target} to {@code source}, 8 registers at a time, and returns whether it changed.
   */
  static boolean mergeRegisters(byte[] target, byte[] source) {
    long changedBits = 0;
    for (int offset = 0; offset < target.length; offset += Long.BYTES) {
      long word = (long) WORD_VIEW.get(target, offset);
      long differences = ((long) WORD_VIEW.get(source, offset) | SIGN_BITS) - word;
      long isNotSmaller = differences & SIGN_BITS;
      long increases = differences & (isNotSmaller - (isNotSmaller >>> 7));
      WORD_VIEW.set(target, offset, word + increases);
      changedBits |= increases;
    }
    return changedBits != 0;
  }

  /** Requires a register above 0. */
  double estimateCount(byte[] registers) {
    long sum = 0;
    for (byte register : registers) {
      sum += TERMS[register & 0xff];
    }
    int zeroCount = (int) (sum >>> ZERO_COUNT_SHIFT);
    double powerSum = (double) (sum & ((1L << ZERO_COUNT_SHIFT) - 1)) / (double) (1L << MAX_RANK);
    return numerators[zeroCount] / (zeroTerms[zeroCount] + powerSum);
  }

  /** Returns x plus the sum of x^(2^k) 2^(k-1) over k from 1, for an x below 1. */
  private static double computeSigma(double share) {
    double sum = share;
    for (double power = share * share, factor = 1; power > 0; power *= power, factor *= 2) {
      sum += power * factor;
    }
    return sum;
  }
}
