package org.lorvik.engine.channel.histogram;

import static org.lorvik.engine.channel.histogram.ModeGather.ABSENT_BITS;

import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.memory.NativeMemory;

/**
 * Finds the modes of a partition's rows, by the cheapest method that applies. Each method is a loop
 * of its own, so that its branches are predictable.
 */
final class RowModes {
  private final ModeCounter counter;
  private final ModeMerger merger;
  private final PluralityFinder pluralityFinder;

  RowModes(ModeCounter counter, ModeMerger merger) {
    this.counter = counter;
    this.merger = merger;
    this.pluralityFinder = new PluralityFinder(counter);
  }

  /** Sets the mode of each of {@code pending}, which are not empty, and overwrites that list. */
  void findModes(ModeGather gather, RowList pending, ModeColumn modes) {
    CompilationBarrier.runSeparately(() -> findMajorities(gather, pending, modes));
    CompilationBarrier.runSeparately(() -> findPluralities(gather, pending, modes));
    CompilationBarrier.runSeparately(() -> countRows(gather, pending, modes));
  }

  /**
   * Sets the modes of the rows in which the partition's own values make a majority, and leaves the
   * others pending. It reads no ghost.
   */
  static void findLocalMajorities(
      ModeGather rows, long ownValues, int vertexCount, RowList pending, ModeColumn modes) {
    ModeGather gather = rows.withValues(ownValues - Long.BYTES);
    int keptCount = 0;
    for (int index = 0; index < pending.count; index++) {
      int row = pending.rows[index];
      int start = gather.getRowStart(row);
      int end = gather.getRowStart(row + 1);
      long candidate = ABSENT_BITS;
      long lead = (long) start - end;
      if (gather.readEntry(start + (end - start) / 2) <= vertexCount) {
        candidate = gather.readValue(start + (end - start) / 4);
        for (int position = start, entry;
            position < end && (entry = gather.readEntry(position)) <= vertexCount;
            position++) {
          lead +=
              2L * ModeGather.countMatch(NativeMemory.getLong(gather.values(), entry), candidate);
        }
      }
      if (lead > 0 && gather.isPresent(candidate)) {
        modes.setMode(row, candidate, lead);
      } else {
        pending.rows[keptCount++] = row;
      }
    }
    pending.count = keptCount;
  }

  /** Leaves the rows without a known majority pending. */
  private static void findMajorities(ModeGather gather, RowList pending, ModeColumn modes) {
    int[] rows = pending.rows;
    int keptCount = 0;
    for (int index = 0; index < pending.count; index++) {
      int row = rows[index];
      int start = gather.getRowStart(row);
      int length = gather.getRowStart(row + 1) - start;
      // An entry predicts the majority better than the last mode, which often oscillates.
      long candidate = gather.readValue(start + length / 2);
      int matchCount = gather.countMajority(start, length, candidate);
      int lead = matchCount - (length - matchCount);
      modes.setMode(row, candidate, lead);
      rows[keptCount] = row;
      keptCount += (lead - 1) >>> 31 | ModeGather.countMatch(candidate, ABSENT_BITS);
    }
    pending.count = keptCount;
  }

  private void findPluralities(ModeGather gather, RowList pending, ModeColumn modes) {
    int keptCount = 0;
    for (int index = 0; index < pending.count; index++) {
      int row = pending.rows[index];
      int start = gather.getRowStart(row);
      int end = gather.getRowStart(row + 1);
      int lead =
          end - start < PluralityFinder.MIN_ROW_LENGTH
              ? 0
              : pluralityFinder.findLead(gather, start, end);
      if (lead > 0) {
        modes.setMode(row, pluralityFinder.getCandidate(), lead);
      } else {
        pending.rows[keptCount++] = row;
      }
    }
    pending.count = keptCount;
  }

  private void countRows(ModeGather gather, RowList pending, ModeColumn modes) {
    for (int index = 0; index < pending.count; index++) {
      int row = pending.rows[index];
      int start = gather.getRowStart(row);
      int end = gather.getRowStart(row + 1);
      if (end - start > CountedRun.MAX_LENGTH) {
        CompilationBarrier.runSeparately(() -> mergeRow(gather, row, modes));
        continue;
      }
      int length = gather.createCopy().copyValues(start, end, counter.reserveValues(end - start));
      long mode = length == 0 ? ABSENT_BITS : counter.findMode(length, false);
      // A short row is rarely computed again, so it stores a lead of 0 and saves the pass that
      // finds it.
      modes.setMode(
          row, mode, length < PluralityFinder.MIN_ROW_LENGTH ? 0 : counter.findLead(length, mode));
    }
  }

  private void mergeRow(ModeGather gather, int row, ModeColumn modes) {
    merger.addRow(gather, row);
    long mode = merger.takeMode();
    modes.setMode(row, mode, merger.getLead());
  }
}
