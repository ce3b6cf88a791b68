package org.lorvik.engine.preparation.order;

import org.lorvik.engine.memory.BufferManager;

/** An off-heap hash table from uniformly distributed keys to values that are not negative. */
final class KeyMap implements AutoCloseable {
  private static final long FREE = -1;
  private static final int MIN_SLOT_COUNT = 16;

  private final long firstKey;
  private final long keyScale;

  /** A key and its value per slot. The slots are in the order of the keys. */
  private LongArray slots;

  private int slotCount;
  private int size;

  /** Keeps the compiler from removing the loads that prefetch the slots. */
  long prefetchedBits;

  /** A key's distance from {@code firstKey}, times {@code keyScale}, is an unsigned 64-bit hash. */
  KeyMap(BufferManager manager, long firstKey, long keyScale) {
    this.firstKey = firstKey;
    this.keyScale = keyScale;
    slotCount = MIN_SLOT_COUNT;
    slots = new LongArray(manager, 2 * slotCount, FREE);
  }

  /** Makes room for {@code count} keys. Growing later is slow if the keys arrive in order. */
  void reserveEntries(int count) {
    if (count <= slotCount / 3 * 2) {
      return;
    }
    int newSlotCount = Math.multiplyExact(2, count);
    LongArray newSlots =
        new LongArray(slots.getBuffer().getManager(), Math.multiplyExact(2, newSlotCount), FREE);
    try (LongArray oldSlots = slots) {
      slots = newSlots;
      slotCount = newSlotCount;
      size = 0;
      for (int index = 0; index < oldSlots.getLength(); index += 2) {
        if (oldSlots.getValue(index + 1) != FREE) {
          putIfAbsent(oldSlots.getValue(index), oldSlots.getValue(index + 1));
        }
      }
    }
  }

  int getSize() {
    return size;
  }

  /** Loads the slots of the first {@code count} keys, so that their cache misses overlap. */
  void prefetchKeys(long[] keys, int count) {
    long bits = 0;
    for (int index = 0; index < count; index++) {
      bits |= slots.getValue(2 * getHomeSlot(keys[index]));
    }
    prefetchedBits = bits;
  }

  long getOrDefault(long key, long defaultValue) {
    long value = slots.getValue(2 * findSlot(key) + 1);
    return value == FREE ? defaultValue : value;
  }

  /** Returns the value of {@code key}, which is {@code value} if the key is new. */
  long putIfAbsent(long key, long value) {
    int slot = findSlot(key);
    if (slots.getValue(2 * slot + 1) != FREE) {
      return slots.getValue(2 * slot + 1);
    }
    slots.setValue(2 * slot, key);
    slots.setValue(2 * slot + 1, value);
    if (++size > slotCount / 3 * 2) {
      reserveEntries(size);
    }
    return value;
  }

  @Override
  public void close() {
    slots.close();
  }

  private int getHomeSlot(long key) {
    return (int) Math.unsignedMultiplyHigh((key - firstKey) * keyScale, slotCount);
  }

  private int findSlot(long key) {
    int slot = getHomeSlot(key);
    while (slots.getValue(2 * slot) != key && slots.getValue(2 * slot + 1) != FREE) {
      slot = slot + 1 == slotCount ? 0 : slot + 1;
    }
    return slot;
  }
}
