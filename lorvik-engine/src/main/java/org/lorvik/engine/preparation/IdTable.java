package org.lorvik.engine.preparation;

import java.util.concurrent.ThreadLocalRandom;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.sort.RadixSort;
import org.lorvik.engine.preparation.sort.RecordBatch;

/** Numbers distinct integer ids in the order of their first occurrence, off the heap. */
final class IdTable implements AutoCloseable {
  private static final int INITIAL_SLOT_COUNT = 4 * RecordBatch.CAPACITY;
  private static final long SLOT_BYTES = 2 * Long.BYTES;

  /** Keeps an input from causing collisions. No stored byte depends on it. */
  private final long seed = ThreadLocalRandom.current().nextLong();

  private final int[] firstSlots = new int[RecordBatch.CAPACITY];

  /** Per slot: an id, and its number plus 1, which is 0 in a free slot. At most half are used. */
  private NativeBuffer slots = NativeBuffer.allocate(0);

  private int slotCount;
  private int idCount;

  /** Keeps the compiler from removing the loads that prefetch the slots. */
  long prefetchedBits;

  int getIdCount() {
    return idCount;
  }

  /** Returns whether the table must grow before it takes {@code count} more ids. */
  boolean requiresGrowth(int count) {
    return idCount + count > slotCount / 2;
  }

  /** Returns the peak memory of the next growth. */
  long getGrowthBytes() {
    return 3 * slots.getSize();
  }

  /** Replaces each id by its number. */
  void convertIdsToNumbers(long[] ids, int count) {
    if (requiresGrowth(count)) {
      growSlots();
    }
    // Independent loads overlap their cache misses, which the branches of the probes would prevent.
    computeFirstSlots(ids, count);
    prefetchSlots(count);
    long address = slots.getAddress();
    for (int index = 0; index < count; index++) {
      long slot = findSlot(address, firstSlots[index], ids[index]);
      if (NativeMemory.getLong(slot, 1) == 0) {
        NativeMemory.setLong(slot, 0, ids[index]);
        NativeMemory.setLong(slot, 1, ++idCount);
      }
      ids[index] = NativeMemory.getLong(slot, 1) - 1;
    }
  }

  /** Prepares {@link #getId} and {@link #getNumber}. No id may be added until {@link #clearIds}. */
  void sortIds() {
    compactSlots();
    long address = slots.getAddress();
    new RadixSort(2, 1).sortRecords(address, address + idCount * SLOT_BYTES, idCount);
  }

  long getId(int rank) {
    return NativeMemory.getLong(slots.getAddress() + rank * SLOT_BYTES, 0);
  }

  long getNumber(int rank) {
    return NativeMemory.getLong(slots.getAddress() + rank * SLOT_BYTES, 1) - 1;
  }

  void clearIds() {
    NativeMemory.fillLongs(slots.getAddress(), 2 * slotCount, 0);
    idCount = 0;
  }

  @Override
  public void close() {
    slots.close();
  }

  private void computeFirstSlots(long[] ids, int count) {
    for (int index = 0; index < count; index++) {
      firstSlots[index] = getFirstSlot(ids[index]);
    }
  }

  private void prefetchSlots(int count) {
    long address = slots.getAddress();
    long bits = 0;
    for (int index = 0; index < count; index++) {
      bits |= NativeMemory.getLong(address + firstSlots[index] * SLOT_BYTES, 1);
    }
    prefetchedBits = bits;
  }

  /** Uses the high bits of the hash, so that growth writes the slots nearly in order. */
  private int getFirstSlot(long id) {
    return (int) ((PartitionSampler.mixBits(id ^ seed) >>> 32) * slotCount >>> 32);
  }

  /** Returns the address of the slot that has {@code id}, or of the first free one. */
  private long findSlot(long address, int firstSlot, long id) {
    for (int index = firstSlot; ; index = (index + 1) & (slotCount - 1)) {
      long slot = address + index * SLOT_BYTES;
      if (NativeMemory.getLong(slot, 0) == id || NativeMemory.getLong(slot, 1) == 0) {
        return slot;
      }
    }
  }

  /** Moves the used slots to the start of the table. */
  private void compactSlots() {
    long source = slots.getAddress();
    long target = source;
    for (int index = 0; index < slotCount; index++, source += SLOT_BYTES) {
      long numberPlusOne = NativeMemory.getLong(source, 1);
      NativeMemory.setLong(target, 0, NativeMemory.getLong(source, 0));
      NativeMemory.setLong(target, 1, numberPlusOne);
      target += (-numberPlusOne >> 63) & SLOT_BYTES;
    }
  }

  private void growSlots() {
    compactSlots();
    slotCount = Math.max(INITIAL_SLOT_COUNT, 2 * slotCount);
    NativeBuffer larger = NativeBuffer.allocateLongs(2 * slotCount, 0);
    for (int index = 0; index < idCount; index++) {
      long id = getId(index);
      long slot = findSlot(larger.getAddress(), getFirstSlot(id), id);
      NativeMemory.setLong(slot, 0, id);
      NativeMemory.setLong(slot, 1, getNumber(index) + 1);
    }
    slots.close();
    slots = larger;
  }
}
