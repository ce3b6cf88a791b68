package org.lorvik.engine.preparation;

import java.io.IOException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

/** A growing off-heap set of small ids, which can also number them in ascending order. */
final class IdBitmap implements AutoCloseable {
  private static final int MAX_IDS_PER_EDGE = 16;
  private static final long MIN_ID_LIMIT = 1 << 24;

  private NativeBuffer entries = NativeBuffer.allocate(0);
  private long address;
  private long entryCount;

  /** Per entry of 64 bits, the number of ids before it. Null if each id is its own index. */
  private @Nullable NativeBuffer counts;

  /** Returns the limit of ids whose bitmap takes a small part of each task's time and memory. */
  static long chooseIdLimit(TaskContext context, long edgeCount) {
    long edgesPerTask = edgeCount / TaskBounds.chooseTaskCount(context, edgeCount);
    return Math.min(
        context.taskMemoryBytes() / 4, Math.max(MIN_ID_LIMIT, MAX_IDS_PER_EDGE * edgesPerTask));
  }

  void addId(long id) {
    addWord(id >>> 6, 1L << id);
  }

  /** Adds the records that a {@link WordWriter} wrote, and numbers the ids. */
  void readWords(PreparationTask task) throws IOException {
    try (ShuffleReader reader = new ShuffleReader(task, task.getState().getIdRunsList())) {
      reader.readPartition(0, (entry, bits, _) -> addWord(entry, bits));
    }
    NativeBuffer buffer = NativeBuffer.allocate(entries.getSize());
    long count = 0;
    long endId = 0;
    for (long entry = 0; entry < entryCount; entry++) {
      long bits = NativeMemory.getLong(address, entry);
      NativeMemory.setLong(buffer.getAddress(), entry, count);
      count += Long.bitCount(bits);
      endId = bits == 0 ? endId : (entry + 1) * Long.SIZE - Long.numberOfLeadingZeros(bits);
    }
    if (count == endId) {
      buffer.close();
    } else {
      counts = buffer;
    }
  }

  /** Returns the number of ids below {@code id}, which {@link #readWords} has added. */
  long getIndex(long id) {
    return counts == null
        ? id
        : NativeMemory.getLong(counts.getAddress(), id >>> 6)
            + Long.bitCount(NativeMemory.getLong(address, id >>> 6) & ((1L << id) - 1));
  }

  void forEachId(LongConsumer consumer) {
    for (long entry = 0; entry < entryCount; entry++) {
      long bits = NativeMemory.getLong(address, entry);
      for (; bits != 0; bits &= bits - 1) {
        consumer.accept(entry * Long.SIZE + Long.numberOfTrailingZeros(bits));
      }
    }
  }

  @Override
  public void close() {
    entries.close();
    if (counts != null) {
      counts.close();
    }
  }

  private void addWord(long entry, long bits) {
    if (entry >= entryCount) {
      growEntries(entry + entry / 4 + 1);
    }
    NativeMemory.setLong(address, entry, NativeMemory.getLong(address, entry) | bits);
  }

  private void growEntries(long newEntryCount) {
    NativeBuffer larger = NativeBuffer.allocate(newEntryCount * Long.BYTES);
    larger.getSegment().copyFrom(entries.getSegment()).asSlice(entries.getSize()).fill((byte) 0);
    entries.close();
    entries = larger;
    address = larger.getAddress();
    entryCount = newEntryCount;
  }

  /**
   * Converts ascending ids to records (id / 64, bits), of which a full one takes a byte in a run.
   */
  static final class WordWriter {
    private final RecordSink sink;
    private long entry;
    private long bits;

    WordWriter(RecordSink sink) {
      this.sink = sink;
    }

    void addId(long id) throws IOException {
      if (id >>> 6 != entry) {
        flushWord();
        entry = id >>> 6;
      }
      bits |= 1L << id;
    }

    void flushWord() throws IOException {
      if (bits != 0) {
        sink.addRecord(entry, bits, RecordSink.UNIT_WEIGHT);
        bits = 0;
      }
    }
  }
}
