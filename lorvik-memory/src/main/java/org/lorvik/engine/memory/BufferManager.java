package org.lorvik.engine.memory;

import java.io.Closeable;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.job.DamagedBufferException;
import org.lorvik.engine.job.DiskRetryPolicy;
import org.lorvik.engine.job.MemoryLimitException;
import org.lorvik.engine.memory.MemoryArbiter.Shortage;

/**
 * Keeps a worker's off-heap memory within its limit, by evicting unpinned buffers to a disk. The
 * CRC32C of each copy stays in memory, and every read verifies it. Thread-safe. See docs/memory.md.
 *
 * <p>An allocation or pin that finds no free memory evicts on its own thread, or waits for other
 * {@link WorkingSet}s. It throws {@link MemoryLimitException} if the pinned buffers alone exceed
 * the limit or its {@link DiskRetryPolicy} does not wait for a full disk, and {@link
 * DamagedBufferException} if a copy is damaged. The lock is never held during I/O.
 */
public final class BufferManager {
  /**
   * What a manager needs from its process.
   *
   * @param mayBlock whether the calling thread may do I/O or wait. If not, its allocations exceed
   *     the limit if necessary, and it cannot pin an evicted buffer.
   * @param releaseTimeoutMillis how long a request waits for the release of buffers outside any
   *     working set, such as frames in transit, before it is refused
   * @param onDamage runs on the thread that finds a damaged copy, before that thread throws
   */
  public record Environment(
      EvictionDisk disk,
      Executor prefetchExecutor,
      BooleanSupplier mayBlock,
      long releaseTimeoutMillis,
      Consumer<DamagedBufferException> onDamage) {}

  // A reusable block is up to half larger than its buffer, which wastes too much above this share
  // of the
  // limit.
  private static final int REUSE_DIVISOR = 32;

  private static volatile BufferManager processManager = new BufferManager();

  final BlockStore store;
  private final MemoryArbiter arbiter;
  private final Environment environment;
  private final ManagerLock lock = new ManagerLock();
  private final WorkingSetQueue workingSets = new WorkingSetQueue();

  /** Creates a manager without a limit, whose disk is the heap. */
  public BufferManager() {
    this(
        Long.MAX_VALUE,
        new Environment(new InMemoryEvictionDisk(), Runnable::run, () -> true, 0, _ -> {}));
  }

  public BufferManager(long limitBytes, Environment environment) {
    this(limitBytes, environment, PageProtection.PROCESS_PROTECTION);
  }

  BufferManager(long limitBytes, Environment environment, PageProtection protection) {
    this.store = new BlockStore(lock, environment, protection);
    this.arbiter = new MemoryArbiter(this, lock, environment, store, workingSets);
    arbiter.setLimitBytes(limitBytes);
    this.environment = environment;
  }

  /**
   * Returns the manager of {@link NativeBuffer#allocate}, for code that has no reference to one.
   */
  public static BufferManager getProcessManager() {
    return processManager;
  }

  public static void setProcessManager(BufferManager manager) {
    processManager = manager;
  }

  public long getLimitBytes() {
    return arbiter.getLimitBytes();
  }

  /** Sets the limit for later requests. */
  public void setLimitBytes(long newLimitBytes) {
    arbiter.setLimitBytes(newLimitBytes);
  }

  /**
   * Selects whether every buffer is evicted and overwritten once it is unpinned, which exposes a
   * missing pin. It is slow, so it is on only with {@link BoundsChecker}
   * (journal/buffer-manager.md).
   */
  public void setEvictsEagerly(boolean newEvictsEagerly) {
    store.setEvictsEagerly(newEvictsEagerly);
  }

  /**
   * Sets what gets the refusal of each request that only the disk's reserve could serve. It runs
   * with the lock, and must not block.
   */
  public void setReserveListener(Consumer<MemoryLimitException> listener) {
    arbiter.reserveListener = listener;
  }

  /** Sets the policy of later requests for which the disk has no space, even in its reserve. */
  public void setDiskRetryPolicy(DiskRetryPolicy policy) {
    arbiter.diskRetryPolicy = policy;
  }

