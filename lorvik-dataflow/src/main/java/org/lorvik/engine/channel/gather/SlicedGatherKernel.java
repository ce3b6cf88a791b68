package org.lorvik.engine.channel.gather;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;
import static org.lorvik.engine.graph.SlicedRows.LANE_COUNT;
import static org.lorvik.engine.memory.NativeMemory.getDouble;
import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.getUnsignedShort;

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
  private static final long ABSENT_BITS = REDUCER.getAbsentBits();
  private static final double ABSENT = longBitsToDouble(ABSENT_BITS);
  private static final long WEIGHT_STEP_BYTES =
      VARIANT.isWeighted() ? LANE_COUNT * Double.BYTES : 0;
  private static final long STEP_BYTES =
      (long) LANE_COUNT * (VARIANT.isWide() ? Integer.BYTES : Character.BYTES);

  @Override
  public void reduceRows(
      SlicedRows rows, DoubleBinaryOperator function, long values, long results) {

    long rowIndexes = rows.getRowsAddress();
    long entries = rows.getEntriesAddress();
    long weights = rows.getWeightsAddress();
    double[] lanes = new double[LANE_COUNT];
    for (int slice = 0; slice < rows.getSliceCount(); slice++) {
      double lane0 = ABSENT;
      double lane1 = ABSENT;
      double lane2 = ABSENT;
      double lane3 = ABSENT;
      double lane4 = ABSENT;
      double lane5 = ABSENT;
      double lane6 = ABSENT;
      double lane7 = ABSENT;

      // Most slices are short, and a loop that the compiler cannot count has no set-up cost.
      long end = entries + getInt(rows.getSliceLengthsAddress(), slice) * STEP_BYTES;
      for (; entries != end; entries += STEP_BYTES, weights += WEIGHT_STEP_BYTES) {
        lane0 = combineValues(lane0, readMessage(entries, weights, 0, function, values));
        lane1 = combineValues(lane1, readMessage(entries, weights, 1, function, values));
        lane2 = combineValues(lane2, readMessage(entries, weights, 2, function, values));
        lane3 = combineValues(lane3, readMessage(entries, weights, 3, function, values));
        lane4 = combineValues(lane4, readMessage(entries, weights, 4, function, values));
        lane5 = combineValues(lane5, readMessage(entries, weights, 5, function, values));
        lane6 = combineValues(lane6, readMessage(entries, weights, 6, function, values));
        lane7 = combineValues(lane7, readMessage(entries, weights, 7, function, values));
      }
      lanes[0] = lane0;
      lanes[1] = lane1;
      lanes[2] = lane2;
      lanes[3] = lane3;
      lanes[4] = lane4;
      lanes[5] = lane5;
      lanes[6] = lane6;
      lanes[7] = lane7;
      int rowCount = LANE_COUNT;
      if (slice < rows.getLongSliceCount()) {
        rowCount = 1;
        for (int lane = 1; lane < LANE_COUNT; lane++) {
          lanes[0] = combineValues(lanes[0], lanes[lane]);
        }
      }
      for (int lane = 0; lane < rowCount; lane++, rowIndexes += Integer.BYTES) {
        int row = getInt(rowIndexes, 0);
        if (row >= 0) {
          NativeMemory.setDouble(results, row, lanes[lane]);
        }
      }
    }
  }

  private static double readMessage(
      long entries, long weights, int entry, DoubleBinaryOperator function, long values) {
    int index = VARIANT.isWide() ? getInt(entries, entry) : getUnsignedShort(entries, entry);
    double value = getDouble(values, index);
    if (!VARIANT.isWeighted()) {
      return value;
    }
    // Absent values are too frequent and too irregular for a branch, so a mask selects the result.
    long bits = doubleToRawLongBits(value);
    long weightBits = getLong(weights, entry);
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
