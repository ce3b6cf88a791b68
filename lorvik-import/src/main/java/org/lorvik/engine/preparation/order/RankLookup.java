package org.lorvik.engine.preparation.order;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.proto.RunKind;

/**
 * Reads values that other tasks hold. A requester writes its distinct ranks once, as ascending
 * records (rank, requester). The tasks that own them respond with records (requester, value) in the
 * same order, so a response needs no rank. The position of a request is its <i>slot</i>.
 */
final class RankLookup {
  /** The slot of {@link Priorities#NONE}. The first request has the next slot. */
  static final int EMPTY_SLOT = 0;

  private static final int RANKS_PER_WORD = Integer.SIZE;

  private RankLookup() {}

  /** Requests the ranks of {@code priorities}, and replaces each priority by its slot. */
  static void writeRequests(ClusteringTask task, RunKind kind, LongArray priorities)
      throws IOException {
    long vertexCount = task.getState().getVertexCount();
    long maxWordCount =
        Math.clamp(task.getContext().getMemoryBytes(6) / Long.BYTES, 1, Integer.MAX_VALUE);
    int wordCount = (int) Math.min(maxWordCount, Math.ceilDiv(vertexCount, RANKS_PER_WORD));
    task.writeRun(
        kind,
        sink -> {
          long nextSlot = EMPTY_SLOT + 1;
          for (long first = 0; first < vertexCount; first += (long) wordCount * RANKS_PER_WORD) {
            // A word has a bit per rank in its low half, and the first bit's slot in its high half.
            try (LongArray words = new LongArray(wordCount, 0)) {
              markRanks(priorities, first, words);
              nextSlot = numberRanks(words, first, nextSlot, task.getIndex(), sink);
              replaceRanks(priorities, first, words);
            }
          }
        });
    decodeSlots(priorities);
  }

  /** Responds to the requests for the ranks from {@code firstRank} on with {@code values}. */
  static void writeResponses(ClusteringTask task, RunKind kind, long firstRank, LongArray values)
      throws IOException {
    writeResponses(task, kind, firstRank, values, null);
  }

  /** Responds with two fields per rank, unless {@code weights} is null. */
  static void writeResponses(
      ClusteringTask task,
      RunKind kind,
      long firstRank,
      LongArray values,
      @Nullable LongArray weights)
      throws IOException {
    task.writeRun(
        RunKind.RESPONSES,
        sink ->
            task.readRecords(
                kind,
                firstRank,
                values.getLength(),
                batch -> {
                  convertRequests(batch, firstRank, values, weights);
                  sink.addBatch(batch);
                }));
  }

  /** Stores the priority of each rank that this task received, at the slot of its request. */
  static void readPriorities(ClusteringTask task, LongArray prioritiesBySlot) throws IOException {
    prioritiesBySlot.setValue(EMPTY_SLOT, Priorities.NONE);
    int[] slot = {EMPTY_SLOT + 1};
    task.readRecords(
        RunKind.RESPONSES,
        task.getIndex(),
        1,
        batch -> {
          Priorities.convertRanks(batch.values, batch.count);
          prioritiesBySlot.setValues(slot[0], batch.values, batch.count);
          slot[0] += batch.count;
        });
  }

  private static void convertRequests(
      RecordBatch batch, long firstRank, LongArray values, @Nullable LongArray weights) {
    for (int index = 0; index < batch.count; index++) {
      int vertex = (int) (batch.keys[index] - firstRank);
      batch.keys[index] = batch.values[index];
      batch.values[index] = values.getValue(vertex);
      if (weights != null) {
        batch.weights[index] = weights.getValue(vertex);
      }
    }
  }

  /** Returns the position of a priority's bit, or -1 if it is outside {@code words} or replaced. */
  private static long findBit(long priority, long firstRank, LongArray words) {
    long bit = Priorities.getRank(priority) - firstRank;
    return priority >>> Priorities.BIT_COUNT == 0
            && Long.compareUnsigned(bit, (long) words.getLength() * RANKS_PER_WORD) < 0
        ? bit
        : -1;
  }

  private static void markRanks(LongArray priorities, long firstRank, LongArray words) {
    for (int index = 0; index < priorities.getLength(); index++) {
      long bit = findBit(priorities.getValue(index), firstRank, words);
      if (bit >= 0) {
        int word = (int) (bit / RANKS_PER_WORD);
        words.setValue(word, words.getValue(word) | 1L << (bit % RANKS_PER_WORD));
      }
    }
  }

  /** Writes a request for each marked rank, and returns the next unused slot. */
  private static long numberRanks(
      LongArray words, long firstRank, long firstSlot, int requester, BatchSink sink)
      throws IOException {
    RecordBatch batch = new RecordBatch();
    long slot = firstSlot;
    for (int word = 0; word < words.getLength(); word++) {
      long bits = words.getValue(word);
      words.setValue(word, slot << RANKS_PER_WORD | bits);
      for (; bits != 0; bits &= bits - 1, slot++) {
        long rank = firstRank + (long) word * RANKS_PER_WORD + Long.numberOfTrailingZeros(bits);
        batch.addRecord(rank, requester, RecordSink.UNIT_WEIGHT, sink);
      }
    }
    batch.flushRecords(sink);
    return slot;
  }

  private static void decodeSlots(LongArray complements) {
    for (int index = 0; index < complements.getLength(); index++) {
      complements.setValue(index, Math.max(EMPTY_SLOT, ~complements.getValue(index)));
    }
  }

  /** Stores the complement of each slot, which later passes can distinguish from a priority. */
  private static void replaceRanks(LongArray priorities, long firstRank, LongArray words) {
    for (int index = 0; index < priorities.getLength(); index++) {
      long bit = findBit(priorities.getValue(index), firstRank, words);
      if (bit >= 0) {
        long word = words.getValue((int) (bit / RANKS_PER_WORD));
        long lowerBits = word & ((1L << (bit % RANKS_PER_WORD)) - 1);
        priorities.setValue(index, ~((word >>> RANKS_PER_WORD) + Long.bitCount(lowerBits)));
      }
    }
  }
}