  /** Returns whether some buffer is only on disk. It takes no lock. */
  public boolean hasEvictedBuffers() {
    return store.hasEvictedBlocks();
  }

  /** See {@link EvictionDisk#getCapacityBytes}. */
  public long getDiskCapacityBytes() {
    return environment.disk.getCapacityBytes();
  }

  /** Returns whether a quarter of the limit is free, so that an optional index evicts nothing. */
  public boolean hasSpareMemory() {
    return getUsedBytes() < getLimitBytes() / 4 * 3;
  }

  /** Returns the size of all buffers, resident or not. */
  public long getUsedBytes() {
    try (var _ = lock.acquireLock()) {
      return store.getUsedBytes();
    }
  }

  /** Returns what further buffers can take of the memory limit and the disk's capacity. */
  public long getFreeCapacityBytes() {
    try (var _ = lock.acquireLock()) {
      long usedBytes = store.getUsedBytes();
      // The conversion saturates if either is unlimited.
      return (long)
          ((double) getLimitBytes() + (double) getDiskCapacityBytes() - (double) usedBytes);
    }
  }

  /**
   * Lets no request wait for the working sets that are open now, whose threads may be blocked
   * forever. Their pins count like those outside any working set.
   */
  public void abandonWorkingSets() {
    try (var _ = lock.acquireLock()) {
      workingSets.abandonSets();
    }
  }

  public BufferStatistics getStatistics() {
    try (var _ = lock.acquireLock()) {
      return store.getStatistics();
    }
  }

  /** Returns a long-lived, uninitialized buffer with one pin. */
  public NativeBuffer allocateBuffer(long size) {
    return createBuffer(size, /* isReusable= */ false);
  }

  /** Like {@link #allocateBuffer}, for {@code count} longs that equal {@code value}. */
  public NativeBuffer allocateLongs(int count, long value) {
    NativeBuffer buffer = allocateBuffer((long) count * Long.BYTES);
    NativeMemory.fillLongs(buffer.getAddress(), count, value);
    return buffer;
  }

  /** Like {@link #allocateBuffer}, for a short-lived buffer whose memory is reused after it. */
  public NativeBuffer acquireBuffer(long size) {
    return createBuffer(size, isReusable(size));
  }

  /** Returns the least memory that {@link #acquireBuffer} takes for {@code size} bytes. */
  public long getAcquiredCapacity(long size) {
    return isReusable(size) ? FreeBlockCache.roundCapacity(size) : size;
  }

  /** Takes a truncated buffer, and returns it or a copy in a smaller block, sealed. */
  public NativeBuffer shrinkBuffer(NativeBuffer buffer) {
    if (buffer.block == null
        || Math.max(buffer.getSize(), FreeBlockCache.MIN_CAPACITY) * 3
            > buffer.block.capacity * 2) {
      return buffer.sealContent();
    }
    try (buffer) {
      return copyBuffer(buffer);
    }
  }

  /** Returns a new, sealed buffer with the bytes of a pinned one. */
  public NativeBuffer copyBuffer(NativeBuffer buffer) {
    NativeBuffer copy = acquireBuffer(buffer.getSize());
    NativeMemory.copyBytes(buffer.getAddress(), copy.getAddress(), buffer.getSize());
    return copy.sealContent();
  }

  /**
   * Counts {@code size} bytes that a library allocates for {@code purpose}, until the result is
   * closed.
   */
  public Closeable reserveBytes(long size, String purpose) {
    try (var _ = lock.acquireLock()) {
      arbiter.reserveMemory(size, Shortage.WAIT);
    } catch (MemoryLimitException refusal) {
      throw new MemoryLimitException(
          refusal.getMessage() + ", while it fills " + purpose, size, refusal.getRequiredBytes());
    }
    return () -> {
      try (var _ = lock.acquireLock()) {
        store.freedPages.addFreedBytes(size);
        store.releaseMemory(size);
      }
    };
  }

