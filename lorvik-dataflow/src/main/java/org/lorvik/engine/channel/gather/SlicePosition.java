package org.lorvik.engine.channel.gather;

import static org.lorvik.engine.graph.SlicedRows.LANE_COUNT;

import org.lorvik.engine.graph.SlicedRows;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.program.Reducer;

/**
 * A kernel's progress through some rows. It reduces a block of slices to {@link #lanes} at a time.
 */
final class SlicePosition {
  private static final int BLOCK_SLICE_COUNT = 64;

  final double[] lanes = new double[BLOCK_SLICE_COUNT * LANE_COUNT];
  long widthAddress;
  long stepAddress;
  long weightAddress;

  private final SlicedRows rows;
  private long rowAddress;
  private int firstSlice;
  private int sliceCount;

  SlicePosition(SlicedRows rows, long steps) {
    this.rows = rows;
    widthAddress = rows.getWidthsAddress();
    stepAddress = steps;
    weightAddress = rows.getWeightsAddress();
    rowAddress = rows.getRowsAddress();
  }

  boolean hasSlice() {
    return firstSlice < rows.getSliceCount();
  }

  /** Selects the next slices, which are all long or all short, and returns their lane count. */
  int startBlock() {
    int end = isLong() ? rows.getLongSliceCount() : rows.getSliceCount();
    sliceCount = Math.min(BLOCK_SLICE_COUNT, end - firstSlice);
    return sliceCount * LANE_COUNT;
  }

  /** Writes the block's rows, and ends it. */
  void writeResults(Reducer reducer, long results) {
    int rowCount = isLong() ? sliceCount : sliceCount * LANE_COUNT;
    if (isLong()) {
      combineLanes(reducer);
    }
    if (rows.isWide()) {
      scatterWideRows(lanes, rowCount, rowAddress, results);
    } else {
      scatterRows(lanes, rowCount, rowAddress, results);
    }
    rowAddress += (long) rowCount * (rows.isWide() ? Integer.BYTES : Character.BYTES);
    firstSlice += sliceCount;
  }

  private boolean isLong() {
    return firstSlice < rows.getLongSliceCount();
  }

  private void combineLanes(Reducer reducer) {
    for (int slice = 0; slice < sliceCount; slice++) {
      long bits = Double.doubleToRawLongBits(lanes[slice * LANE_COUNT]);
      for (int lane = 1; lane < LANE_COUNT; lane++) {
        bits =
            reducer.combineBits(bits, Double.doubleToRawLongBits(lanes[slice * LANE_COUNT + lane]));
      }
      lanes[slice] = Double.longBitsToDouble(bits);
    }
  }

  private static void scatterRows(double[] values, int count, long rowNumbers, long results) {
    for (int index = 0; index < count; index++) {
      NativeMemory.setDouble(
          results, NativeMemory.getUnsignedShort(rowNumbers, index), values[index]);
    }
  }

  private static void scatterWideRows(double[] values, int count, long rowNumbers, long results) {
    for (int index = 0; index < count; index++) {
      NativeMemory.setDouble(results, NativeMemory.getInt(rowNumbers, index), values[index]);
    }
  }
}
