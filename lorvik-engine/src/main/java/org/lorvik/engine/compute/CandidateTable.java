package org.lorvik.engine.compute;

import static org.lorvik.engine.memory.NativeMemory.compareAndExchangeLong;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

/**
 * The best rank that one shard has sent to each vertex of a range on a monotone channel, and which
 * of them have improved since they were last drained. Threads may offer concurrently.
 *
 * <p>It only drops messages that their receivers would drop, so results do not depend on its range
 * or on when it was cleared, and it is in no checkpoint.
 */
public final class CandidateTable implements AutoCloseable {
  private final MonotoneChannel channel;
  private final long firstIndex;
  private final int length;
  private final boolean coversGraph;
  private final NativeBuffer storage;
  private final long ranks;
  private final long changedBits;

  /** Creates an empty table for the dense global indexes from {@code firstIndex}. */
  public CandidateTable(MonotoneChannel channel, long firstIndex, int length, boolean coversGraph) {
    this.channel = channel;
    this.firstIndex = firstIndex;
    this.length = length;
    this.coversGraph = coversGraph;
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

  /** Lowers the ranks to those of the entries in {@code [start, end)}, which it overwrites. */
  void offerCandidates(long start, long end) {
    long base = ranks - firstIndex * Long.BYTES;
    // A branch would be mispredicted after each cache miss, so this loop selects by arithmetic.
    long kept = start;
    for (long entry = start; entry != end; entry += CandidateBatch.ENTRY_BYTES) {
      long target = getLong(entry, 0);
      long rank = getLong(entry, 1);
      setLong(kept, 0, target);
      setLong(kept, 1, rank);
      kept += maskLess(rank, getLong(base + target * Long.BYTES, 0)) & CandidateBatch.ENTRY_BYTES;
    }
    for (long entry = start; entry != kept; entry += CandidateBatch.ENTRY_BYTES) {
      lowerRank((int) (getLong(entry, 0) - firstIndex), getLong(entry, 1));
    }
  }

  /**
   * Adds a message for each improved vertex in {@code [startIndex, endIndex)}, in ascending order.
   * Threads may drain disjoint ranges concurrently, while none offers.
   */
  public void drainMessages(long startIndex, long endIndex, MessageList messages) {
    int start = (int) (startIndex - firstIndex);
    int end = (int) (endIndex - firstIndex);
    int endWord = Math.ceilDiv(end, Long.SIZE);
    for (int word = start >>> 6; word < endWord; word++) {
      long bits = getLong(changedBits, word);
      if (bits != 0) {
        bits &= word == start >>> 6 ? -1L << start : -1;
        bits &= word == end >>> 6 ? (1L << end) - 1 : -1;
        flipBits(word, bits);
        for (; bits != 0; bits &= bits - 1) {
          int offset = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
          messages.addMessage(firstIndex + offset, channel.toBits(getLong(ranks, offset)));
        }
      }
    }
  }

  @Override
  public void close() {
    storage.close();
  }

  private void lowerRank(int offset, long rank) {
    for (long current = getLong(ranks, offset); rank < current; ) {
      long witness = compareAndExchangeLong(ranks, offset, current, rank);
      if (witness == current) {
        markChanged(offset >>> 6, 1L << offset);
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

  private void flipBits(int word, long bits) {
    long current;
    do {
      current = getLong(changedBits, word);
    } while (compareAndExchangeLong(changedBits, word, current, current ^ bits) != current);
  }

  /** Returns -1 if {@code left < right}, and otherwise 0. */
  public static long maskLess(long left, long right) {
    long difference = left - right;
    return (difference ^ ((left ^ right) & (difference ^ left))) >> 63;
  }
}
