package org.lorvik.engine.memory;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.job.DamagedBufferException;
import org.lorvik.engine.memory.Block.State;

/**
 * Moves blocks between the memory and the disk, and counts their bytes. Its methods require the
 * manager's lock, and release it during I/O.
 */
final class BlockStore {
  private final ManagerLock lock;
  private final BufferManager.Environment environment;
  private final PageProtection protection;
  final EvictionPolicy policy = new EvictionPolicy();
  final FreedPages freedPages = new FreedPages();
  private final FreeBlockCache cache = new FreeBlockCache();
  private volatile boolean evictsEagerly = BoundsChecker.IS_ENABLED;
  private volatile boolean hasEvictedBlocks;
  private long residentBytes;
  private long evictingBytes;
  private int transferCount;
  private long evictedBytes;
  private long diskBytes;
  private long readBytes;
  private long writtenBytes;
  private long ioWaitNanos;

  BlockStore(ManagerLock lock, BufferManager.Environment environment, PageProtection protection) {
    this.protection = protection;
    this.lock = lock;
    this.environment = environment;
  }

  /** Needs no lock, like {@link #hasEvictedBlocks}. */
  void setEvictsEagerly(boolean newEvictsEagerly) {
    evictsEagerly = newEvictsEagerly;
  }

  boolean hasEvictedBlocks() {
    return hasEvictedBlocks;
  }

  BufferStatistics getStatistics() {
    return new BufferStatistics(
        residentBytes,
        getPinnedBytes(),
        evictedBytes,
        diskBytes,
        readBytes,
        writtenBytes,
        ioWaitNanos);
  }

  long getResidentBytes() {
    return residentBytes;
  }

  /** Returns the resident bytes that remain after the running evictions. */
  long getRetainedBytes() {
    return residentBytes - evictingBytes;
  }

  /** Returns the size of all open buffers, resident or evicted. */
  long getUsedBytes() {
    return residentBytes - cache.getCachedBytes() + evictedBytes;
  }

  long getCachedBytes() {
    return cache.getCachedBytes();
  }

  boolean hasTransfer() {
    return transferCount > 0;
  }

  void addResidentBytes(long size) {
    residentBytes += size;
  }

  void addWaitNanos(long nanos) {
    ioWaitNanos += nanos;
  }

  @Nullable Block takeCachedBlock(long capacity) {
    return cache.takeBlock(capacity);
  }

  void freeCachedBlock() {
    freeBlock(cache.takeSurplusBlock());
  }

  /**
   * Reads and verifies an evicted block, whose capacity the caller has added to the resident bytes.
   */
  void loadBlock(Block block) {
    startTransfer(block, State.LOADING);
    State result = State.EVICTED;
    try {
      try (var _ = lock.releaseLock()) {
        readBlock(block);
      }
      result = State.RESIDENT;
      readBytes += getCopySize(block);
      addEvictedBytes(-block.capacity);
    } finally {
      finishTransfer(block, result);
    }
  }

  /** Requires the lock, like {@link #unpinBlock}. */
  void pinBlock(Block block) {
    if (block.pinCount++ == 0) {
      policy.recordPin(block);
      policy.removeCandidate(block);
      settleBlock(block);
    }
  }

  void unpinBlock(Block block) {
    if (--block.pinCount == 0) {
      BoundsChecker.removeRange(block.address);
      policy.recordUnpin(block);
      settleBlock(block);
    }
  }

  long getPinnedBytes() {
    return residentBytes - evictingBytes - cache.getCachedBytes() - policy.getCandidateBytes();
  }

  void releaseMemory(long size) {
    residentBytes -= size;
    lock.signalChange();
  }

  List<Block> listMissingBlocks(Pinnable memory) {
    if (!hasEvictedBlocks && transferCount == 0) {
      return List.of();
    }
    List<Block> blocks = new ArrayList<>();
    memory.forEachBlock(blocks::add);
    return blocks.stream().filter(block -> block.state != State.RESIDENT).toList();
  }

  @Nullable Block selectVictim() {
    return policy.selectVictim(/* prefersLargeBlocks= */ protection.isScarce());
  }

  /** Evicts a candidate of the policy. It stays resident if the write fails. */
  void evictBlock(Block block, boolean mayUseReserve) throws IOException {
    policy.removeCandidate(block);
    startTransfer(block, State.EVICTING);
    evictingBytes += block.capacity;
    long newBytes = block.hasCopy() ? 0 : getCopySize(block);
    State result = State.RESIDENT;
    try {
      try (var _ = lock.releaseLock()) {
        writeBlock(block, mayUseReserve);
      }
      result = State.EVICTED;
      writtenBytes += newBytes;
      diskBytes += newBytes;
      addEvictedBytes(block.capacity);
    } finally {
      evictingBytes -= block.capacity;
      finishTransfer(block, result);
    }
  }

