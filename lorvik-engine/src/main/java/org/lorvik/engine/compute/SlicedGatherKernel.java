package org.lorvik.engine.compute;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;
import static org.lorvik.engine.memory.NativeMemory.getDouble;
import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.getUnsignedShort;

import java.lang.invoke.MethodHandles;
import java.util.function.DoubleBinaryOperator;
import org.lorvik.engine.graph.SlicedRows;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.program.Reducer;

/**
 * The template of every gather kernel; see {@link ClassSpecializer}. Eight rows advance together,
 * so eight independent reductions are in flight. Doubles carry the bits of every value type, which
 * keeps floating-point sums in their registers.
 */
final class SlicedGatherKernel implements GatherKernel {
  private static final int LANE_COUNT = 8;
  private static final Variant VARIANT =
      ClassSpecializer.getClassData(MethodHandles.lookup(), Variant.class);
  private static final Reducer REDUCER = VARIANT.reducer();
  private static final long ABSENT_BITS = REDUCER.getAbsentBits();
  private static final long STEP_BYTES =
      (long) LANE_COUNT * (VARIANT.isWide() ? Integer.BYTES : Character.BYTES);

  @Override
  public void reduceRows(
      SlicedRows rows, DoubleBinaryOperator function, long values, long results) {
    NativeMemory.fillLongs(results, rows.getRowCount(), ABSENT_BITS);
    long rowIndexes = rows.getRowsAddress();
    long entries = rows.getEntriesAddress();
    long weights = rows.getWeightsAddress();
    double[] lanes = new double[LANE_COUNT];
    for (int slice = 0; slice < rows.getSliceCount(); slice++) {
      for (int lane = 0; lane < LANE_COUNT; lane++) {
        lanes[lane] = longBitsToDouble(ABSENT_BITS);
      }
      // Most slices are short, and a loop that the compiler cannot count has no set-up cost.
      long end = entries + getInt(rows.getSliceLengthsAddress(), slice) * STEP_BYTES;
      for (; entries != end; entries += STEP_BYTES, weights += LANE_COUNT * Double.BYTES) {
        for (int lane = 0; lane < LANE_COUNT; lane++) {
          lanes[lane] =
              combineValues(lanes[lane], readMessage(entries, weights, lane, function, values));
        }
      }
      if (slice < rows.getLongSliceCount()) {
        double total = lanes[0];
        for (int lane = 1; lane < LANE_COUNT; lane++) {
          total = combineValues(total, lanes[lane]);
        }
        NativeMemory.setDouble(results, getInt(rowIndexes, 0), total);
        rowIndexes += Integer.BYTES;
      } else {
        for (int lane = 0; lane < LANE_COUNT; lane++) {
          int row = getInt(rowIndexes, lane);
          if (row >= 0) {
            NativeMemory.setDouble(results, row, lanes[lane]);
          }
        }
        rowIndexes += LANE_COUNT * Integer.BYTES;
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
