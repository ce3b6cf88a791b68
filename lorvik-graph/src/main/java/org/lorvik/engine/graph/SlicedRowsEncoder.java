package org.lorvik.engine.graph;

import static org.lorvik.engine.graph.SlicedRows.LANE_COUNT;
import static org.lorvik.engine.graph.SlicedRows.MAX_SHORT_ROW_LENGTH;
import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.setInt;

import java.util.function.LongUnaryOperator;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

/** Encodes consecutive rows as {@link SlicedRows}. */
public final class SlicedRowsEncoder {
  /**
   * Rows whose indexes ascend.
   *
   * @param offsets an int32 per row for its first entry, and then the entry count
   * @param indexes an int32 per entry
   * @param weights a double per entry, or 0 if the layout is not weighted
   */
  public record Rows(int count, long offsets, long indexes, long weights) {
    int getLength(int row) {
      return getInt(offsets, row + 1) - getInt(offsets, row);
    }

    /**
     * Writes an int32 per row to {@code order}, stably by descending length up to {@code
     * maxLength}. Element i of the result is the number of rows with at least {@code maxLength - i}
     * entries.
     */
    int[] sortByLength(int maxLength, long order) {
      int[] positions = new int[maxLength + 2];
      for (int row = 0; row < count; row++) {
        positions[Math.max(0, maxLength - getLength(row)) + 1]++;
      }
      for (int rank = 1; rank < positions.length; rank++) {
        positions[rank] += positions[rank - 1];
      }
      for (int row = 0; row < count; row++) {
        setInt(order, positions[Math.max(0, maxLength - getLength(row))]++, row);
      }
      return positions;
    }
  }

  private final Rows rows;
  // An int32 per row: long rows, short rows by descending length, and then empty rows.
  private final long order;
  private final int longCount;
  private final int usedCount;
  private final int sliceCount;

  // By lane of the current slice: its first entry, and the number of steps before it.
  private final int[] firstEntries = new int[LANE_COUNT];
  private final int[] paddingCounts = new int[LANE_COUNT];
  private final int[] previousIndexes = new int[LANE_COUNT];
  private final int[] differences = new int[LANE_COUNT];
  private int entryStride;
  private int maxIndex;

  private SlicedRowsEncoder(Rows rows, long order) {
    this.rows = rows;
    this.order = order;
    int[] rowCounts = rows.sortByLength(MAX_SHORT_ROW_LENGTH + 1, order);
    longCount = rowCounts[0];
    usedCount = rowCounts[MAX_SHORT_ROW_LENGTH];
    sliceCount = longCount + Math.ceilDiv(usedCount - longCount, LANE_COUNT);
  }

  /**
   * Encodes {@code rows}.
   *
   * @param allocateZeros takes the encoded size, and returns the address of that many zero bytes
   */
  public static void encodeRows(BufferManager manager, Rows rows, LongUnaryOperator allocateZeros) {
    try (NativeBuffer order = manager.allocateBuffer((long) rows.count * Integer.BYTES)) {
      new SlicedRowsEncoder(rows, order.getAddress()).writeRows(manager, allocateZeros);
    }
  }

  private void writeRows(BufferManager manager, LongUnaryOperator allocateZeros) {
    int stepCount = 0;
    for (int slice = 0; slice < sliceCount; slice++) {
      stepCount += getSliceLength(slice);
    }
    try (NativeBuffer widths = manager.allocateBuffer(stepCount);
        NativeBuffer steps = manager.allocateBuffer((long) stepCount * Integer.SIZE)) {
      long stepBytes = packSlices(widths.getAddress(), steps.getAddress());
      boolean isWeighted = rows.weights != 0;
      long stepsOffset =
          new SlicedRows(0, isWeighted, rows.count, sliceCount, longCount, stepCount, maxIndex)
              .getStepsAddress();
      long address = allocateZeros.applyAsLong(stepsOffset + stepBytes + Long.BYTES);
      int[] header = {rows.count, sliceCount, longCount, 0, stepCount, maxIndex};
      for (int index = 0; index < header.length; index++) {
        setInt(address, index, header[index]);
      }
      SlicedRows target = new SlicedRows(address, isWeighted);
      writeRowNumbers(target);
      NativeMemory.copyBytes(widths.getAddress(), target.getWidthsAddress(), stepCount);
      NativeMemory.copyBytes(steps.getAddress(), target.getStepsAddress(), stepBytes);
      if (isWeighted) {
        writeWeights(target.getWeightsAddress());
      }
    }
  }

