package org.lorvik.engine.program;

import org.lorvik.api.Combiner;

/** A combiner for one value type, applied to the values' 64-bit representations. */
public enum Reducer {
  DOUBLE_SUM(0L),
  DOUBLE_MIN(Double.doubleToRawLongBits(Double.POSITIVE_INFINITY)),
  DOUBLE_MAX(Double.doubleToRawLongBits(Double.NEGATIVE_INFINITY)),
  LONG_SUM(0L),
  LONG_MIN(Long.MAX_VALUE),
  LONG_MAX(Long.MIN_VALUE),
  // These reduce each of the 8 signed bytes of a word.
  BYTE_SUM(0L),
  BYTE_MIN(0x7f7f_7f7f_7f7f_7f7fL),
  BYTE_MAX(0x8080_8080_8080_8080L);

  private static final long SIGN_BITS = 0x8080_8080_8080_8080L;

  private final long identityBits;

  Reducer(long identityBits) {
    this.identityBits = identityBits;
  }

  static Reducer forCombiner(Combiner combiner, boolean isDouble) {
    return switch (combiner) {
      case SUM -> isDouble ? DOUBLE_SUM : LONG_SUM;
      case MIN -> isDouble ? DOUBLE_MIN : LONG_MIN;
      case MAX -> isDouble ? DOUBLE_MAX : LONG_MAX;
    };
  }

  static Reducer forBytes(Combiner combiner) {
    return switch (combiner) {
      case SUM -> BYTE_SUM;
      case MIN -> BYTE_MIN;
      case MAX -> BYTE_MAX;
    };
  }

  public boolean isDouble() {
    return this == DOUBLE_SUM || this == DOUBLE_MIN || this == DOUBLE_MAX;
  }

  /** Returns what a program reads when nothing was sent. */
  public long getIdentityBits() {
    return identityBits;
  }

  /**
   * Returns the identity that marks "no message". For a sum it is -0.0, so that 0.0 is a message.
   */
  public long getAbsentBits() {
    return this == DOUBLE_SUM ? Double.doubleToRawLongBits(-0.0) : identityBits;
  }

  /** Keeps an edge function's result of -0.0 from reading as "no message" in a sum. */
  public double normalizeEdgeMessage(double message) {
    return this == DOUBLE_SUM ? message + 0.0 : message;
  }

  /**
   * Maps every NaN to the same bits. Those that an operation yields depend on the processor and on
   * whether its code is compiled, so no digest or record may hold them.
   */
  public long canonicalizeNan(long bits) {
    return isDouble() ? Double.doubleToLongBits(Double.longBitsToDouble(bits)) : bits;
  }

  /**
   * Reduces two values. It compares references because the JIT compiler cannot fold a switch.
   * {@link #combineBytes} has a switch without a default, so a new constant does not compile until
   * it has a case.
   */
  public long combineBits(long left, long right) {
    if (this == LONG_SUM) {
      return left + right;
    } else if (this == LONG_MIN) {
      return Math.min(left, right);
    } else if (this == LONG_MAX) {
      return Math.max(left, right);
    }
    double leftValue = Double.longBitsToDouble(left);
    double rightValue = Double.longBitsToDouble(right);
    if (this == DOUBLE_SUM) {
      return Double.doubleToRawLongBits(leftValue + rightValue);
    } else if (this == DOUBLE_MIN) {
      return Double.doubleToRawLongBits(Math.min(leftValue, rightValue));
    } else if (this == DOUBLE_MAX) {
      return Double.doubleToRawLongBits(Math.max(leftValue, rightValue));
    }
    return combineBytes(left, right);
  }

  private long combineBytes(long left, long right) {
    return switch (this) {
      case BYTE_SUM -> ((left & ~SIGN_BITS) + (right & ~SIGN_BITS)) ^ ((left ^ right) & SIGN_BITS);
      case BYTE_MIN -> left ^ ((left ^ right) & maskNotSmaller(left, right));
      case BYTE_MAX -> right ^ ((left ^ right) & maskNotSmaller(left, right));
      case DOUBLE_SUM, DOUBLE_MIN, DOUBLE_MAX, LONG_SUM, LONG_MIN, LONG_MAX ->
          throw new AssertionError(this);
    };
  }

  /** Returns -1 in each byte in which {@code left >= right}, and 0 in the others. */
  private static long maskNotSmaller(long left, long right) {
    long lowBitsResult = (left | SIGN_BITS) - (right & ~SIGN_BITS);
    long signs = ((~left & right) | (~(left ^ right) & lowBitsResult)) & SIGN_BITS;
    return (signs << 1) - (signs >>> 7);
  }
}
