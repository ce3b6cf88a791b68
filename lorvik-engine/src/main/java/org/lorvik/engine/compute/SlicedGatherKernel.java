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

  @Override
  public void reduceRows(
      SlicedRows rows, DoubleBinaryOperator edgeFunction, long values, long results) {
    NativeMemory.fillLongs(results, rows.getRowCount(), ABSENT_BITS);
    long rowIndexes = rows.getRowsAddress();
    double[] lanes = new double[LANE_COUNT];
    long position = 0;
    for (int slice = 0; slice < rows.getSliceCount(); slice++) {
      long end = position + (long) getInt(rows.getSliceLengthsAddress(), slice) * LANE_COUNT;
      reduceSlice(rows, position, end, edgeFunction, values, lanes);
      position = end;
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

  private static void reduceSlice(
      SlicedRows rows,
      long start,
      long end,
      DoubleBinaryOperator function,
      long values,
      double[] lanes) {
    long entries = rows.getEntriesAddress();
    long weights = rows.getWeightsAddress();
    double lane0 = longBitsToDouble(ABSENT_BITS);
    double lane1 = lane0;
    double lane2 = lane0;
    double lane3 = lane0;
    double lane4 = lane0;
    double lane5 = lane0;
    double lane6 = lane0;
    double lane7 = lane0;
    for (long entry = start; entry < end; entry += LANE_COUNT) {
      lane0 = combineValues(lane0, readMessage(entries, weights, entry, function, values));
      lane1 = combineValues(lane1, readMessage(entries, weights, entry + 1, function, values));
      lane2 = combineValues(lane2, readMessage(entries, weights, entry + 2, function, values));
      lane3 = combineValues(lane3, readMessage(entries, weights, entry + 3, function, values));
      lane4 = combineValues(lane4, readMessage(entries, weights, entry + 4, function, values));
      lane5 = combineValues(lane5, readMessage(entries, weights, entry + 5, function, values));
      lane6 = combineValues(lane6, readMessage(entries, weights, entry + 6, function, values));
      lane7 = combineValues(lane7, readMessage(entries, weights, entry + 7, function, values));
    }
    lanes[0] = lane0;
    lanes[1] = lane1;
    lanes[2] = lane2;
    lanes[3] = lane3;
    lanes[4] = lane4;
    lanes[5] = lane5;
    lanes[6] = lane6;
    lanes[7] = lane7;
  }

  private static double readMessage(
      long entries, long weights, long entry, DoubleBinaryOperator function, long values) {
    int index = VARIANT.isWide() ? getInt(entries, entry) : getUnsignedShort(entries, entry);
    double value = getDouble(values, index);
    if (!VARIANT.isWeighted() || doubleToRawLongBits(value) == ABSENT_BITS) {
      return value;
    }
    long weightBits = getLong(weights, entry);
    return weightBits == SlicedRows.NO_WEIGHT_BITS
        ? value
        : REDUCER.normalizeEdgeMessage(function.applyAsDouble(value, longBitsToDouble(weightBits)));
  }

  private static double combineValues(double left, double right) {
    if (REDUCER == Reducer.DOUBLE_SUM) {
      return left + right;
    }
    return longBitsToDouble(
        REDUCER.combineBits(doubleToRawLongBits(left), doubleToRawLongBits(right)));
  }
}
