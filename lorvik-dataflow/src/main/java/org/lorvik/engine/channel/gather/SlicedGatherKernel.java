package org.lorvik.engine.channel.gather;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;
import static java.lang.Integer.toUnsignedLong;
import static org.lorvik.engine.channel.gather.BitDeposit.LOW_HALF;
import static org.lorvik.engine.channel.gather.BitDeposit.PAIR_UNITS;
import static org.lorvik.engine.channel.gather.BitDeposit.QUAD_UNITS;
import static org.lorvik.engine.graph.SlicedRows.LANE_COUNT;
import static org.lorvik.engine.memory.NativeMemory.getDouble;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.getLongAtOffset;

import java.lang.invoke.MethodHandles;
import java.util.function.DoubleBinaryOperator;
import org.lorvik.engine.compute.ClassSpecializer;
import org.lorvik.engine.graph.SlicedRows;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.program.Reducer;

/**
 * The template of every gather kernel; see {@link ClassSpecializer}. Eight rows advance together in
 * local variables, so eight independent reductions are in flight. Doubles carry the bits of every
 * value type, which keeps floating-point sums in their registers. The JIT compiler inlines only
 * about 20 off-heap accesses into one method; see journal/jit-compilation.md.
 */
final class SlicedGatherKernel implements GatherKernel {
  private static final Variant VARIANT =
      ClassSpecializer.getClassData(MethodHandles.lookup(), Variant.class);
  private static final Reducer REDUCER = VARIANT.reducer();
  private static final boolean IS_UNPACKED =
      VARIANT.form() == Form.UNPACKED_NARROW || VARIANT.form() == Form.UNPACKED_WIDE;
  private static final long ABSENT_BITS = REDUCER.getAbsentBits();
  private static final double ABSENT = longBitsToDouble(ABSENT_BITS);
  private static final long WEIGHT_STEP_BYTES =
      VARIANT.isWeighted() ? LANE_COUNT * Double.BYTES : 0;
  // A word holds the indexes of two lanes, or of four unless they are wide.
  // By a step's code, the bits of a word's lanes that a difference can have.
  private static final long[] FIELD_MASKS = new long[1 << Byte.SIZE];

  static {
    long units = VARIANT.form() == Form.WIDE ? PAIR_UNITS : QUAD_UNITS;
    for (int code = 0; code < FIELD_MASKS.length; code++) {
      FIELD_MASKS[code] = (units << (code & SlicedRows.WIDTH_MASK)) - units;
    }
  }

  @Override
  public void reduceRows(
      SlicedRows rows, long steps, DoubleBinaryOperator function, long values, long results) {
    SlicePosition position = new SlicePosition(rows, steps);
    while (position.hasSlice()) {
      int laneCount = position.startBlock();
      reduceBlock(position, laneCount, function, values);
      position.writeResults(REDUCER, results);
    }
  }

