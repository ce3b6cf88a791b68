package org.lorvik.engine.channel.histogram;

import static org.lorvik.engine.channel.histogram.ModeGather.ABSENT_BITS;

import java.util.Arrays;

/**
 * Proves that the mode of a sample is the mode of a long row, without a table: the row's other
 * values fall into eight hash buckets, and none of those is as large as the candidate's count.
 */
final class PluralityFinder {
  static final int MIN_ROW_LENGTH = 64;

  private static final int SAMPLE_LENGTH = 16;
  // The eight counts are the bytes of one long, which is flushed before any can overflow.
  private static final int BLOCK_LENGTH = 255;
  private static final int BUCKET_COUNT = Long.BYTES;

  private final ModeCounter counter;
  private final int[] bucketSizes = new int[BUCKET_COUNT];
  private long candidate = ABSENT_BITS;

  PluralityFinder(ModeCounter counter) {
    this.counter = counter;
  }

  long getCandidate() {
    return candidate;
  }

  /**
   * Chooses a candidate for the entries {@code [start, end)}, and returns at least how many more of
   * them have it than any other value. Only a positive result proves the mode.
   */
  int findLead(ModeGather gather, int start, int end) {
    int length = end - start;
    int sampleLength = SAMPLE_LENGTH + Math.min(length >>> 5, 3 * SAMPLE_LENGTH);
    int stride = length / sampleLength;
    long[] sample = counter.reserveValues(sampleLength);
    int matchCount = 0;
    for (int index = 0; index < sampleLength; index++) {
      sample[index] = gather.readValue(start + index * stride);
      matchCount += ModeGather.countMatch(sample[index], candidate);
    }
    // Consecutive rows often have the same mode.
    if (matchCount * BUCKET_COUNT <= sampleLength) {
      long mode = counter.findMode(sampleLength, false);
      if (counter.getModeCount() * 4 <= sampleLength) {
        return 0;
      }
      candidate = mode;
    }
    Arrays.fill(bucketSizes, 0);
    int candidateCount = length;
    for (int first = start; first < end; first += BLOCK_LENGTH) {
      long sizes = countOtherValues(gather, first, Math.min(end, first + BLOCK_LENGTH), candidate);
      for (int bucket = 0; bucket < BUCKET_COUNT; bucket++, sizes >>>= Byte.SIZE) {
        bucketSizes[bucket] += (int) sizes & 255;
        candidateCount -= (int) sizes & 255;
      }
    }
    int maxSize = 0;
    for (int size : bucketSizes) {
      maxSize = Math.max(maxSize, size);
    }
    return candidate == ABSENT_BITS ? 0 : candidateCount - maxSize;
  }

  private static long countOtherValues(ModeGather rows, int start, int end, long candidate) {
    ModeGather gather = rows.createCopy();
    long sizes = 0;
    for (int position = start; position < end; position++) {
      long value = gather.readValue(position);
      long increment = 1L - ModeGather.countMatch(value, candidate);
      sizes += increment << (value * ModeCounter.HASH_MULTIPLIER >>> 58 & 56);
    }
    return sizes;
  }
}
