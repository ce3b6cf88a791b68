package org.lorvik.engine.channel.histogram;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.ScratchBuffer;

/**
 * Finds the mode of any number of values and {@link CountedRun}s. It counts one range of values at
 * a time, so the table stays in the CPU cache however many distinct values there are.
 */
final class ModeMerger implements AutoCloseable {
  private static final int RANGES_PER_LIST = 4;
  private static final int SAMPLES_PER_RANGE = 64;
  private static final int MIN_ENCODED_ROW_LENGTH = 1024;

  private final ModeCounter counter;
  private final int maxListLength;
  private final ScratchBuffer scratch = new ScratchBuffer();
  private final List<NativeBuffer> ownRuns = new ArrayList<>();
  private long[] runAddresses = new long[16];
  private long[] runSizes = new long[16];
  private int runCount;
  // The single values in the counter.
  private int listLength;
  private long lead;

  ModeMerger(ModeCounter counter) {
    this(counter, CountedRun.MAX_LENGTH);
  }

  /** Creates a merger that encodes single values as a run whenever it has {@code maxListLength}. */
  ModeMerger(ModeCounter counter, int maxListLength) {
    this.counter = counter;
    this.maxListLength = maxListLength;
  }

  void addValue(long value) {
    if (listLength == maxListLength) {
      encodeList();
    }
    counter.setPair(listLength++, value, 1);
  }

  /** Adds the values of a row that are not absent. */
  void addRow(ModeGather gather, int row) {
    int start = gather.getRowStart(row);
    int end = gather.getRowStart(row + 1);
    if (end - start >= MIN_ENCODED_ROW_LENGTH) {
      encodeRow(gather, row);
      return;
    }
    for (int position = start; position < end; position++) {
      long value = gather.readValue(position);
      if (gather.isPresent(value)) {
        addValue(value);
      }
    }
  }

  private void encodeRow(ModeGather gather, int row) {
    if (listLength > 0) {
      encodeList();
    }
    int end = gather.getRowStart(row + 1);
    for (int start = gather.getRowStart(row); start < end; ) {
      int length = Math.min(end - start, maxListLength);
      long words = scratch.reserveLongs(CountedRun.getMaxWordCount(length));
      long[] buffer = counter.reserveValues(length);
      copyRun(words, CountedRun.encodeEntries(gather, start, start + length, buffer, words));
      start += length;
    }
  }

  /** Adds a run, whose memory must stay valid until {@link #takeMode}. */
  void addRun(long address, long size) {
    if (runCount == runAddresses.length) {
      runAddresses = Arrays.copyOf(runAddresses, 2 * runCount);
      runSizes = Arrays.copyOf(runSizes, 2 * runCount);
    }
    runSizes[runCount] = size;
    runAddresses[runCount++] = address;
  }

  /** Returns the smallest most frequent value, or the absent bits, and empties the merger. */
  long takeMode() {
    long pairCount = listLength;
    for (int index = 0; index < runCount; index++) {
      pairCount += openRun(index).getRemainingCount();
    }
    long[] maxValues = {Long.MAX_VALUE};
    if (pairCount > maxListLength) {
      encodeList();
      maxValues = chooseRanges();
    }
    @Nullable CountedRun[] runs = new CountedRun[runCount];
    // Every range tests every run, so it reads this array instead of the cursors.
    long[] nextValues = new long[runCount];
    for (int index = 0; index < runCount; index++) {
      CountedRun run = openRun(index);
      runs[index] = run.moveToNext() ? run : null;
      nextValues[index] = run.getValue();
    }
    long mode = ModeGather.ABSENT_BITS;
    long modeCount = 0;
    long secondCount = 0;
    for (long maxValue : maxValues) {
      int length = takePairs(runs, nextValues, maxValue);
      long candidate = counter.findMode(length, true);
      long count = counter.getModeCount();
      if (count > modeCount) {
        secondCount = Math.max(modeCount, count - counter.findLead(length, candidate));
        modeCount = count;
        mode = candidate;
      } else {
        secondCount = Math.max(secondCount, count);
      }
    }
    lead = modeCount - secondCount;
    clearRuns();
    return mode;
  }

  /** Returns by how much the count of the last mode exceeded every other count. */
  long getLead() {
    return lead;
  }

  @Override
  public void close() {
    clearRuns();
    scratch.close();
  }

  private CountedRun openRun(int index) {
    return new CountedRun(runAddresses[index], runSizes[index]);
  }

  private void clearRuns() {
    ownRuns.forEach(NativeBuffer::close);
    ownRuns.clear();
    runCount = 0;
  }

  private void encodeList() {
    long words = scratch.reserveLongs(CountedRun.getMaxWordCount(listLength));
    copyRun(words, CountedRun.encodeValues(counter.reserveValues(listLength), listLength, words));
    listLength = 0;
  }

  private void copyRun(long words, int wordCount) {
    if (wordCount > 0) {
      NativeBuffer run = NativeBuffer.allocate((long) wordCount * Long.BYTES);
      ownRuns.add(run);
      NativeMemory.copyBytes(words, run.getAddress(), run.getSize());
      addRun(run.getAddress(), run.getSize());
    }
  }

  /** Returns each range's largest value, in ascending order. */
  private long[] chooseRanges() {
    int stride = Math.ceilDiv(maxListLength, RANGES_PER_LIST * SAMPLES_PER_RANGE);
    LongStream.Builder samples = LongStream.builder();
    int skippedCount = 0;
    for (int index = 0; index < runCount; index++) {
      for (CountedRun run = openRun(index); run.moveToNext(); ) {
        if (++skippedCount == stride) {
          skippedCount = 0;
          samples.add(run.getValue());
        }
      }
    }
    long[] sorted = samples.build().sorted().toArray();
    long[] maxValues = new long[sorted.length / SAMPLES_PER_RANGE + 1];
    for (int range = 0; range < maxValues.length - 1; range++) {
      maxValues[range] = sorted[(range + 1) * SAMPLES_PER_RANGE - 1];
    }
    maxValues[maxValues.length - 1] = Long.MAX_VALUE;
    return maxValues;
  }

  /** Moves the pairs up to {@code maxValue} to the counter, and drops the runs that end. */
  private int takePairs(@Nullable CountedRun[] runs, long[] nextValues, long maxValue) {
    int length = listLength;
    listLength = 0;
    for (int index = 0; index < runs.length; index++) {
      CountedRun run = nextValues[index] <= maxValue ? runs[index] : null;
      if (run != null) {
        boolean hasValue = true;
        for (; hasValue && run.getValue() <= maxValue; hasValue = run.moveToNext()) {
          counter.setPair(length++, run.getValue(), run.getCount());
        }
        nextValues[index] = hasValue ? run.getValue() : Long.MAX_VALUE;
        if (!hasValue) {
          runs[index] = null;
        }
      }
    }
    return length;
  }
}
