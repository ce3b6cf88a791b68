package org.lorvik.engine.memory;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Reuses short-lived buffers, which avoids page faults in every superstep. Thread-safe. */
public final class BufferPool {
  private static final long MIN_CAPACITY = 256;
  // This share of the memory limit is left to scratch space, which cannot spill.
  private static final int RESERVE_DIVISOR = 10;

  private static volatile @Nullable BufferPool processPool;

  private final Map<Long, ArrayDeque<Long>> freeAddressesByCapacity = new HashMap<>();

  private final NativeBuffer.Recycler recycler = this::recycleBlock;
  // The blocks outside the spill file, used or not.
  private final AtomicLong memoryBytes = new AtomicLong();
  private final @Nullable SpillFile spillFile;
  private final Runnable onDamage;

  /** Creates a pool whose requests fail once the memory limit is reached. */
  public BufferPool() {
    this.spillFile = null;
    this.onDamage = () -> {};
  }

  /**
   * Creates a pool that uses a file of up to {@code maxSpillBytes} when memory is nearly full.
   *
   * @param onDamage runs on any thread that finds a wrong checksum in that file
   */
  public BufferPool(Path spillPath, long maxSpillBytes, Runnable onDamage) {
    this.onDamage = onDamage;
    this.spillFile = new SpillFile(spillPath, maxSpillBytes);
  }

  /** Selects the pool whose unused buffers are freed before a long-lived buffer is refused. */
  public static void setProcessPool(@Nullable BufferPool pool) {
    processPool = pool;
  }

  static void trimProcessPool() {
    BufferPool pool = processPool;
    if (pool != null) {
      pool.freeUnusedMemory();
    }
  }

  /** Returns an uninitialized buffer. Closing it returns it to this pool. */
  public NativeBuffer acquireBuffer(long size) {
    long capacity = roundCapacity(size);
    Long address;
    synchronized (this) {
      address = getFreeAddresses(capacity).pollLast();
    }
    return address != null
        ? new NativeBuffer(address, capacity, size, recycler)
        : allocateBuffer(capacity, size);
  }

  /** Takes a truncated buffer, and returns it or a copy in a smaller block, sealed. */
  public NativeBuffer shrinkBuffer(NativeBuffer buffer) {
    if (Math.max(buffer.getSize(), MIN_CAPACITY) * 2 > buffer.getCapacity()) {
      return buffer.sealContent();
    }
    try (buffer) {
      return copyBuffer(buffer);
    }
  }

  /** Returns a new, sealed buffer with the same bytes. */
  public NativeBuffer copyBuffer(NativeBuffer buffer) {
    NativeBuffer copy = acquireBuffer(buffer.getSize());
    NativeMemory.copyBytes(buffer.getAddress(), copy.getAddress(), buffer.getSize());
    return copy.sealCopy(buffer);
  }

  /** Frees the buffers that are not in use. */
  public synchronized void freeUnusedBuffers() {
    freeUnusedMemory();
    if (spillFile != null) {
      spillFile.deleteIfUnused();
    }
  }

  synchronized void recycleBlock(long address, long capacity) {
    if (spillFile == null || !spillFile.recycleBlock(address, capacity)) {
      getFreeAddresses(capacity).addLast(address);
    }
  }

  static long roundCapacity(long size) {
    return Long.highestOneBit(Math.max(size, MIN_CAPACITY) * 2 - 1);
  }

  long getMemoryBytes() {
    return memoryBytes.get();
  }

  /** Returns the spill file, which this pool's monitor guards. */
  @Nullable SpillFile getSpillFile() {
    return spillFile;
  }

  NativeBuffer markSpilled(NativeBuffer buffer) {
    return buffer.setDamageHandler(onDamage);
  }

  synchronized void freeUnusedMemory() {
    freeAddressesByCapacity.forEach(
        (capacity, addresses) -> {
          addresses.forEach(address -> NativeAllocator.freeBytes(address, capacity));
          memoryBytes.addAndGet(-capacity * addresses.size());
        });
    freeAddressesByCapacity.clear();
  }

  /** Synchronized, so that no other request takes the memory between the check and its use. */
  private synchronized NativeBuffer allocateBuffer(long capacity, long size) {
    MemoryOverdraft overdraft = MemoryOverdraft.getEnabled();
    long requiredBytes =
        capacity + (spillFile == null ? 0 : NativeAllocator.getLimitBytes() / RESERVE_DIVISOR);
    if (!NativeAllocator.canAllocateBytes(requiredBytes)) {
      // Buffers of other sizes must not fail a job.
      freeUnusedMemory();
      if (OptionalAllocations.isActive() && !NativeAllocator.canAllocateBytes(requiredBytes)) {
        throw NativeAllocator.createException(
            NativeAllocator.getAllocatedBytes() + requiredBytes, NativeAllocator.getLimitBytes());
      }
      if (spillFile != null && !NativeAllocator.canAllocateBytes(requiredBytes)) {
        long address =
            overdraft == null
                ? spillFile.acquireBlock(capacity)
                : overdraft.trySpillBlock(spillFile, capacity);
        if (address != 0) {
          return markSpilled(new NativeBuffer(address, capacity, size, recycler));
        }
      }
    }
    long address =
        overdraft == null || OptionalAllocations.isActive()
            ? NativeAllocator.allocateBytes(capacity)
            : overdraft.allocateBytes(capacity);
    memoryBytes.addAndGet(capacity);
    return new NativeBuffer(address, capacity, size, recycler);
  }

  private ArrayDeque<Long> getFreeAddresses(long capacity) {
    return freeAddressesByCapacity.computeIfAbsent(capacity, _ -> new ArrayDeque<>());
  }
}
