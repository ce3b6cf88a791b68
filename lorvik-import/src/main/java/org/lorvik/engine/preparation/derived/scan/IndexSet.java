package org.lorvik.engine.preparation.derived.scan;

import java.io.IOException;
import java.util.List;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.proto.EdgeSlice;
import org.lorvik.formats.generator.SplitMix;

/**
 * A set of vertex indexes, as a hash table of the words of a sparse bitmap. An index's
 * <i>ordinal</i> is the number of smaller ones in the set.
 */
final class IndexSet implements AutoCloseable {
  private static final int WORD_SHIFT = 6;
  // A slot has a word's number or FREE, its bits, and the ordinal of its first bit.
  private static final int SLOT_LONGS = 3;
  private static final long FREE = -1;

  private final NativeBuffer buffer;
  private final long slots;
  private final int slotMask;
  private final int maxWordCount;
  private final long multiplier;
  private final int shift;
  private int wordCount;
  private int indexCount;

  IndexSet(BufferManager manager, StoredGraph graph, int maxWordCount) {
    long graphWordCount = countWords(graph);
    int bitCount =
        Long.SIZE - Long.numberOfLeadingZeros(Math.min(graphWordCount, 2L * maxWordCount - 1));
    // With a slot for every word of the graph, close indexes stay close in memory.
    boolean isDirect = graphWordCount <= 1L << bitCount;
    multiplier = isDirect ? 1 : SplitMix.INCREMENT;
    shift = isDirect ? 0 : Long.SIZE - bitCount;
    this.maxWordCount = isDirect ? Integer.MAX_VALUE : maxWordCount;
    slotMask = (1 << bitCount) - 1;
    buffer = manager.allocateLongs(SLOT_LONGS << bitCount, FREE);
    slots = buffer.getAddress();
  }

  static long countWords(StoredGraph graph) {
    return Math.ceilDiv(graph.getVertexCount(), Long.SIZE);
  }

  /** Returns the indexes that {@code slice} has requested. */
  static IndexSet readRequests(DerivationTask task, EdgeSlice slice) throws IOException {
    IndexSet set =
        new IndexSet(
            task.task.getBufferManager(), task.getGraph(slice.getGraph()), slice.getWordCount());
    try {
      task.readBatches(List.of(slice.getRequests()), 0, Long.MAX_VALUE, set::appendWords);
      return set;
    } catch (IOException | RuntimeException exception) {
      set.close();
      throw exception;
    }
  }

  int getWordCount() {
    return wordCount;
  }

  int getIndexCount() {
    return indexCount;
  }

  boolean hasRoomForBatch() {
    return wordCount <= maxWordCount - 2 * RecordBatch.CAPACITY;
  }

  /** Adds the keys and the values. Ordinals are not defined afterwards. */
  void addEndpoints(RecordBatch edges) {
    for (int start = 0; start < edges.count; start = edges.findKeyEnd(start, edges.count)) {
      addIndex(edges.keys[start]);
    }
    long[] targets = edges.values;
    for (int index = 0; index < edges.count; index++) {
      addIndex(targets[index]);
    }
  }

  /** Passes a record (word number, {@code value}, bits) for each word, in no order. */
  void scanWords(long value, RecordSink sink) throws IOException {
    for (int slot = 0; slot <= slotMask * SLOT_LONGS; slot += SLOT_LONGS) {
      if (NativeMemory.getLong(slots, slot) != FREE) {
        sink.addRecord(
            NativeMemory.getLong(slots, slot), value, NativeMemory.getLong(slots, slot + 1));
      }
    }
  }

  /** Requires an {@code index} that is in the set. */
  int getOrdinal(long index) {
    int slot = findSlot(index >>> WORD_SHIFT);
    return (int) NativeMemory.getLong(slots, slot + 2)
        + Long.bitCount(NativeMemory.getLong(slots, slot + 1) & ~(-1L << index));
  }

  void convertToOrdinals(long[] column, int count) {
    long previous = -1;
    long ordinal = 0;
    for (int index = 0; index < count; index++) {
      if (column[index] != previous) {
        previous = column[index];
        ordinal = getOrdinal(previous);
      }
      column[index] = ordinal;
    }
  }

  @Override
  public void close() {
    buffer.close();
  }

  private void addIndex(long index) {
    long word = index >>> WORD_SHIFT;
    int slot = findSlot(word);
    if (NativeMemory.getLong(slots, slot) == FREE) {
      startWord(slot, word, 0);
    }
    long bits = NativeMemory.getLong(slots, slot + 1);
    indexCount += (int) (~bits >>> index & 1);
    NativeMemory.setLong(slots, slot + 1, bits | 1L << index);
  }

  private void appendWords(RecordBatch words) {
    for (int index = 0; index < words.count; index++) {
      startWord(findSlot(words.keys[index]), words.keys[index], words.weights[index]);
    }
  }

  private void startWord(int slot, long word, long bits) {
    NativeMemory.setLong(slots, slot, word);
    NativeMemory.setLong(slots, slot + 1, bits);
    NativeMemory.setLong(slots, slot + 2, indexCount);
    wordCount++;
    indexCount += Long.bitCount(bits);
  }

  /** Returns the offset of the slot of {@code word}, or of the free slot that it would take. */
  private int findSlot(long word) {
    int slot = (int) (word * multiplier >>> shift);
    for (long stored;
        (stored = NativeMemory.getLong(slots, (long) slot * SLOT_LONGS)) != word
            && stored != FREE; ) {
      slot = (slot + 1) & slotMask;
    }
    return slot * SLOT_LONGS;
  }
}
