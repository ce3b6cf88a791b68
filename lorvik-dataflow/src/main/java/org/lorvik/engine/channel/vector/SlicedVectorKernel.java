package org.lorvik.engine.channel.vector;

import static org.lorvik.engine.graph.SlicedRows.LANE_COUNT;
import static org.lorvik.engine.memory.NativeMemory.getDouble;
import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.getUnsignedShort;
import static org.lorvik.engine.memory.NativeMemory.setDouble;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.lang.invoke.MethodHandles;
import java.util.function.DoubleBinaryOperator;
import org.lorvik.engine.compute.ClassSpecializer;
import org.lorvik.engine.graph.SlicedRows;
import org.lorvik.engine.program.Reducer;

/**
 * The template of every vector kernel; see {@link ClassSpecializer}. It reduces one cache line of a
 * lane's vectors at a time, in local variables.
 */
final class SlicedVectorKernel implements VectorKernel {
  private static final Variant VARIANT =
      ClassSpecializer.getClassData(MethodHandles.lookup(), Variant.class);
  private static final Reducer REDUCER = VARIANT.reducer();
  private static final long ABSENT_BITS = REDUCER.getAbsentBits();
  private static final int VECTOR_BYTES = VARIANT.wordCount() * Long.BYTES;
  private static final int LINE_BYTES = 8 * Long.BYTES;
  private static final long SIGN_BITS = 0x8080_8080_8080_8080L;

  @Override
  public void reduceRows(
      SlicedRows rows,
      LaneLists lists,
      DoubleBinaryOperator function,
      long laneResults,
      long results,
      long rowBits) {
    int rowPosition = 0;
    for (int slice = 0; slice < rows.getSliceCount(); slice++) {
      for (int lane = 0; lane < LANE_COUNT; lane++) {
        lists.clearList(lane);
      }
      int laneCount = LANE_COUNT;
      if (slice < rows.getLongSliceCount()) {
        reduceLongSlice(lists, function, laneResults);
        laneCount = 1;
      } else {
        lists.decodeSteps();
      }
      for (int lane = 0; lane < laneCount; lane++, rowPosition++) {
        if (lists.ends[lane] > lane * LaneLists.STRIDE) {
          int row =
              rows.isWide()
                  ? getInt(rows.getRowsAddress(), rowPosition)
                  : getUnsignedShort(rows.getRowsAddress(), rowPosition);
          reduceList(lists, lane, function, results + (long) row * VECTOR_BYTES);
          setLong(rowBits, row >>> 6, getLong(rowBits, row >>> 6) | 1L << row);
        }
      }
    }
  }

  @Override
  public void pushVector(
      long vector,
      double weight,
      int row,
      LaneLists lists,
      DoubleBinaryOperator function,
      long results,
      long rowBits) {
    long result = results + (long) row * VECTOR_BYTES;
    long bits = getLong(rowBits, row >>> 6);
    setLong(rowBits, row >>> 6, bits | 1L << row);
    lists.clearList(0);
    if ((bits >>> row & 1) != 0) {
      lists.addResult(0, result);
    }
    lists.addVector(0, vector, Double.doubleToLongBits(weight));
    reduceList(lists, 0, function, result);
  }

  /** Reduces each lane, and leaves their results in the list of lane 0. */
  private static void reduceLongSlice(
      LaneLists lists, DoubleBinaryOperator function, long laneResults) {
    for (boolean hasEnded = false; !hasEnded; ) {
      hasEnded = lists.decodeSteps();
      for (int lane = 0; lane < LANE_COUNT; lane++) {
        if (lists.ends[lane] > lane * LaneLists.STRIDE) {
          long result = laneResults + (long) lane * VECTOR_BYTES;
          reduceList(lists, lane, function, result);
          lists.clearList(lane);
          lists.addResult(lane, result);
        }
      }
    }
    for (int lane = 1; lane < LANE_COUNT; lane++) {
      if (lists.ends[lane] > lane * LaneLists.STRIDE) {
        lists.addResult(0, laneResults + (long) lane * VECTOR_BYTES);
      }
    }
  }

  /** {@code result} may be in the list. */
  private static void reduceList(
      LaneLists lists, int lane, DoubleBinaryOperator function, long result) {
    int start = lane * LaneLists.STRIDE;
    int end = lists.ends[lane];
    int offset = 0;
    for (; offset + LINE_BYTES <= VECTOR_BYTES; offset += LINE_BYTES) {
      if (REDUCER != Reducer.BYTE_MAX
          || !tryMaximizeSmallBytes(lists.addresses, start, end, offset, result + offset)) {
        reduceLine(lists, start, end, offset, function, result + offset);
      }
    }
    for (; offset < VECTOR_BYTES; offset += Long.BYTES) {
      double value = Double.longBitsToDouble(ABSENT_BITS);
      for (int entry = start; entry < end; entry++) {
        value =
            combineValues(
                value,
                getDouble(lists.addresses[entry] + offset, 0),
                getWeightBits(lists, entry),
                function);
      }
      setDouble(result + offset, 0, value);
    }
  }

