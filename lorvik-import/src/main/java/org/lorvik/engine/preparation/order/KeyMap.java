package org.lorvik.engine.preparation.order;

import org.lorvik.engine.memory.BufferManager;

/**
 * An off-heap hash table for the keys of some consecutive buckets. Its slots are in the order of
 * the keys, so the accesses to one bucket stay in the cache.
 */
final class KeyMap implements AutoCloseable {
  private static final long FREE = -1;
  private static final int MIN_SLOT_COUNT = 16;

  private final BufferManager manager;
  private final int bucketBits;
  // A key and its value per slot.
  private LongArray slots;
  private int slotCount;
  private int size;
  private long firstKey;
  private long keyCount;
  private double slotsPerKey;

  KeyMap(BufferManager manager, int bucketBits) {
    this.manager = manager;
    slots = new LongArray(manager, 0);
    this.bucketBits = bucketBits;
  }

  /** Empties the table. It grows beyond {@code expectedSize}, but slowly for ordered buckets. */
  KeyMap resetBuckets(int firstBucket, int endBucket, int expectedSize) {
    firstKey = VertexKeys.getFirstKey(firstBucket, bucketBits);
    keyCount = VertexKeys.getFirstKey(endBucket, bucketBits) - firstKey;
    clearSlots(Math.max(MIN_SLOT_COUNT, 2 * expectedSize + expectedSize / 2));
    return this;
  }

  int getSize() {
    return size;
  }

  long getOrDefault(long key, long defaultValue) {
    int slot = findSlot(key);
    return slots.getValue(2 * slot) == FREE ? defaultValue : slots.getValue(2 * slot + 1);
  }

  /** Returns the value of {@code key}, which is {@code value} if the key is new. */
  long putIfAbsent(long key, long value) {
    int slot = findSlot(key);
    if (slots.getValue(2 * slot) != FREE) {
      return slots.getValue(2 * slot + 1);
    }
    slots.setValue(2 * slot, key);
    slots.setValue(2 * slot + 1, value);
    if (++size > slotCount / 2) {
      growTable();
    }
    return value;
  }

  @Override
  public void close() {
    slots.close();
  }

  private int findSlot(long key) {
    int slot = (int) ((double) (key - firstKey) * slotsPerKey);
    for (long other = slots.getValue(2 * slot);
        other != key && other != FREE;
        other = slots.getValue(2 * slot)) {
      slot = slot + 1 == slotCount ? 0 : slot + 1;
    }
    return slot;
  }

  private void clearSlots(int newSlotCount) {
    slots.reserveLength(Math.multiplyExact(2, newSlotCount));
    slots.fillValues(0, 2 * newSlotCount, FREE);
    slotCount = newSlotCount;
    slotsPerKey = (double) (slotCount - 1) / (double) keyCount;
    size = 0;
  }

  private void growTable() {
    int oldSlotCount = slotCount;
    LongArray newSlots = new LongArray(manager, 0);
    try (LongArray oldSlots = slots) {
      slots = newSlots;
      clearSlots(2 * oldSlotCount);
      for (int slot = 0; slot < oldSlotCount; slot++) {
        if (oldSlots.getValue(2 * slot) != FREE) {
          putIfAbsent(oldSlots.getValue(2 * slot), oldSlots.getValue(2 * slot + 1));
        }
      }
    }
  }
}
