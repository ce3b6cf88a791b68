package org.lorvik.algorithms;

import org.lorvik.api.LongMessages;

/** Finds the most frequent of a vertex's messages, and the smallest on a tie, in bounded memory. */
final class ModeFinder {
  private static final int MAX_PAIRWISE_COUNT = 8;
  private static final long SLOT_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long RANGE_MULTIPLIER = 0xBF58476D1CE4E5B9L;

  private final int maxDistinctCount;

  // An open-addressing table, in which a count of 0 marks a free slot. It is empty between calls.
  private long[] labels = new long[0];
  private int[] counts = new int[0];
  private int[] usedSlots = new int[0];

  private long bestLabel;
  private int bestCount;

  /** Messages with more than {@code maxDistinctCount} labels are counted in several passes. */
  ModeFinder(int maxDistinctCount) {
    this.maxDistinctCount = maxDistinctCount;
  }

  /** Returns the mode, or {@code currentLabel} if there are no messages. */
  long findMode(LongMessages messages, long currentLabel) {
    int count = messages.getCount();
    if (count <= 2) {
      return count == 0 ? currentLabel : Math.min(messages.getLong(0), messages.getLong(count - 1));
    }
    // A message predicts the majority better than the current label, which often oscillates.
    long candidate = messages.getLong(count / 2);
    if (countLabel(messages, candidate) > count / 2) {
      return candidate;
    }
    bestCount = 0;
    if (count <= MAX_PAIRWISE_COUNT) {
      for (int index = 0; index < count && bestCount <= count / 2; index++) {
        long label = messages.getLong(index);
        offerLabel(label, countLabel(messages, label));
      }
    } else {
      countHashRange(messages, 0, 0);
    }
    return bestLabel;
  }

  private static int countLabel(LongMessages messages, long label) {
    int count = messages.getCount();
    int differentCount = 0;
    for (int index = 0; index < count; index++) {
      long difference = messages.getLong(index) ^ label;
      differentCount += (int) ((difference | -difference) >>> 63);
    }
    return count - differentCount;
  }

  private void offerLabel(long label, int count) {
    if (count >= bestCount && (count > bestCount || label < bestLabel)) {
      bestCount = count;
      bestLabel = label;
    }
  }

  /** Offers the labels whose hash has the bits {@code prefix} under the high-bit {@code mask}. */
  private void countHashRange(LongMessages messages, long mask, long prefix) {
    int count = messages.getCount();
    // Small rows get a sparser table, since a mispredicted probe costs more than an L1 line.
    int slotBits =
        Integer.SIZE
            - Integer.numberOfLeadingZeros(Math.min(count, maxDistinctCount) - 1)
            + (count <= 256 ? 3 : 1);
    if (labels.length < 1 << slotBits) {
      labels = new long[1 << slotBits];
      counts = new int[1 << slotBits];
      usedSlots = new int[(1 << slotBits) / 2 + 1];
    }
    long[] slotLabels = labels;
    int[] slotCounts = counts;
    int[] slots = usedSlots;
    int slotMask = (1 << slotBits) - 1;
    int distinctCount = 0;
    int index = 0;
    for (; index < count && distinctCount < maxDistinctCount; index++) {
      long label = messages.getLong(index);
      if (mask != 0 && ((label * RANGE_MULTIPLIER) & mask) != prefix) {
        continue;
      }
      int slot = (int) ((label * SLOT_MULTIPLIER) >>> -slotBits);
      // One predictable branch: the slot is in use and holds another label.
      while (((slotLabels[slot] ^ label) & (-slotCounts[slot] >> 31)) != 0) {
        slot = (slot + 1) & slotMask;
      }
      slotLabels[slot] = label;
      slots[distinctCount] = slot;
      distinctCount += (slotCounts[slot]++ - 1) >>> 31;
    }
    // A partial count is at most the true count, so offering it cannot change the result.
    for (int used = 0; used < distinctCount; used++) {
      int slot = slots[used];
      offerLabel(slotLabels[slot], slotCounts[slot]);
      slotCounts[slot] = 0;
    }
    if (index < count) {
      long longerMask = mask >> 1 | Long.MIN_VALUE;
      countHashRange(messages, longerMask, prefix);
      countHashRange(messages, longerMask, prefix | (longerMask ^ mask));
    }
  }
}