  private static void reduceBlock(
      SlicePosition position, int laneCount, DoubleBinaryOperator function, long values) {
    double[] lanes = position.lanes;
    // An access with a constant address and an unsigned offset takes the fewest instructions.
    long widths = position.widthAddress;
    long steps = position.stepAddress;
    long weights = position.weightAddress;
    int stepIndex = 0;
    int stepOffset = 0;
    for (int firstLane = 0; firstLane < laneCount; firstLane += LANE_COUNT) {
      double lane0 = ABSENT;
      double lane1 = ABSENT;
      double lane2 = ABSENT;
      double lane3 = ABSENT;
      double lane4 = ABSENT;
      double lane5 = ABSENT;
      double lane6 = ABSENT;
      double lane7 = ABSENT;
      long word0 = 0;
      long word1 = 0;
      long word2 = 0;
      long word3 = 0;
      int code;
      // Most slices are short, and a loop that the compiler cannot count has no set-up cost.
      do {
        code = Byte.toUnsignedInt(NativeMemory.getByte(widths, toUnsignedLong(stepIndex)));
        if (!IS_UNPACKED) {
          long step = toUnsignedLong(stepOffset);
          int width = code & SlicedRows.WIDTH_MASK;
          long mask = FIELD_MASKS[code];
          int half = width >> 1;
          word0 += spreadFields(getLongAtOffset(steps, step), width, mask);
          word2 += spreadFields(getLongAtOffset(steps, step + half), width, mask);
          if (VARIANT.form() == Form.WIDE) {
            int shift = 2 * width & 4;
            long quarter = step + (half >> 1);
            word1 += spreadFields(getLongAtOffset(steps, quarter) >>> shift, width, mask);
            word3 += spreadFields(getLongAtOffset(steps, quarter + half) >>> shift, width, mask);
          }
          stepOffset += width;
        }
        long entry = toUnsignedLong(stepIndex++) * LANE_COUNT;
        lane0 =
            combineValues(
                lane0,
                readMessage(
                    getIndex(steps, entry, word0, word0, 0), weights, entry, function, values));
        lane1 =
            combineValues(
                lane1,
                readMessage(
                    getIndex(steps, entry, word0, word0, 1), weights, entry + 1, function, values));
        lane2 =
            combineValues(
                lane2,
                readMessage(
                    getIndex(steps, entry, word0, word1, 2), weights, entry + 2, function, values));
        lane3 =
            combineValues(
                lane3,
                readMessage(
                    getIndex(steps, entry, word0, word1, 3), weights, entry + 3, function, values));
        lane4 =
            combineValues(
                lane4,
                readMessage(
                    getIndex(steps, entry, word2, word2, 4), weights, entry + 4, function, values));
        lane5 =
            combineValues(
                lane5,
                readMessage(
                    getIndex(steps, entry, word2, word2, 5), weights, entry + 5, function, values));
        lane6 =
            combineValues(
                lane6,
                readMessage(
                    getIndex(steps, entry, word2, word3, 6), weights, entry + 6, function, values));
        lane7 =
            combineValues(
                lane7,
                readMessage(
                    getIndex(steps, entry, word2, word3, 7), weights, entry + 7, function, values));
      } while (code < SlicedRows.LAST_STEP_FLAG);
      lanes[firstLane] = lane0;
      lanes[firstLane + 1] = lane1;
      lanes[firstLane + 2] = lane2;
      lanes[firstLane + 3] = lane3;
      lanes[firstLane + 4] = lane4;
      lanes[firstLane + 5] = lane5;
      lanes[firstLane + 6] = lane6;
      lanes[firstLane + 7] = lane7;
    }
    position.widthAddress += toUnsignedLong(stepIndex);
    position.stepAddress +=
        IS_UNPACKED
            ? toUnsignedLong(stepIndex)
                * UnpackedSteps.getStepBytes(VARIANT.form() == Form.UNPACKED_WIDE)
            : toUnsignedLong(stepOffset);
    position.weightAddress += toUnsignedLong(stepIndex) * WEIGHT_STEP_BYTES;
  }

  /** Moves the lowest fields of {@code width} bits to the lanes of a word. */
  private static long spreadFields(long fields, int width, long mask) {
    if (VARIANT.usesBitDeposit()) {
      return Long.expand(fields, mask);
    }
    if (VARIANT.form() == Form.WIDE) {
      return BitDeposit.spreadPair(fields, width) & mask;
    }
    return BitDeposit.spreadQuad(fields, width);
  }

  /** The compiler needs the fewest instructions for these forms. */
  private static long getIndex(long steps, long entry, long quad, long pair, int lane) {
    if (VARIANT.form() == Form.UNPACKED_NARROW) {
      return NativeMemory.getUnsignedShort(steps, entry + lane);
    }
    if (VARIANT.form() == Form.UNPACKED_WIDE) {
      long offset = entry * UnpackedSteps.WIDE_INDEX_BYTES + lane * UnpackedSteps.WIDE_INDEX_BYTES;
      return getLongAtOffset(steps, offset) & UnpackedSteps.MAX_WIDE_INDEX;
    }
    if (VARIANT.form() == Form.WIDE) {
      return lane % 2 == 0 ? pair & LOW_HALF : pair >>> Integer.SIZE;
    }
    return Long.rotateRight(quad, lane % 4 * Character.SIZE) & Character.MAX_VALUE;
  }

  private static double readMessage(
      long index, long weights, long entry, DoubleBinaryOperator function, long values) {
    double value = getDouble(values, index);
    if (!VARIANT.isWeighted()) {
      return value;
    }
    long bits = doubleToRawLongBits(value);
    long weightBits = getLong(weights, entry);
    if (VARIANT.isAlwaysDense()) {
      return bits == ABSENT_BITS || weightBits == SlicedRows.NO_WEIGHT_BITS
          ? value
          : REDUCER.normalizeEdgeMessage(
              function.applyAsDouble(value, longBitsToDouble(weightBits)));
    }
    // Absent values are too frequent and too irregular for a branch, so a mask selects the result.
    double message = function.applyAsDouble(value, longBitsToDouble(weightBits));
    long mask =
        maskNonZero(bits ^ ABSENT_BITS) & maskNonZero(weightBits ^ SlicedRows.NO_WEIGHT_BITS);
    return longBitsToDouble(
        bits ^ ((bits ^ doubleToRawLongBits(REDUCER.normalizeEdgeMessage(message))) & mask));
  }

  private static long maskNonZero(long bits) {
    return (bits | -bits) >> 63;
  }

  private static double combineValues(double left, double right) {
    if (REDUCER == Reducer.DOUBLE_SUM) {
      return left + right;
    }
    return longBitsToDouble(
        REDUCER.combineBits(doubleToRawLongBits(left), doubleToRawLongBits(right)));
  }
}
