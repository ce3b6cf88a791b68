package org.lorvik.engine.graph;

import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.memory.NativeMemory;

/**
 * Bit-packed rows of scratch array indexes, in slices of 8 lanes. Valid until its layout is closed.
 * See journal/packed-rows.md.
 *
 * <p>Long slices come first: a row with more than 128 entries is one slice, with entry i in lane i
 * % 8. The other rows follow by descending length, 8 per slice. Empty rows are in no slice. A lane
 * that is shorter than its slice starts with the index 0.
 *
 * <p>A slice is a sequence of <i>steps</i>. A step has each lane's difference from its previous
 * index, all with the same even number of bits, which is also the step's size in bytes.
 *
 * <p>The stored arrays, each padded to 16 bytes, are: six int32 (row count, slice count, long slice
 * count, 0, step count, maximum index), rows, widths, weights and steps.
 *
 * <p>In a factored layout, two int32 (the first shared index, and the size of the shared rows) and
 * the {@linkplain #getSharedRows shared rows} precede them.
 */
public final class SlicedRows {
  public static final int LANE_COUNT = 8;
  public static final int MAX_SHORT_ROW_LENGTH = 128;

  /** The weight of a ghost partial, whose edge function was already applied. A NaN. */
  public static final long NO_WEIGHT_BITS = 0x7ff8_0000_0000_0001L;

  /** Marks the width of a slice's last step, which makes that byte negative. */
  public static final int LAST_STEP_FLAG = 0x80;

  /** Selects the width from a step's byte. */
  public static final int WIDTH_MASK = 0x3f;

  static final int HEADER_BYTES = 32;
  private static final int FACTORED_HEADER_BYTES = 16;

  private final int rowCount;
  private final int sliceCount;
  private final int longSliceCount;
  private final int stepCount;
  private final int maxIndex;

  private final long rowsAddress;
  private final long widthsAddress;
  private final long weightsAddress;
  private final long stepsAddress;
  private @Nullable SlicedRows sharedRows;
  private int firstSharedIndex;

  /** Reads the rows that {@link SlicedRowsEncoder} has written to {@code address}. */
  public SlicedRows(long address, boolean isWeighted) {
    this(
        address,
        isWeighted,
        NativeMemory.getInt(address, 0),
        NativeMemory.getInt(address, 1),
        NativeMemory.getInt(address, 2),
        NativeMemory.getInt(address, 4),
        NativeMemory.getInt(address, 5));
  }

  SlicedRows(
      long address,
      boolean isWeighted,
      int rowCount,
      int sliceCount,
      int longSliceCount,
      int stepCount,
      int maxIndex) {
    this.rowCount = rowCount;
    this.sliceCount = sliceCount;
    this.longSliceCount = longSliceCount;
    this.stepCount = stepCount;
    this.maxIndex = maxIndex;
    long laneRowCount = longSliceCount + (long) (sliceCount - longSliceCount) * LANE_COUNT;
    int rowBytes = isWide() ? Integer.BYTES : Character.BYTES;
    rowsAddress = address + HEADER_BYTES;
    widthsAddress = rowsAddress + Sections.alignSize(laneRowCount * rowBytes);
    weightsAddress = widthsAddress + Sections.alignSize(stepCount);
    stepsAddress = weightsAddress + (isWeighted ? (long) stepCount * LANE_COUNT * Double.BYTES : 0);
  }

  /** Reads the rows that {@link RowFactorizer} has written to {@code address}. */
  public static SlicedRows readFactored(long address) {
    long sharedAddress = address + FACTORED_HEADER_BYTES;
    SlicedRows rows =
        new SlicedRows(sharedAddress + NativeMemory.getInt(address, 1), /* isWeighted= */ false);
    SlicedRows shared = new SlicedRows(sharedAddress, /* isWeighted= */ false);
    rows.sharedRows = shared.rowCount == 0 ? null : shared;
    rows.firstSharedIndex = NativeMemory.getInt(address, 0);
    return rows;
  }

  /** Starts factored rows, and returns the address for shared rows of {@code size} bytes. */
  static long allocateSharedRows(int firstSharedIndex, long size, LongUnaryOperator allocateZeros) {
    long address = allocateZeros.applyAsLong(FACTORED_HEADER_BYTES + Sections.alignSize(size));
    NativeMemory.setInt(address, 0, firstSharedIndex);
    NativeMemory.setInt(address, 1, Math.toIntExact(Sections.alignSize(size)));
    return address + FACTORED_HEADER_BYTES;
  }

  /**
   * Returns the rows to reduce before these, if any. Their results replace the values from {@link
   * #getFirstSharedIndex} on, which no row reads.
   */
  public @Nullable SlicedRows getSharedRows() {
    return sharedRows;
  }

  public int getFirstSharedIndex() {
    return firstSharedIndex;
  }

  /** Returns the capacity that the values need beyond the vertices' and the ghosts'. */
  public int getSharedRowCount() {
    return sharedRows == null ? 0 : sharedRows.rowCount;
  }

  public int getRowCount() {
    return rowCount;
  }

  public int getSliceCount() {
    return sliceCount;
  }

  public int getLongSliceCount() {
    return longSliceCount;
  }

  public int getStepCount() {
    return stepCount;
  }

  public int getMaxIndex() {
    return maxIndex;
  }

  /** Returns whether an index or a row number exceeds 16 bits. */
  public boolean isWide() {
    return Math.max(maxIndex, rowCount - 1) > Character.MAX_VALUE;
  }

  /**
   * Returns the address of the row numbers: 1 per long slice, and then 8 per slice. They are int32
   * if {@link #isWide}, and else uint16. An unused lane repeats the last used one.
   */
  public long getRowsAddress() {
    return rowsAddress;
  }

  /**
   * Returns the address of one byte per step: the bit count of its differences, and {@link
   * #LAST_STEP_FLAG}.
   */
  public long getWidthsAddress() {
    return widthsAddress;
  }

  /** Returns the address of 8 doubles per step. Requires a weighted layout. */
  public long getWeightsAddress() {
    return weightsAddress;
  }

  /** Returns the address of the steps, which are followed by at least 8 readable bytes. */
  public long getStepsAddress() {
    return stepsAddress;
  }
}