  /**
   * Opens a working set of this thread, after the threads that already wait for memory have got it.
   * A thread's working sets are closed in reverse order.
   */
  public WorkingSet openWorkingSet() {
    try (var _ = lock.acquireLock()) {
      WorkingSet outermost = workingSets.findCurrentSet();
      WorkingSet set = new WorkingSet(this, outermost == null ? null : outermost.innermost);
      set.getOutermost().innermost = set;
      if (set.outer == null) {
        while (workingSets.hasWaitingSet() && environment.mayBlock.getAsBoolean()) {
          lock.awaitChange();
        }
        workingSets.addSet(set);
      }
      return set;
    }
  }

  /** Frees the memory that awaits reuse, and the disk space if no buffer has a copy. */
  public void freeUnusedBuffers() {
    try (var _ = lock.acquireLock()) {
      while (store.getCachedBytes() > 0) {
        store.freeCachedBlock();
      }
    }
    environment.disk.deleteIfUnused();
  }

  /** Returns whether threads that cannot evict have used half of their headroom. */
  public boolean lacksHeadroom() {
    try (var _ = lock.acquireLock()) {
      return arbiter.lacksHeadroom();
    }
  }

  /** Evicts in the background, until the headroom is free or no buffer can be evicted. */
  public CompletableFuture<Void> restoreHeadroomAsync() {
    return CompletableFuture.runAsync(
        () -> {
          try (var _ = lock.acquireLock()) {
            arbiter.reserveMemory(0, Shortage.EXCEED);
          }
        },
        environment.prefetchExecutor);
  }

  CompletableFuture<Void> pinMemoryAsync(Pinnable memory) {
    return CompletableFuture.runAsync(
        () -> pinMemory(memory, null, Shortage.EXCEED), environment.prefetchExecutor);
  }

  void pinMemory(Pinnable memory, @Nullable WorkingSet set) {
    pinMemory(memory, set, Shortage.WAIT);
  }

  private void pinMemory(Pinnable memory, @Nullable WorkingSet set, Shortage shortage) {
    checkManager(memory);
    try (var _ = lock.acquireLock()) {
      memory.addPin();
      if (set != null) {
        set.members.add(memory);
      }
      try {
        arbiter.loadMemory(memory, shortage);
      } catch (RuntimeException exception) {
        if (set == null) {
          memory.removePin();
        }
        throw exception;
      }
    }
  }

  /** Returns whether the calling thread has a working set. */
  boolean pinInCurrentSet(Pinnable memory) {
    try (var _ = lock.acquireLock()) {
      WorkingSet set = workingSets.findCurrentSet();
      if (set == null && memory.pinCount == 0) {
        throw new IllegalStateException("unpinned memory was used outside a working set");
      }
      if (set == null) {
        arbiter.loadMemory(memory, Shortage.WAIT);
        return false;
      }
      memory.addPin();
      set.members.add(memory);
      arbiter.loadMemory(memory, Shortage.WAIT);
      memory.lastSet = set.innermost;
      return true;
    }
  }

  /**
   * Pins {@code scratch} in the calling thread's outermost working set, and returns that if any.
   */
  @Nullable WorkingSet pinScratch(Pinnable scratch) {
    try (var _ = lock.acquireLock()) {
      WorkingSet set = workingSets.findCurrentSet();
      if (set != null) {
        scratch.addPin();
        set.scratchMembers.add(scratch);
        arbiter.loadMemory(scratch, Shortage.WAIT);
      }
      return set;
    }
  }

  /** Returns the memory that {@code members} take while they are resident. */
  public long sumCapacities(List<Pinnable> members) {
    long[] sum = {0};
    try (var _ = lock.acquireLock()) {
      members.forEach(member -> member.forEachBlock(block -> sum[0] += block.capacity));
    }
    return sum[0];
  }

  boolean tryPinMemory(Pinnable memory) {
    try (var _ = lock.acquireLock()) {
      boolean isResident = store.listMissingBlocks(memory).isEmpty();
      if (isResident) {
        memory.addPin();
      }
      return isResident;
    }
  }

  void unpinMemory(Pinnable memory) {
    try (var _ = lock.acquireLock()) {
      memory.removePin();
      store.evictIfEager();
    }
  }