  /** Returns the size of the steps. */
  private long packSlices(long widths, long steps) {
    long stepAddress = steps;
    int stepIndex = 0;
    for (int slice = 0; slice < sliceCount; slice++) {
      for (int step = 0, length = selectSlice(slice); step < length; step++) {
        int width = computeDifferences(step);
        NativeMemory.setByte(
            widths,
            stepIndex++,
            (byte) (width | (step == length - 1 ? SlicedRows.LAST_STEP_FLAG : 0)));
        packDifferences(width, stepAddress);
        stepAddress += width;
      }
      for (int index : previousIndexes) {
        maxIndex = Math.max(maxIndex, index);
      }
    }
    return stepAddress - steps;
  }

  /** Advances each lane to {@code step}, and returns the step's width. */
  private int computeDifferences(int step) {
    long indexes = rows.indexes;
    int usedBits = 0;
    for (int lane = 0; lane < LANE_COUNT; lane++) {
      int position = step - paddingCounts[lane];
      int index = position < 0 ? 0 : getInt(indexes, firstEntries[lane] + position * entryStride);
      differences[lane] = index - previousIndexes[lane];
      previousIndexes[lane] = index;
      usedBits |= differences[lane];
    }
    return (Integer.SIZE + 1 - Integer.numberOfLeadingZeros(usedBits)) & -2;
  }

  /** Writes four differences at a time, which end at a whole byte. */
  private void packDifferences(int width, long target) {
    long address = target;
    for (int lane = 0; lane < LANE_COUNT; lane += 4, address += width / 2) {
      long low = differences[lane] | (long) differences[lane + 1] << width;
      long high = differences[lane + 2] | (long) differences[lane + 3] << width;
      NativeMemory.setLongAtOffset(address, 0, low);
      int sharedBitCount = 2 * width & 4;
      long sharedBits = low >>> (2 * width - sharedBitCount) & (1L << sharedBitCount) - 1;
      NativeMemory.setLongAtOffset(address, width / 4, sharedBits | high << sharedBitCount);
    }
  }

  private void writeRowNumbers(SlicedRows target) {
    for (long lane = 0; lane < getFirstRank(sliceCount); lane++) {
      int row = getInt(order, Math.min(lane, usedCount - 1));
      if (target.isWide()) {
        setInt(target.getRowsAddress(), lane, row);
      } else {
        NativeMemory.setUnsignedShort(target.getRowsAddress(), lane, row);
      }
    }
  }

  private void writeWeights(long target) {
    long first = 0;
    for (int slice = 0; slice < sliceCount; slice++) {
      for (int step = 0, length = selectSlice(slice); step < length; step++, first += LANE_COUNT) {
        for (int lane = 0; lane < LANE_COUNT; lane++) {
          int position = step - paddingCounts[lane];
          long bits =
              position < 0
                  ? SlicedRows.NO_WEIGHT_BITS
                  : NativeMemory.getLong(rows.weights, firstEntries[lane] + position * entryStride);
          NativeMemory.setLong(target, first + lane, bits);
        }
      }
    }
  }

  /** Sets the lanes to the start of {@code slice}, and returns its step count. */
  private int selectSlice(int slice) {
    int stepCount = getSliceLength(slice);
    boolean isLong = slice < longCount;
    entryStride = isLong ? LANE_COUNT : 1;
    for (int lane = 0; lane < LANE_COUNT; lane++) {
      int row = getInt(order, isLong ? slice : Math.min(getFirstRank(slice) + lane, usedCount - 1));
      int length = rows.getLength(row);
      firstEntries[lane] = getInt(rows.offsets, row) + (isLong ? lane : 0);
      paddingCounts[lane] = stepCount - (isLong ? Math.ceilDiv(length - lane, LANE_COUNT) : length);
      previousIndexes[lane] = 0;
    }
    return stepCount;
  }

  private int getSliceLength(int slice) {
    int length = rows.getLength(getInt(order, getFirstRank(slice)));
    return slice < longCount ? Math.ceilDiv(length, LANE_COUNT) : length;
  }

  /** Returns the position in the order of the first row of {@code slice}. */
  private long getFirstRank(int slice) {
    return slice + (LANE_COUNT - 1L) * Math.max(0, slice - longCount);
  }
}
