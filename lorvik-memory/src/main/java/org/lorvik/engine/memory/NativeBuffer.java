package org.lorvik.engine.memory;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.job.MemoryLimitException;

/**
 * Uninitialized off-heap bytes with one owner, which must close them after the last access.
 *
 * <p>A complete buffer is <i>sealed</i>, after which it must not change. In the spill file, whose
 * disk may return other bytes, it then has a checksum. With {@link BoundsChecker}, every sealed
 * buffer has one, so that tests find a write to it.
 */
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
  private @Nullable Runnable onDamage;
  private boolean hasChecksum;
  private int checksum;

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
    NativeBuffer slice = new NativeBuffer(address + offset, length, length, null, this);
    slice.onDamage = onDamage;
    return hasChecksum ? slice.sealContent() : slice;
  }

  /** Marks this buffer as spilled. {@code handler} runs on the thread that finds it damaged. */
  NativeBuffer setDamageHandler(Runnable handler) {
    onDamage = handler;
    return this;
  }

  /** Returns whether {@link #sealContent} has any effect. */
  public boolean needsChecksum() {
    return onDamage != null || BoundsChecker.IS_ENABLED;
  }

  /** Seals this buffer and its later slices, unless it is sealed, and returns it. */
  public NativeBuffer sealContent() {
    if (needsChecksum() && !hasChecksum) {
      checksum = computeChecksum();
      hasChecksum = true;
    }
    return this;
  }

  /** Seals this copy of {@code source} with the checksum of the source's bytes, and returns it. */
  NativeBuffer sealCopy(NativeBuffer source) {
    if (needsChecksum()) {
      checksum = source.computeChecksum();
      hasChecksum = true;
    }
    source.verifyContent();
    return this;
  }

  /** Runs the damage handler and throws, if this buffer has changed since it was sealed. */
  public void verifyContent() {
    if (hasChecksum && computeChecksum() != checksum) {
      throw reportDamage();
    }
  }

  /** Runs the damage handler, and returns the exception to throw. */
  public IllegalStateException reportDamage() {
    if (onDamage != null) {
      onDamage.run();
    }
    return new IllegalStateException("wrong checksum of a buffer of " + size + " bytes");
  }

  /** Verifies this buffer, and allows changes again. */
  public void unsealContent() {
    verifyContent();
    hasChecksum = false;
  }

  /** Returns all bytes, after {@link #verifyContent}. */
  public MemorySegment getSegment() {
    verifyContent();
    return NativeMemory.getSegment(address, size);
  }

  @Override
  public void close() {
    if (closed) {
      throw new IllegalStateException("buffer of " + size + " bytes is already closed");
    }
    if (BoundsChecker.IS_ENABLED && onDamage == null) {
      verifyContent();
    }
    closed = true;
    releaseReference();
  }

  private int computeChecksum() {
    return NativeMemory.computeChecksum(NativeMemory.getSegment(address, size));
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
