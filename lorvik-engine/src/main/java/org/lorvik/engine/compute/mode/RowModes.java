package org.lorvik.engine.compute.mode;

import static org.lorvik.engine.compute.mode.ModeGather.ABSENT_BITS;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import org.lorvik.engine.memory.CompilationBarrier;

/**
 * Finds the unknown modes of one partition's rows, by the cheapest method that applies. Each method
 * is a loop of its own, so that its branches are predictable.
 */
public final class RowModes {
  private final ModeCounter counter;
  private final ModeMerger merger;
  private final PluralityFinder pluralityFinder;
  private int[] pendingRows = new int[0];
  private int pendingCount;
  private long modes;

  public RowModes(ModeCounter counter, ModeMerger merger) {
    this.counter = counter;
    this.merger = merger;
    this.pluralityFinder = new PluralityFinder(counter);
  }

  /**
   * Selects the rows that have entries and whose mode at {@code modesAddress} is the absent bits,
   * and returns whether there are any.
   */
  public boolean selectUnknownRows(ModeGather rows, int rowCount, long modesAddress) {
    if (pendingRows.length < rowCount) {
      pendingRows = new int[rowCount];
    }
    modes = modesAddress;
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      pendingRows[count] = row;
      int hasEntries = (rows.getRowStart(row) - rows.getRowStart(row + 1)) >>> 31;
      count += hasEntries & isAbsent(getLong(modesAddress, row));
    }
    pendingCount = count;
    return count > 0;
  }

  /** Writes the mode of each selected row that has a value. */
  public void findModes(ModeGather gather, int vertexCount, int importCount) {
    DistinctValues distinct = DistinctValues.detect(gather, vertexCount, importCount);
    if (distinct != null) {
      CompilationBarrier.runSeparately(() -> findLongestRuns(distinct));
      return;
    }
    CompilationBarrier.runSeparately(() -> findMajorities(gather));
    CompilationBarrier.runSeparately(() -> findPluralities(gather));
    CompilationBarrier.runSeparately(() -> countRows(gather));
  }

  private void findLongestRuns(DistinctValues distinct) {
    ModeGather gather = distinct.gather();
    for (int index = 0; index < pendingCount; index++) {
      int row = pendingRows[index];
      setLong(modes, row, distinct.findMode(gather.getRowStart(row), gather.getRowStart(row + 1)));
    }
  }

  /** Leaves the rows without a known majority pending. */
  private void findMajorities(ModeGather gather) {
    int keptCount = 0;
    for (int index = 0; index < pendingCount; index++) {
      int row = pendingRows[index];
      long mode = gather.findMajority(gather.getRowStart(row), gather.getRowStart(row + 1));
      setLong(modes, row, mode);
      pendingRows[keptCount] = row;
      keptCount += isAbsent(mode);
    }
    pendingCount = keptCount;
  }

  private void findPluralities(ModeGather gather) {
    int keptCount = 0;
    for (int index = 0; index < pendingCount; index++) {
      int row = pendingRows[index];
      int start = gather.getRowStart(row);
      int end = gather.getRowStart(row + 1);
      long mode =
          end - start < PluralityFinder.MIN_ROW_LENGTH
              ? ABSENT_BITS
              : pluralityFinder.findMode(gather, start, end);
      setLong(modes, row, mode);
      pendingRows[keptCount] = row;
      keptCount += isAbsent(mode);
    }
    pendingCount = keptCount;
  }

  private void countRows(ModeGather gather) {
    for (int index = 0; index < pendingCount; index++) {
      int row = pendingRows[index];
      int start = gather.getRowStart(row);
      int end = gather.getRowStart(row + 1);
      if (end - start > CountedRun.MAX_LENGTH) {
        merger.addRow(gather, row);
        setLong(modes, row, merger.takeMode());
      } else {
        int length = gather.copyValues(start, end, counter.reserveValues(end - start));
        setLong(modes, row, length == 0 ? ABSENT_BITS : counter.findMode(length, false));
      }
    }
  }

  /** Returns 1 for the absent bits and else 0, without a branch. */
  private static int isAbsent(long value) {
    return ModeGather.countMatch(value, ABSENT_BITS);
  }
}
