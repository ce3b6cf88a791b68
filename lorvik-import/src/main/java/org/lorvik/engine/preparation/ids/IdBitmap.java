package org.lorvik.engine.preparation.ids;

import java.io.IOException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.preparation.task.TaskBounds;

/** A growing off-heap set of small ids, which can also number them in ascending order. */
public final class IdBitmap implements AutoCloseable {
  private static final int MAX_IDS_PER_EDGE = 16;
  private static final long MIN_ID_LIMIT = 1 << 24;
  // Keeps the index of an entry within int32.
  private static final long MAX_ID_LIMIT = 1L << 36;

  private final BufferManager manager;
  private NativeBuffer entries;
  private long address;
  private long entryCount;

  /** Per entry of 64 bits, the number of ids before it. Null if each id is its own index. */
  private @Nullable NativeBuffer counts;

  public IdBitmap(BufferManager manager) {
    this.manager = manager;
    entries = manager.allocateBuffer(0);
  }

  /** Returns the limit of ids whose bitmap takes a small part of each task's time and memory. */
  public static long chooseIdLimit(TaskContext context, long edgeCount) {
    long edgesPerTask = edgeCount / TaskBounds.chooseTaskCount(context, edgeCount);
    return Math.min(
        context.taskMemoryBytes() / 4,
        Math.clamp(MAX_IDS_PER_EDGE * edgesPerTask, MIN_ID_LIMIT, MAX_ID_LIMIT));
  }

  /** Returns false, and adds nothing, unless every id is from 0 up to {@code idLimit}. */
  public boolean tryAddIds(long[] ids, int count, long idLimit) {
    long maxEntry = findMaxEntry(ids, count);
    if (maxEntry >= idLimit / Long.SIZE) {
      return false;
    }
    reserveEntry(maxEntry);
    setBits(ids, count);
    return true;
  }

  /**
   * Adds the words of the task's bitmap runs that cover the ids from {@code minId} to {@code
   * maxId}.
   */
  public void readWords(PreparationTask task, long minId, long maxId) throws IOException {
    long[] bounds = {minId & -Long.SIZE, Math.min(maxId, Long.MAX_VALUE - 1) + 1};
    try (ShuffleReader reader =
        new ShuffleReader(task, task.getState().getBitmapRunsList(), bounds, 0, 1)) {
      reader.readRecords(
          0,
          (firstId, bits, _) -> {
            reserveEntry(firstId >>> 6);
            addWord((int) (firstId >>> 6), bits);
          });
    }
  }

  /** Passes a record (first id, bits) for each word that is not 0 to {@code sink}. */
  public void scanWords(RecordSink sink) throws IOException {
    for (long entry = 0; entry < entryCount; entry++) {
      long bits = NativeMemory.getLong(address, entry);
      if (bits != 0) {
        sink.addRecord(entry * Long.SIZE, bits, RecordSink.UNIT_WEIGHT);
      }
    }
  }

  /** Prepares {@link #convertIdsToIndexes}. No id may be added afterwards. */
  public void numberIds() {
    NativeBuffer buffer = manager.allocateBuffer(entries.getSize());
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

  /** Replaces each id by the number of ids below it. */
  public void convertIdsToIndexes(long[] ids, int count) {
    if (counts == null) {
      return;
    }
    long countsAddress = counts.getAddress();
    for (int index = 0; index < count; index++) {
      long id = ids[index];
      int entry = (int) (id >>> 6);
      ids[index] =
          NativeMemory.getLong(countsAddress, entry)
              + Long.bitCount(NativeMemory.getLong(address, entry) & ((1L << id) - 1));
    }
  }

  /** Passes the ids from {@code firstId} up to {@code endId} to {@code consumer}, ascending. */
  public void forEachId(long firstId, long endId, LongConsumer consumer) {
    long endEntry = Math.min(entryCount, (endId >> 6) + 1);
    for (long entry = Math.max(0, firstId >> 6); entry < endEntry; entry++) {
      for (long bits = NativeMemory.getLong(address, entry); bits != 0; bits &= bits - 1) {
        long id = entry * Long.SIZE + Long.numberOfTrailingZeros(bits);
        if (id >= firstId && id < endId) {
          consumer.accept(id);
        }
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

  private static long findMaxEntry(long[] ids, int count) {
    long maxEntry = 0;
    for (int index = 0; index < count; index++) {
      maxEntry = Math.max(maxEntry, ids[index] >>> 6);
    }
    return maxEntry;
  }

  private void setBits(long[] ids, int count) {
    for (int index = 0; index < count; index++) {
      addWord((int) (ids[index] >>> 6), 1L << ids[index]);
    }
  }

  private void addWord(int entry, long bits) {
    NativeMemory.setLong(address, entry, NativeMemory.getLong(address, entry) | bits);
  }

  private void reserveEntry(long entry) {
    if (entry < entryCount) {
      return;
    }
    long newEntryCount = entry + entry / 4 + 1;
    NativeBuffer larger = manager.allocateBuffer(newEntryCount * Long.BYTES);
    larger.getSegment().copyFrom(entries.getSegment()).asSlice(entries.getSize()).fill((byte) 0);
    entries.close();
    entries = larger;
    address = larger.getAddress();
    entryCount = newEntryCount;
  }
}
