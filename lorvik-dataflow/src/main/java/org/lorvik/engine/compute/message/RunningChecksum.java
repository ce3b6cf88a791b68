package org.lorvik.engine.compute.message;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.LongAdder;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.formats.generator.SplitMix;

/**
 * The checksum of an array of int64 that changes in the spill file: a sum of one hash per word. The
 * array's owner does the writes, and records each one here.
 *
 * <p>A written word is hashed before it reaches the file. A replaced or removed word is hashed as
 * the file returns it, so damage remains detectable after the word is gone.
 */
public final class RunningChecksum {
  private final NativeBuffer buffer;
  private final long address;
  private final LongAdder concurrentSum = new LongAdder();
  private long sum;
  private long wordCount;

  /** Covers an empty array at {@code address} in {@code buffer}. */
  public RunningChecksum(NativeBuffer buffer, long address) {
    this.buffer = buffer;
    this.address = address;
  }

  public void appendWord(long word) {
    sum += hashWord(wordCount++, word);
  }

  /** Records a copy of {@code count} words from {@code source} to the array's end. */
  public void appendWords(long source, long count) {
    sum += hashWords(source, wordCount, count);
    wordCount += count;
  }

  /** Must precede the write. */
  public void replaceWord(long index, long word) {
    sum += computeChange(index, word);
  }

  /** Like {@link #replaceWord}, while other threads replace other words. */
  public void replaceWordConcurrently(long index, long word) {
    concurrentSum.add(computeChange(index, word));
  }

  /** Truncates the array, or extends it by the words that follow it. */
  public void setWordCount(long newCount) {
    if (newCount > wordCount) {
      appendWords(address + wordCount * Long.BYTES, newCount - wordCount);
    } else {
      sum -= hashWords(address + newCount * Long.BYTES, newCount, wordCount - newCount);
      wordCount = newCount;
    }
  }

  /** Reports damage of the buffer, unless the array has the recorded words. */
  public void verifyWords() {
    if (hashWords(address, 0, wordCount) != sum + concurrentSum.sum()) {
      throw buffer.reportDamage();
    }
  }

  private long computeChange(long index, long word) {
    return hashWord(index, word) - hashWord(index, NativeMemory.getLong(address, index));
  }

  private static long hashWords(long source, long firstIndex, long count) {
    MemorySegment words = NativeMemory.getSegment(source, count * Long.BYTES);
    long hash = 0;
    for (long index = 0; index < count; index++) {
      hash += hashWord(firstIndex + index, words.getAtIndex(JAVA_LONG_UNALIGNED, index));
    }
    return hash;
  }

  private static long hashWord(long index, long word) {
    return SplitMix.mixBits(word + index * SplitMix.INCREMENT);
  }
}
