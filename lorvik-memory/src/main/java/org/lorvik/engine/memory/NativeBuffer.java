package org.lorvik.engine.memory;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Uninitialized off-heap bytes with one owner, which must close them after the last access. Closing
 * needs no pin and does no I/O.
 *
 * <p>A complete buffer is <i>sealed</i>, after which it must not change. Its copy on disk then
 * stays valid, so it is written at most once. With {@link BoundsChecker}, a sealed buffer has a
 * checksum, so that tests find a write to it.
 */
public final class NativeBuffer extends Pinnable implements AutoCloseable {
  private static final long EMPTY_ADDRESS =
      Arena.global().allocate(NativeAllocator.PADDING_BYTES).address();

  // Null if this buffer has no memory.
  final @Nullable Block block;
  // Guarded by the manager's lock.
  @Nullable BufferGroup group;
  boolean isClosed;
  private final long address;
  private final boolean isSlice;
  private long size;
  private boolean hasChecksum;
  private int checksum;

  NativeBuffer(
      BufferManager manager, @Nullable Block block, long address, long size, boolean isSlice) {
    super(manager);
    this.block = block;
    this.address = address;
    this.size = size;
    this.isSlice = isSlice;
  }

  /** Allocates a long-lived buffer from {@link BufferManager#getProcessManager}. */
  public static NativeBuffer allocate(long size) {
    return BufferManager.getProcessManager().allocateBuffer(size);
  }

  /** Returns a buffer without memory, so that no limit can refuse it. */
  public static NativeBuffer createEmpty() {
    return new NativeBuffer(
        BufferManager.getProcessManager(), null, EMPTY_ADDRESS, 0, /* isSlice= */ false);
  }

  /** Allocates {@code count} longs that equal {@code value}. */
  public static NativeBuffer allocateLongs(int count, long value) {
    return BufferManager.getProcessManager().allocateLongs(count, value);
  }

  /** Returns the address, which eviction does not change. */
  public long getAddress() {
    return address;
  }

  /** Returns whether this buffer is closed. Only its owner may call it. */
  public boolean isClosed() {
    return isClosed;
  }

  public long getSize() {
    return size;
  }

  /** Returns the memory that a pin of this buffer occupies. */
  public long getCapacity() {
    return block == null ? 0 : block.capacity;
  }

  /** Reduces the size of this pinned, unsealed buffer to the bytes that were written. */
  public void truncateSize(long newSize) {
    size = Objects.checkIndex(newSize, size + 1);
    if (block != null && !isSlice && !block.hasCopy()) {
      block.size = size;
    }
  }

  /**
   * Returns a view of some bytes of this pinned buffer, with one pin. The whole memory stays
   * allocated until the view is closed too, and resident while the view is pinned.
   */
  public NativeBuffer createSlice(long offset, long length) {
    Objects.checkFromIndexSize(offset, length, size);
    if (block != null) {
      manager.addReference(block);
    }
    NativeBuffer slice =
        new NativeBuffer(manager, block, address + offset, length, /* isSlice= */ true);
    return hasChecksum ? slice.sealContent() : slice;
  }

  /** Seals this pinned buffer and its later slices, unless it is sealed, and returns it. */
  public NativeBuffer sealContent() {
    if (block != null && !isSlice) {
      block.isSealed = true;
    }
    if (BoundsChecker.IS_ENABLED && !hasChecksum) {
      checksum = NativeMemory.computeChecksum(getSegment());
      hasChecksum = true;
    }
    return this;
  }

  /** Allows changes of this pinned buffer again, and discards its copy on disk. */
  public void unsealContent() {
    checkSealedContent();
    hasChecksum = false;
    if (block != null) {
      block.isSealed = false;
      block.wasUnsealed = true;
      if (block.hasCopy()) {
        manager.store.discardCopy(block);
      }
    }
  }

  /** Returns whether this pinned buffer could be evicted without a write. */
  public boolean hasDiskCopy() {
    return block != null && block.hasCopy();
  }

  /** Returns all bytes of this pinned buffer. */
  public MemorySegment getSegment() {
    return NativeMemory.getSegment(address, size);
  }

  /** Fills {@code destination} with the bytes from {@code offset}, under a pin of its own. */
  public void readBytes(long offset, MemorySegment destination) {
    pin();
    try {
      destination.copyFrom(getSegment().asSlice(offset, destination.byteSize()));
    } finally {
      unpin();
    }
  }

  @Override
  public void close() {
    manager.closeBuffer(this);
  }

  /** With {@link BoundsChecker}, throws if this pinned buffer has changed since it was sealed. */
  void checkSealedContent() {
    if (hasChecksum
        && block != null
        && block.state == Block.State.RESIDENT
        && NativeMemory.computeChecksum(getSegment()) != checksum) {
      throw new IllegalStateException("wrong checksum of a sealed buffer of " + size + " bytes");
    }
  }

  @Override
  void pinContent() {
    if (block != null && !isClosed) {
      manager.store.pinBlock(block);
    }
  }

  @Override
  void unpinContent() {
    if (block != null && !isClosed) {
      checkSealedContent();
      manager.store.unpinBlock(block);
    }
  }

  @Override
  void forEachBlock(Consumer<Block> action) {
    if (block != null && !isClosed) {
      action.accept(block);
    }
  }
}
