package org.lorvik.engine.compute;

import static org.lorvik.engine.memory.NativeMemory.compareAndExchangeLong;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.Arrays;
import org.lorvik.engine.compute.message.MessageRun;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.ScratchBuffer;

/**
 * The best rank that one shard has sent to, or received for, each vertex of a range on a monotone
 * channel, and which of them have improved since they were last drained. Threads may offer
 * concurrently.
 *
 * <p>It only drops messages that their receivers would drop, so results do not depend on its range
 * or on when it was cleared, and it is in no checkpoint.
 */
public final class CandidateTable implements AutoCloseable {
  // A block is 64 words of the bitmap.
  private static final int BLOCK_SHIFT = 12;

  private final MonotoneChannel channel;
  private final long firstIndex;
  private final int length;
  private final boolean coversGraph;
  private final NativeBuffer storage;
  private final long ranks;
  private final long changedBits;
  // False only for a block without a changed bit, so that a small frontier skips most of them.
  private final boolean[] changedBlocks;

  /** Creates an empty table for the dense global indexes from {@code firstIndex}. */
  public CandidateTable(MonotoneChannel channel, long firstIndex, int length, boolean coversGraph) {
    this.channel = channel;
    this.firstIndex = firstIndex;
    this.length = length;
    this.coversGraph = coversGraph;
    this.changedBlocks = new boolean[(length >>> BLOCK_SHIFT) + 1];
    this.storage =
        NativeBuffer.allocate(((long) length + Math.ceilDiv(length, Long.SIZE)) * Long.BYTES);
    this.ranks = storage.getAddress();
    this.changedBits = ranks + (long) length * Long.BYTES;
    clearRanks();
  }

  public void clearRanks() {
    NativeMemory.fillLongs(ranks, length, Long.MAX_VALUE);
    NativeMemory.fillLongs(changedBits, Math.ceilDiv(length, Long.SIZE), 0);
  }

  public boolean coversGraph() {
    return coversGraph;
  }

  boolean containsIndex(long index) {
    return Long.compareUnsigned(index - firstIndex, length) < 0;
  }

  /**
   * Lowers the ranks to those of the {@code count} entries.
   *
   * <p>Short loops first load what the others need, because more of their cache misses overlap.
   * Returns a sum that keeps those loads from being removed.
   */
  long offerCandidates(long entries, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += getLong(ranks, getOffset(entries, index));
    }
    int keptCount = 0;
    for (int start = 0; start < count; start += Long.SIZE) {
      long block = entries + (long) start * CandidateBatch.ENTRY_BYTES;
      long improving = 0;
      for (int index = Math.min(Long.SIZE, count - start) - 1; index >= 0; index--) {
        long entry = block + (long) index * CandidateBatch.ENTRY_BYTES;
        improving =
            2 * improving - maskLess(getLong(entry, 1), getLong(ranks, getOffset(entry, 0)));
      }
      for (; improving != 0; improving &= improving - 1, keptCount++) {
        long entry =
            block + (long) Long.numberOfTrailingZeros(improving) * CandidateBatch.ENTRY_BYTES;
        setLong(entries, 2L * keptCount, getLong(entry, 0));
        setLong(entries, 2L * keptCount + 1, getLong(entry, 1));
      }
    }
    for (int index = 0; index < keptCount; index++) {
      sum += getLong(changedBits, getOffset(entries, index) >>> 6);
    }
    for (int index = 0; index < keptCount; index++) {
      lowerRank(getOffset(entries, index), getLong(entries, 2L * index + 1));
    }
    return sum;
  }

  /** Returns false only if no vertex in {@code [startIndex, endIndex)} has improved. */
  public boolean mayHaveChanges(long startIndex, long endIndex) {
    int lastBlock = (int) (endIndex - firstIndex - 1) >> BLOCK_SHIFT;
    for (int block = (int) (startIndex - firstIndex) >> BLOCK_SHIFT; block <= lastBlock; block++) {
      if (changedBlocks[block]) {
        return true;
      }
    }
    return false;
  }

  /** Called when every vertex has been drained. */
  public void markDrained() {
    Arrays.fill(changedBlocks, false);
  }

  /**
   * Returns a message for each improved vertex in {@code [startIndex, endIndex)}, in ascending
   * order. Threads may drain disjoint ranges concurrently, while none offers.
   */
  public MessageRun drainMessages(long startIndex, long endIndex, ScratchBuffer scratch) {
    int start = (int) (startIndex - firstIndex);
    int end = (int) (endIndex - firstIndex);
    int startWord = start >>> 6;
    int endWord = Math.ceilDiv(end, Long.SIZE);
    long maxCount =
        NativeMemory.countBits(changedBits + (long) startWord * Long.BYTES, endWord - startWord);
    long keys = scratch.reserveLongs(2 * maxCount);
    int count = 0;
    for (int word = startWord; word < endWord && count < maxCount; word++) {
      long wordIndex = firstIndex + (long) word * Long.SIZE;
      for (long bits = takeChangedBits(word, start, end); bits != 0; bits &= bits - 1) {
        setLong(keys, count++, wordIndex + Long.numberOfTrailingZeros(bits));
      }
    }
    // This loop has no unpredictable branch, so its cache misses overlap.
    long values = keys + (long) count * Long.BYTES;
    for (int index = 0; index < count; index++) {
      int offset = (int) (getLong(keys, index) - firstIndex);
      setLong(values, index, channel.toBits(getLong(ranks, offset)));
    }
    return new MessageRun(keys, values, count);
  }

  @Override
  public void close() {
    storage.close();
  }

  private int getOffset(long entries, int index) {
    return (int) (getLong(entries, 2L * index) - firstIndex);
  }

  private void lowerRank(int offset, long rank) {
    for (long current = getLong(ranks, offset); rank < current; ) {
      long witness = compareAndExchangeLong(ranks, offset, current, rank);
      if (witness == current) {
        markChanged(offset >>> 6, 1L << offset);
        // An unconditional store would move the cache line between the threads.
        if (!changedBlocks[offset >>> BLOCK_SHIFT]) {
          changedBlocks[offset >>> BLOCK_SHIFT] = true;
        }
        return;
      }
      current = witness;
    }
  }

  private void markChanged(int word, long bit) {
    for (long current = getLong(changedBits, word); (current & bit) == 0; ) {
      long witness = compareAndExchangeLong(changedBits, word, current, current | bit);
      current = witness == current ? bit : witness;
    }
  }

  /** Clears and returns the bits of a word that are in {@code [start, end)}. */
  private long takeChangedBits(int word, int start, int end) {
    long current = getLong(changedBits, word);
    if (current == 0) {
      return 0;
    }
    long mask =
        (word == start >>> 6 ? -1L << start : -1) & (word == end >>> 6 ? (1L << end) - 1 : -1);
    if (mask == -1) {
      setLong(changedBits, word, 0);
    } else {
      while (compareAndExchangeLong(changedBits, word, current, current & ~mask) != current) {
        current = getLong(changedBits, word);
      }
    }
    return current & mask;
  }

  /** Returns -1 if {@code left < right}, and otherwise 0. */
  static long maskLess(long left, long right) {
    long difference = left - right;
    return (difference ^ ((left ^ right) & (difference ^ left))) >> 63;
  }
}