  void prefetchMemory(Pinnable memory) {
    if (!store.hasEvictedBlocks()) {
      return;
    }
    List<Block> blocks;
    long[] unpinTimes;
    try (var _ = lock.acquireLock()) {
      memory.forEachBlock(store.policy::recordPrefetch);
      blocks = store.listMissingBlocks(memory);
      unpinTimes = blocks.stream().mapToLong(block -> block.unpinTime).toArray();
    }
    if (!blocks.isEmpty()) {
      environment.prefetchExecutor.execute(() -> arbiter.prefetchBlocks(blocks, unpinTimes));
    }
  }

  void closeWorkingSet(WorkingSet set) {
    try (var _ = lock.acquireLock()) {
      set.isClosed = true;
      if (set.outer == null) {
        workingSets.removeSet(set);
        set.scratchMembers.forEach(Pinnable::removePin);
        set.scratchMembers.clear();
        lock.signalChange();
      } else {
        set.getOutermost().innermost = set.outer;
      }
      while (set.members.size() > set.firstMemberIndex) {
        Pinnable member = set.members.removeLast();
        member.removePin();
        if (set.outer != null && store.hasEvictedBlocks()) {
          set.getOutermost().formerMembers.add(member);
        }
      }
      store.evictIfEager();
    }
  }

  void addToGroup(BufferGroup group, NativeBuffer buffer) {
    checkManager(buffer);
    try (var _ = lock.acquireLock()) {
      if (buffer.group != null || buffer.pinCount == 0) {
        throw new IllegalArgumentException("buffer must be pinned, and in no group");
      }
      buffer.group = group;
      group.buffers.add(buffer);
      if (group.pinCount == 0) {
        buffer.removePin();
        store.evictIfEager();
      }
    }
  }

  void addReference(Block block) {
    try (var _ = lock.acquireLock()) {
      if (block.pinCount == 0) {
        throw new IllegalStateException("createSlice requires a pinned buffer");
      }
      block.referenceCount++;
      block.pinCount++;
    }
  }

  void closeBuffer(NativeBuffer buffer) {
    try (var _ = lock.acquireLock()) {
      if (buffer.isClosed) {
        throw new IllegalStateException(
            "buffer of " + buffer.getSize() + " bytes is already closed");
      }
      if (buffer.pinCount > 0) {
        buffer.checkSealedContent();
      }
      buffer.isClosed = true;
      if (buffer.group != null) {
        buffer.group.buffers.remove(buffer);
      }
      Block block = buffer.block;
      if (block == null) {
        return;
      }
      if (--block.referenceCount == 0) {
        store.settleBlock(block);
      } else if (buffer.pinCount > 0) {
        store.unpinBlock(block);
      }
    }
  }

  private void checkManager(Pinnable memory) {
    if (!equals(memory.manager)
        && !(memory instanceof NativeBuffer buffer && buffer.block == null)) {
      throw new IllegalArgumentException("memory belongs to another buffer manager");
    }
  }

  private boolean isReusable(long size) {
    return size <= getLimitBytes() / REUSE_DIVISOR;
  }

  private NativeBuffer createBuffer(long size, boolean isReusable) {
    long capacity = isReusable ? FreeBlockCache.roundCapacity(size) : size;
    Block cached;
    boolean releasesPages = false;
    try (var _ = lock.acquireLock()) {
      cached = isReusable ? store.takeCachedBlock(capacity) : null;
      if (cached == null) {
        arbiter.reserveMemory(capacity, Shortage.WAIT);
        releasesPages =
            environment.mayBlock.getAsBoolean()
                && store.freedPages.pollRelease(store.getResidentBytes(), getLimitBytes());
      }
    }
    if (releasesPages) {
      NativeAllocator.releaseFreePages(FreedPages.MIN_RELEASE_BYTES);
    }
    long address = cached == null ? NativeAllocator.allocateBytes(capacity) : cached.address;
    if (address == 0) {
      try (var _ = lock.acquireLock()) {
        store.releaseMemory(capacity);
        throw arbiter.createRefusal(capacity, store.getResidentBytes());
      }
    }
    BoundsChecker.addRange(address, size);
    return new NativeBuffer(
        this,
        new Block(address, cached == null ? capacity : cached.capacity, size, isReusable),
        address,
        size,
        /* isSlice= */ false);
  }
}
