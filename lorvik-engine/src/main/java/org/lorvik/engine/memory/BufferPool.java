package org.lorvik.engine.memory;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/** Reuses short-lived buffers, which avoids page faults in every superstep. Thread-safe. */
public final class BufferPool {
  private static final long MIN_CAPACITY = 256;

  private final Map<Long, ArrayDeque<Long>> freeAddressesByCapacity = new HashMap<>();

  /** Returns an uninitialized buffer. Closing it returns it to this pool. */
  public NativeBuffer acquireBuffer(long size) {
    long capacity = Long.highestOneBit(Math.max(size, MIN_CAPACITY) * 2 - 1);
    Long address;
    synchronized (this) {
      address = getFreeAddresses(capacity).pollLast();
    }
    if (address == null && !NativeAllocator.canAllocateBytes(capacity)) {
      // Buffers of other sizes must not fail a job.
      freeUnusedBuffers();
    }
    return new NativeBuffer(
        address != null ? address : NativeAllocator.allocateBytes(capacity), capacity, size, this);
  }

  /** Takes a truncated buffer, and returns it or a copy in a smaller block. */
  public NativeBuffer shrinkBuffer(NativeBuffer buffer) {
    if (Math.max(buffer.getSize(), MIN_CAPACITY) * 2 > buffer.getCapacity()) {
      return buffer;
    }
    try (buffer) {
      NativeBuffer copy = acquireBuffer(buffer.getSize());
      NativeMemory.copyBytes(buffer.getAddress(), copy.getAddress(), buffer.getSize());
      return copy;
    }
  }

  /** Frees the buffers that are not in use. */
  public synchronized void freeUnusedBuffers() {
    freeAddressesByCapacity.forEach(
        (capacity, addresses) ->
            addresses.forEach(address -> NativeAllocator.freeBytes(address, capacity)));
    freeAddressesByCapacity.clear();
  }

  synchronized void recycleBlock(long address, long capacity) {
    getFreeAddresses(capacity).addLast(address);
  }

  private ArrayDeque<Long> getFreeAddresses(long capacity) {
    return freeAddressesByCapacity.computeIfAbsent(capacity, _ -> new ArrayDeque<>());
  }
}
