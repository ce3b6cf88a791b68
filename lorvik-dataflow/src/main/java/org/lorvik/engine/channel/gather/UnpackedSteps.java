package org.lorvik.engine.channel.gather;

import static org.lorvik.engine.graph.SlicedRows.LANE_COUNT;

import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.SlicedRows;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

/**
 * A cache of the steps of some {@link SlicedRows}, with a uint16 index per lane, or a uint24 if
 * they are wide, for which a kernel needs half the instructions. It exists only in spare memory.
 * See journal/superstep-instructions.md.
 */
final class UnpackedSteps implements AutoCloseable {
  static final long WIDE_INDEX_BYTES = 3;
  static final long MAX_WIDE_INDEX = (1L << WIDE_INDEX_BYTES * Byte.SIZE) - 1;

  private final BufferManager manager;
  private @Nullable NativeBuffer buffer;
  private @Nullable UnpackedSteps sharedRowsCache;

  UnpackedSteps(BufferManager manager) {
    this.manager = manager;
  }

  /**
   * Pins the steps in this thread's working set, and returns their address, or else 0. {@code rows}
   * never change.
   */
  long pinSteps(SlicedRows rows) {
    if (buffer != null && !(manager.hasSpareMemory() && buffer.tryPin())) {
      freeSteps();
    }
    NativeBuffer steps = buffer;
    if (steps == null) {
      long size = (long) rows.getStepCount() * getStepBytes(rows.isWide());
      if (rows.getMaxIndex() > MAX_WIDE_INDEX
          || manager.getUsedBytes() + size > manager.getLimitBytes() / 2) {
        return 0;
      }
      steps = manager.allocateBuffer(size);
      buffer = steps;
      unpackSteps(rows, steps.getAddress());
      steps.sealContent();
    }
    steps.transferPinToWorkingSet();
    return steps.getAddress();
  }

  UnpackedSteps getSharedRowsCache() {
    if (sharedRowsCache == null) {
      sharedRowsCache = new UnpackedSteps(manager);
    }
    return sharedRowsCache;
  }

  @Override
  public void close() {
    freeSteps();
    if (sharedRowsCache != null) {
      sharedRowsCache.close();
    }
  }

  private void freeSteps() {
    if (buffer != null) {
      buffer.close();
      buffer = null;
    }
  }

  static long getStepBytes(boolean isWide) {
    return LANE_COUNT * (isWide ? WIDE_INDEX_BYTES : Character.BYTES);
  }

  static void unpackSteps(SlicedRows rows, long target) {
    if (rows.isWide()) {
      CompilationBarrier.runSeparately(() -> unpackWideSteps(rows, target));
    } else {
      CompilationBarrier.runSeparately(() -> unpackNarrowSteps(rows, target));
    }
  }

  private static void unpackWideSteps(SlicedRows rows, long target) {
    long widths = rows.getWidthsAddress();
    long source = rows.getStepsAddress();
    long[] pairs = new long[LANE_COUNT / 2];
    for (int step = 0, end = rows.getStepCount(); step < end; step++) {
      int code = NativeMemory.getByte(widths, step);
      int width = code & SlicedRows.WIDTH_MASK;
      long mask = (BitDeposit.PAIR_UNITS << width) - BitDeposit.PAIR_UNITS;
      for (int index = 0; index < LANE_COUNT / 2; index++) {
        int bit = 2 * index * width;
        long fields = NativeMemory.getLongAtOffset(source, bit >>> 3) >>> (bit & 7);
        long pair = pairs[index] + (BitDeposit.spreadPair(fields, width) & mask);
        NativeMemory.setLongAtOffset(
            target,
            ((long) step * LANE_COUNT + 2L * index) * WIDE_INDEX_BYTES,
            (pair & MAX_WIDE_INDEX) | pair >>> Integer.SIZE << WIDE_INDEX_BYTES * Byte.SIZE);
        pairs[index] = pair & ~code >> 31;
      }
      source += width;
    }
  }

  private static void unpackNarrowSteps(SlicedRows rows, long target) {
    long widths = rows.getWidthsAddress();
    long source = rows.getStepsAddress();
    long firstQuad = 0;
    long secondQuad = 0;
    for (int step = 0, end = rows.getStepCount(); step < end; step++) {
      int code = NativeMemory.getByte(widths, step);
      int width = code & SlicedRows.WIDTH_MASK;
      firstQuad += BitDeposit.spreadQuad(NativeMemory.getLongAtOffset(source, 0), width);
      secondQuad += BitDeposit.spreadQuad(NativeMemory.getLongAtOffset(source, width >> 1), width);
      NativeMemory.setLong(target, 2L * step, firstQuad);
      NativeMemory.setLong(target, 2L * step + 1, secondQuad);
      source += width;
      // The code of a slice's last step is negative.
      firstQuad &= ~code >> 31;
      secondQuad &= ~code >> 31;
    }
  }
}