  void evictIfEager() {
    try {
      while (evictsEagerly
          && environment.mayBlock().getAsBoolean()
          && policy.getCandidateBytes() > 0) {
        evictBlock(Objects.requireNonNull(selectVictim()), /* mayUseReserve= */ false);
      }
    } catch (IOException _) {
      // No request needs the memory.
    }
  }

  /** Acts on a block's new state or counts. A transfer defers that until its end. */
  void settleBlock(Block block) {
    if (block.isInTransfer()) {
      return;
    }
    if (block.referenceCount == 0) {
      BoundsChecker.removeRange(block.address);
      policy.removeCandidate(block);
      discardCopy(block);
      if (block.isReusable && block.state == State.RESIDENT) {
        cache.addBlock(block);
        lock.signalChange();
      } else {
        freeBlock(block);
      }
    } else if (block.state == State.RESIDENT && block.pinCount > 0) {
      BoundsChecker.addRange(block.address, block.size);
      if (!block.isSealed && block.hasCopy()) {
        discardCopy(block);
      }
    } else if (block.state == State.RESIDENT
        && (evictsEagerly ? block.capacity > 0 : NativeAllocator.hasOwnPages(block.capacity))) {
      policy.addCandidate(block);
      lock.signalChange();
    }
  }

  void discardCopy(Block block) {
    try (var _ = lock.acquireLock()) {
      if (block.hasCopy()) {
        environment.disk().releaseCopy(block.diskPosition, getCopySize(block));
        diskBytes -= getCopySize(block);
        block.diskPosition = Block.NO_COPY;
      }
    }
  }

  private void readBlock(Block block) {
    protection.unprotectPages(block);
    NativeAllocator.populatePages(block, getCopySize(block));
    MemorySegment content = NativeMemory.getUncheckedSegment(block.address, getCopySize(block));
    try {
      environment.disk().readCopy(block.diskPosition, content);
      if (NativeMemory.computeChecksum(content) != block.checksum) {
        throw new IOException("wrong checksum");
      }
    } catch (IOException exception) {
      var damage =
          new DamagedBufferException(
              "cannot read %d bytes at offset %d of the spill file %s: %s; check its disk"
                  .formatted(
                      content.byteSize(),
                      block.diskPosition,
                      environment.disk(),
                      exception.getMessage()),
              exception);
      environment.onDamage().accept(damage);
      throw damage;
    }
  }

  private void writeBlock(Block block, boolean mayUseReserve) throws IOException {
    MemorySegment content = NativeMemory.getUncheckedSegment(block.address, getCopySize(block));
    boolean discardsPages = !evictsEagerly && NativeAllocator.hasOwnPages(block.capacity);
    if (discardsPages) {
      protection.reserveProtection(block);
    }
    if (!block.hasCopy()) {
      block.checksum = NativeMemory.computeChecksum(content);
      try {
        block.diskPosition = environment.disk().writeCopy(content, mayUseReserve);
      } catch (IOException exception) {
        protection.unprotectPages(block);
        throw exception;
      }
    }
    if (discardsPages) {
      protection.protectPages(block);
      NativeAllocator.discardPages(block);
    } else {
      content.fill((byte) 0xa5);
    }
  }

  /** A copy has whole pages, since the kernel would read a page of the file to write a part. */
  private static long getCopySize(Block block) {
    return NativeAllocator.hasOwnPages(block.capacity)
        ? NativeAllocator.roundToPages(block.size)
        : block.size;
  }

  private void addEvictedBytes(long size) {
    evictedBytes += size;
    hasEvictedBlocks = evictedBytes > 0;
  }

  private void startTransfer(Block block, State state) {
    block.state = state;
    transferCount++;
  }

  private void finishTransfer(Block block, State state) {
    block.state = state;
    transferCount--;
    releaseMemory(state == State.EVICTED ? block.capacity : 0);
    settleBlock(block);
  }

  private void freeBlock(Block block) {
    boolean discardsPages = (hasEvictedBlocks || freedPages.isFull()) && !evictsEagerly;
    try (var _ = lock.releaseLock()) {
      if (discardsPages && block.state == State.RESIDENT) {
        // The C allocator would keep these pages, while a load takes new ones.
        NativeAllocator.discardPages(block);
      }
      protection.unprotectPages(block);
      NativeAllocator.freeBytes(block.address, block.capacity);
    }
    if (block.state == State.RESIDENT) {
      freedPages.addFreedBytes(discardsPages ? 0 : block.capacity);
      releaseMemory(block.capacity);
    } else {
      addEvictedBytes(-block.capacity);
    }
  }
}
