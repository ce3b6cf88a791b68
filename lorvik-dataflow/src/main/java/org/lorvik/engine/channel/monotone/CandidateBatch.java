package org.lorvik.engine.channel.monotone;

import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.message.MessageList;
import org.lorvik.engine.compute.message.MessageRun;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.memory.ScratchBuffer;

/**
 * One thread's pairs of target and rank, which reach the table in loops with many loads in flight.
 */
final class CandidateBatch {
  static final int ENTRY_BYTES = 2 * Long.BYTES;
  static final int MAX_APPEND_COUNT = 512;
  private static final int CAPACITY = 2 * MAX_APPEND_COUNT;

  private final MonotoneChannel channel;
  private final CandidateTable table;
  private final @Nullable MessageList otherMessages;
  private final long entries;
  private final Runnable flushLoop = this::offerCandidates;
  private int count;

  /**
   * Creates an empty batch.
   *
   * @param otherMessages receives the messages to targets outside the table; null if there are none
   */
  CandidateBatch(
      MonotoneChannel channel,
      CandidateTable table,
      @Nullable MessageList otherMessages,
      ScratchBuffer scratch) {
    this.channel = channel;
    this.table = table;
    this.otherMessages = otherMessages;
    this.entries = scratch.reserveBytes((CAPACITY + 1L) * ENTRY_BYTES);
  }

  /** Returns the address of {@code length} new entries, which the caller fills. */
  long appendCandidates(int length) {
    if (count + length > CAPACITY) {
      flushCandidates();
    }
    count += length;
    return entries + (long) (count - length) * ENTRY_BYTES;
  }

  /** Keeps the compiler from removing the loads that produced {@code sum}. */
  void consumePrefetch(long sum) {
    setLong(entries, 2 * CAPACITY, sum);
  }

  /** Adds received messages. */
  void addMessages(MessageRun run) {
    for (int start = 0; start < run.count(); start += MAX_APPEND_COUNT) {
      int end = Math.min(run.count(), start + MAX_APPEND_COUNT);
      long entry = appendCandidates(end - start);
      for (int index = start; index < end; index++, entry += ENTRY_BYTES) {
        long target = getLong(run.keys(), index);
        if (!table.containsIndex(target)) {
          throw new IndexOutOfBoundsException(
              "a received message names vertex index " + target + ", which is not in its shard");
        }
        setLong(entry, 0, target);
        setLong(entry, 1, channel.toRank(getLong(run.values(), index)));
      }
    }
  }

  /** Offers the entries to the table. */
  void flushCandidates() {
    CompilationBarrier.runSeparately(flushLoop);
    count = 0;
  }

  private void offerCandidates() {
    long end = entries + (long) count * ENTRY_BYTES;
    consumePrefetch(
        table.offerCandidates(
            entries,
            otherMessages == null
                ? count
                : (int) ((divertCandidates(end, otherMessages) - entries) / ENTRY_BYTES)));
  }

  private long divertCandidates(long end, MessageList destination) {
    long kept = entries;
    for (long entry = entries; entry != end; entry += ENTRY_BYTES) {
      long target = getLong(entry, 0);
      long rank = getLong(entry, 1);
      if (table.containsIndex(target)) {
        setLong(kept, 0, target);
        setLong(kept, 1, rank);
        kept += ENTRY_BYTES;
      } else {
        destination.addMessage(target, channel.toBits(rank));
      }
    }
    return kept;
  }
}
