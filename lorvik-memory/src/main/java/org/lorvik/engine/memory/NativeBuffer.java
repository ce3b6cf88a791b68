package org.lorvik.engine.memory;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.job.MemoryLimitException;

/** Uninitialized off-heap bytes with one owner, which must close them after the last access. */
public final class NativeBuffer implements AutoCloseable {
  /** Takes back the block of a closed buffer. */
  interface Recycler {
    void recycleBlock(long address, long capacity);
  }

  private static final long EMPTY_ADDRESS =
      Arena.global().allocate(NativeAllocator.PADDING_BYTES).address();

  private final long address;
  private final long capacity;
  private final @Nullable Recycler recycler;
  // The buffer whose memory this one is a slice of.
  private final @Nullable NativeBuffer parent;
  // This buffer and its open slices.
  private int referenceCount = 1;
  private long size;
  private boolean closed;

  NativeBuffer(long address, long capacity, long size, @Nullable Recycler recycler) {
    this(address, capacity, size, recycler, /* parent= */ null);
    BoundsChecker.addRange(address, size);
  }

  private NativeBuffer(
      long address,
      long capacity,
      long size,
      @Nullable Recycler recycler,
      @Nullable NativeBuffer parent) {
    this.parent = parent;
    this.address = address;
    this.capacity = capacity;
    this.size = size;
    this.recycler = recycler;
  }

  /** Allocates a long-lived buffer. Short-lived ones come from a {@link BufferPool}. */
  public static NativeBuffer allocate(long size) {
    try {
      return new NativeBuffer(NativeAllocator.allocateBytes(size), size, size, null);
    } catch (MemoryLimitException refusal) {
      MemoryOverdraft overdraft = MemoryOverdraft.getEnabled();
      if (OptionalAllocations.isActive()) {
        throw refusal;
      }
      if (overdraft == null) {
        BufferPool.trimProcessPool();
        return new NativeBuffer(NativeAllocator.allocateBytes(size), size, size, null);
      }
      return overdraft.allocateLongLived(size);
    }
  }

  /** Returns a buffer without memory, so that no limit can refuse it. */
  public static NativeBuffer createEmpty() {
    return new NativeBuffer(EMPTY_ADDRESS, 0, 0, (_, _) -> {});
  }

  /** Allocates {@code count} longs that equal {@code value}. */
  public static NativeBuffer allocateLongs(int count, long value) {
    NativeBuffer buffer = allocate((long) count * Long.BYTES);
    NativeMemory.fillLongs(buffer.address, count, value);
    return buffer;
  }

  public long getAddress() {
    return address;
  }

  public long getSize() {
    return size;
  }

  long getCapacity() {
    return capacity;
  }

  /** Reduces the size to the bytes that were written. */
  public void truncateSize(long newSize) {
    size = Objects.checkIndex(newSize, size + 1);
  }

  /** Returns a view of some bytes, which keeps the memory allocated until it is closed too. */
  public synchronized NativeBuffer createSlice(long offset, long length) {
    Objects.checkFromIndexSize(offset, length, size);
    referenceCount++;
    return new NativeBuffer(address + offset, length, length, null, this);
  }

  public MemorySegment getSegment() {
    return NativeMemory.getSegment(address, size);
  }

  @Override
  public void close() {
    if (closed) {
      throw new IllegalStateException("buffer of " + size + " bytes is already closed");
    }
    closed = true;
    releaseReference();
  }

  private synchronized void releaseReference() {
    if (--referenceCount > 0) {
      return;
    }
    if (parent == null && address != EMPTY_ADDRESS) {
      BoundsChecker.removeRange(address);
    }
    if (parent != null) {
      parent.releaseReference();
    } else if (recycler == null) {
      NativeAllocator.freeBytes(address, capacity);
    } else {
      recycler.recycleBlock(address, capacity);
    }
  }
}