  /**
   * Doubles carry the bits of every value type, which keeps floating-point sums in their registers.
   */
  private static void reduceLine(
      LaneLists lists, int start, int end, int offset, DoubleBinaryOperator function, long result) {
    double value0 = Double.longBitsToDouble(ABSENT_BITS);
    double value1 = Double.longBitsToDouble(ABSENT_BITS);
    double value2 = Double.longBitsToDouble(ABSENT_BITS);
    double value3 = Double.longBitsToDouble(ABSENT_BITS);
    double value4 = Double.longBitsToDouble(ABSENT_BITS);
    double value5 = Double.longBitsToDouble(ABSENT_BITS);
    double value6 = Double.longBitsToDouble(ABSENT_BITS);
    double value7 = Double.longBitsToDouble(ABSENT_BITS);
    long[] addresses = lists.addresses;
    int entry = start;
    // Most lists are short, and a loop that the compiler cannot count has no set-up cost.
    do {
      long line = addresses[entry] + offset;
      long weightBits = getWeightBits(lists, entry);
      value0 = combineValues(value0, getDouble(line, 0), weightBits, function);
      value1 = combineValues(value1, getDouble(line, 1), weightBits, function);
      value2 = combineValues(value2, getDouble(line, 2), weightBits, function);
      value3 = combineValues(value3, getDouble(line, 3), weightBits, function);
      value4 = combineValues(value4, getDouble(line, 4), weightBits, function);
      value5 = combineValues(value5, getDouble(line, 5), weightBits, function);
      value6 = combineValues(value6, getDouble(line, 6), weightBits, function);
      value7 = combineValues(value7, getDouble(line, 7), weightBits, function);
    } while (++entry != end);
    setDouble(result, 0, value0);
    setDouble(result, 1, value1);
    setDouble(result, 2, value2);
    setDouble(result, 3, value3);
    setDouble(result, 4, value4);
    setDouble(result, 5, value5);
    setDouble(result, 6, value6);
    setDouble(result, 7, value7);
  }

  /**
   * Like {@link #reduceLine} for BYTE_MAX, with half of the instructions. Returns false, and writes
   * nothing, if a byte is negative.
   */
  private static boolean tryMaximizeSmallBytes(
      long[] addresses, int start, int end, int offset, long result) {
    long max0 = 0;
    long max1 = 0;
    long max2 = 0;
    long max3 = 0;
    long max4 = 0;
    long max5 = 0;
    long max6 = 0;
    long max7 = 0;
    long usedBits = 0;
    int entry = start;
    do {
      long line = addresses[entry] + offset;
      long word0 = getLong(line, 0);
      usedBits |= word0;
      max0 = maximizeSmallBytes(max0, word0);
      long word1 = getLong(line, 1);
      usedBits |= word1;
      max1 = maximizeSmallBytes(max1, word1);
      long word2 = getLong(line, 2);
      usedBits |= word2;
      max2 = maximizeSmallBytes(max2, word2);
      long word3 = getLong(line, 3);
      usedBits |= word3;
      max3 = maximizeSmallBytes(max3, word3);
      long word4 = getLong(line, 4);
      usedBits |= word4;
      max4 = maximizeSmallBytes(max4, word4);
      long word5 = getLong(line, 5);
      usedBits |= word5;
      max5 = maximizeSmallBytes(max5, word5);
      long word6 = getLong(line, 6);
      usedBits |= word6;
      max6 = maximizeSmallBytes(max6, word6);
      long word7 = getLong(line, 7);
      usedBits |= word7;
      max7 = maximizeSmallBytes(max7, word7);
    } while (++entry != end);
    if ((usedBits & SIGN_BITS) != 0) {
      return false;
    }
    setLong(result, 0, max0);
    setLong(result, 1, max1);
    setLong(result, 2, max2);
    setLong(result, 3, max3);
    setLong(result, 4, max4);
    setLong(result, 5, max5);
    setLong(result, 6, max6);
    setLong(result, 7, max7);
    return true;
  }

  private static long maximizeSmallBytes(long left, long right) {
    long differences = (left | SIGN_BITS) - right;
    long isNotSmaller = differences & SIGN_BITS;
    return right + (differences & (isNotSmaller - (isNotSmaller >>> 7)));
  }

  private static long getWeightBits(LaneLists lists, int entry) {
    return VARIANT.isWeighted() ? lists.weightBits[entry] : SlicedRows.NO_WEIGHT_BITS;
  }

  private static double combineValues(
      double left, double value, long weightBits, DoubleBinaryOperator function) {
    double right =
        VARIANT.isWeighted() && weightBits != SlicedRows.NO_WEIGHT_BITS
            ? function.applyAsDouble(value, Double.longBitsToDouble(weightBits))
            : value;
    return REDUCER == Reducer.DOUBLE_SUM
        ? left + right
        : Double.longBitsToDouble(
            REDUCER.combineBits(
                Double.doubleToRawLongBits(left), Double.doubleToRawLongBits(right)));
  }
}
