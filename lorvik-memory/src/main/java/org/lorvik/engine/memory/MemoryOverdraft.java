package org.lorvik.engine.memory;

import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.job.MemoryLimitException;

/**
 * Grants and reports the allocations that exceed a worker's limits. A superstep changes its
 * partitions in place, so a failed allocation would lose them (journal/memory-overdraft.md). Like
 * the memory limit, an enabled overdraft applies to the whole process. Thread-safe.
 */
public final class MemoryOverdraft {
  // The memory beyond the limit that is used if the spill file cannot grow.
  private static final int EXCESS_DIVISOR = 8;
  private static final long MIN_EXCESS_BYTES = 32 << 20;
  private static final AtomicReference<@Nullable MemoryOverdraft> ENABLED = new AtomicReference<>();

  private final BufferPool pool;
  private final Consumer<MemoryLimitException> listener;
  private final Consumer<MemoryLimitException> spillListener;
  // Guarded by the pool's monitor.
  private long spilledLongLivedBytes;

  /**
   * The listeners run on the allocating thread, and must not block. {@code spillListener} is called
   * if long-lived buffers exceed the memory, and {@code listener} if the spill file cannot hold the
   * excess within its limit.
   */
  public MemoryOverdraft(
      BufferPool pool,
      Consumer<MemoryLimitException> listener,
      Consumer<MemoryLimitException> spillListener) {
    this.spillListener = spillListener;
    this.pool = pool;
    this.listener = listener;
  }

  public static @Nullable MemoryOverdraft getEnabled() {
    return ENABLED.get();
  }

  /** Replaces the process's overdraft. With null, allocations beyond the limits fail. */
  public static void setEnabled(@Nullable MemoryOverdraft overdraft) {
    ENABLED.set(overdraft);
  }

  /** Does nothing if another overdraft has replaced this one. */
  public void disableOverdraft() {
    ENABLED.compareAndSet(this, null);
  }

  /**
   * Allocates a long-lived buffer that the allocator has refused. That is reported only if such
   * buffers alone exceed the limit, since the pool's could have spilled instead.
   */
  NativeBuffer allocateLongLived(long size) {
    synchronized (pool) {
      pool.freeUnusedMemory();
      SpillFile file = pool.getSpillFile();
      if (file != null && !NativeAllocator.canAllocateBytes(size)) {
        long requiredBytes =
            NativeAllocator.getAllocatedBytes()
                - pool.getMemoryBytes()
                + spilledLongLivedBytes
                + size;
        if (requiredBytes > NativeAllocator.getLimitBytes()) {
          spillListener.accept(
              NativeAllocator.createException(requiredBytes, NativeAllocator.getLimitBytes()));
        }
        long capacity = BufferPool.roundCapacity(size);
        long address = trySpillBlock(file, capacity);
        if (address != 0) {
          spilledLongLivedBytes += size;
          return pool.markSpilled(
              new NativeBuffer(
                  address, capacity, size, (_, _) -> recycleLongLived(address, capacity, size)));
        }
      }
    }
    return new NativeBuffer(allocateBytes(size), size, size, null);
  }

  /** Returns a block of {@code file}, or 0. The caller holds the pool's monitor. */
  long trySpillBlock(SpillFile file, long capacity) {
    try {
      return file.acquireBlock(capacity);
    } catch (MemoryLimitException refusal) {
      listener.accept(refusal);
    }
    try {
      // Adopted shards may have filled the memory and the file, and the others may need as much.
      return file.acquireBlock(
          capacity,
          (long) (2.0 * (double) file.getLimitBytes() + (double) NativeAllocator.getLimitBytes()));
    } catch (MemoryLimitException _) {
      return 0;
    }
  }

  long allocateBytes(long size) {
    try {
      return NativeAllocator.allocateBytes(size);
    } catch (MemoryLimitException refusal) {
      listener.accept(refusal);
      long limit = NativeAllocator.getLimitBytes();
      return NativeAllocator.allocateBytes(
          size, limit + Math.max(MIN_EXCESS_BYTES, limit / EXCESS_DIVISOR));
    }
  }

  private void recycleLongLived(long address, long capacity, long size) {
    synchronized (pool) {
      spilledLongLivedBytes -= size;
      pool.recycleBlock(address, capacity);
    }
  }
}
