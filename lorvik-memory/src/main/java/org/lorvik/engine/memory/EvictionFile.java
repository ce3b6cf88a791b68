package org.lorvik.engine.memory;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.lorvik.storage.BlockingCall;
import org.lorvik.storage.BlockingCall.Operation;

/**
 * Stores evicted buffers in one unlinked file, which exists only while it is needed. Each read and
 * write is a {@link BlockingCall}, so the worker reports a hung disk.
 *
 * <p>A cyclic scan that exceeds the page cache never hits it, and pays for its copies and
 * read-ahead. So the copies beyond the cache's size go to a second file, with direct I/O.
 *
 * <p>A superstep changes its partitions in place, so a refused write would lose them. The file
 * therefore has a <i>reserve</i> beyond its capacity, which only the disk's space limits.
 */
public final class EvictionFile implements EvictionDisk {
  private static final long EXTENT_ALIGNMENT = 4096;
  private static final long MAX_CALL_BYTES = 8 << 20;
  private static final long MAX_PUNCH_BYTES = 64 << 20;
  // Without a budget, the file leaves this share of the space to logs and other processes.
  // The reserve leaves half of that share.
  private static final int FREE_SPACE_DIVISOR = 5;

  private record OpenFile(AsynchronousFileChannel channel, HolePuncher puncher) {}

  private final Path path;
  private final long budgetBytes;
  private final long cacheBytes;
  // This object's monitor guards the extents and the space, and is never held during I/O.
  private final ExtentAllocator extents = new ExtentAllocator();
  private FileSpace space = new FileSpace();
  private final Object openLock = new Object();
  // No extent is allocated and no file is closed while a hole is punched. It precedes the monitor,
  // and is fair so that a write waits for one hole at most.
  private final ReentrantLock punchLock = new ReentrantLock(/* fair= */ true);
  // By whether they use direct I/O. An interrupt of one thread would close a FileChannel for all.
  private final Map<Boolean, OpenFile> files = new ConcurrentHashMap<>();

  private volatile long capacityBytes;

  /**
   * The file's name is {@code path} with a random suffix.
   *
   * @param budgetBytes the limit of its size, or 0 for 80% of the disk space that is not otherwise
   *     used
   * @param cacheBytes how much of it may be in the page cache
   */
  public EvictionFile(Path path, long budgetBytes, long cacheBytes) {
    this.cacheBytes = cacheBytes;
    this.path = path;
    this.budgetBytes = budgetBytes;
    this.capacityBytes = budgetBytes > 0 ? budgetBytes : Long.MAX_VALUE;
  }

  /**
   * Updates {@link #getCapacityBytes}, and returns what the disk allows with the reserve. Blocks.
   */
  public long measureCapacity() {
    long fileBytes = getOccupiedBytes();
    long spaceBytes =
        fileBytes + path.toAbsolutePath().resolveSibling(".").toFile().getUsableSpace();
    long sharedBytes = spaceBytes / FREE_SPACE_DIVISOR;
    capacityBytes =
        budgetBytes > 0
            ? Math.min(budgetBytes, spaceBytes)
            : Math.max(fileBytes, spaceBytes - sharedBytes);
    return Math.max(capacityBytes, spaceBytes - sharedBytes / 2);
  }

  /**
   * Returns the space that no copy has used since the previous call to the file system. Space that
   * is reused sooner stays allocated. Blocks.
   */
  public void releaseIdleSpace() {
    for (boolean hasPunched = true; hasPunched; ) {
      punchLock.lock();
      try {
        hasPunched = punchNextHole();
      } finally {
        punchLock.unlock();
      }
    }
    synchronized (this) {
      space.markIdleGranules(extents);
    }
  }

  @Override
  public long getCapacityBytes() {
    return capacityBytes;
  }

  @Override
  public long writeCopy(MemorySegment content, boolean mayUseReserve) throws IOException {
    long position = allocateExtent(content.byteSize());
    try {
      long endOffset = position + content.byteSize();
      checkLimits(position, endOffset, mayUseReserve);
      transferBytes(Operation.WRITE, position, content);
      recordWrite(position, endOffset);
      return position;
    } catch (IOException exception) {
      releaseCopy(position, content.byteSize());
      throw exception;
    }
  }

  @Override
  public void readCopy(long position, MemorySegment destination) throws IOException {
    transferBytes(Operation.READ, position, destination);
  }

  @Override
  public synchronized void releaseCopy(long position, long size) {
    extents.freeExtent(position, alignSize(size));
  }

  @Override
  public synchronized void deleteIfUnused() {
    if (!files.isEmpty() && extents.getEndOffset() == 0) {
      List<OpenFile> unusedFiles = List.copyOf(files.values());
      files.clear();
      space = new FileSpace();
      Thread.ofPlatform()
          .name("eviction-close")
          .daemon()
          .start(() -> unusedFiles.forEach(this::closeFile));
    }
  }

  @Override
  public String toString() {
    return path.toString();
  }

  private static long alignSize(long size) {
    return Math.max(1, Math.ceilDiv(size, EXTENT_ALIGNMENT)) * EXTENT_ALIGNMENT;
  }

  private void closeFile(OpenFile unusedFile) {
    punchLock.lock();
    try {
      unusedFile.puncher.close();
    } finally {
      punchLock.unlock();
    }
    try {
      unusedFile.channel.close();
    } catch (IOException _) {
      // The file holds no copy.
    }
  }

  private void checkLimits(long position, long endOffset, boolean mayUseReserve)
      throws IOException {
    if (budgetBytes > 0 && endOffset > budgetBytes && !mayUseReserve) {
      throw new BudgetExceededException("--spill-budget is " + budgetBytes + " bytes");
    }
    long growthBytes;
    long requiredBytes;
    synchronized (this) {
      growthBytes = space.computeGrowth(position, endOffset);
      requiredBytes = space.getOccupiedBytes() + growthBytes;
    }
    if (growthBytes > 0) {
      long maxBytes;
      try (var _ = BlockingCall.startCall(Operation.WRITE, "file:" + path, 0)) {
        maxBytes = measureCapacity();
      }
      if (requiredBytes > (mayUseReserve ? maxBytes : capacityBytes)) {
        throw new IOException("its disk has too little free space");
      }
    }
  }

  private synchronized long getOccupiedBytes() {
    return space.getOccupiedBytes();
  }

  private synchronized void recordWrite(long position, long endOffset) {
    space.recordWrite(position, endOffset);
  }

  private long allocateExtent(long size) {
    punchLock.lock();
    try {
      synchronized (this) {
        long position =
            extents.allocateExtent(alignSize(size), budgetBytes > 0 ? budgetBytes : Long.MAX_VALUE);
        space.recordAllocation(position, position + alignSize(size));
        return position;
      }
    } finally {
      punchLock.unlock();
    }
  }

  /** Returns false if no space is idle. Requires the punch lock. */
  private boolean punchNextHole() {
    FileSpace punchedSpace;
    long offset;
    long size;
    synchronized (this) {
      punchedSpace = space;
      offset = space.findIdleOffset();
      if (offset < 0) {
        return false;
      }
      size = space.takeIdleBytes(offset, MAX_PUNCH_BYTES);
    }
    try (var _ = BlockingCall.startCall(Operation.WRITE, "file:" + path, 0)) {
      if (files.values().stream().allMatch(file -> file.puncher.punchHole(offset, size))) {
        synchronized (this) {
          punchedSpace.recordHole(offset, size);
        }
      }
    }
    return true;
  }

  private void transferBytes(Operation operation, long position, MemorySegment bytes)
      throws IOException {
    // A buffer keeps its address, so its write and its reads use the same file.
    boolean isDirect =
        position >= cacheBytes
            && bytes.isNative()
            && (bytes.address() | bytes.byteSize()) % EXTENT_ALIGNMENT == 0;
    for (long offset = 0; offset < bytes.byteSize(); ) {
      ByteBuffer part =
          bytes.asSlice(offset, Math.min(MAX_CALL_BYTES, bytes.byteSize() - offset)).asByteBuffer();
      try (var _ = BlockingCall.startCall(operation, "file:" + path, part.remaining())) {
        Future<Integer> result =
            operation == Operation.READ
                ? openChannel(isDirect).read(part, position + offset)
                : openChannel(isDirect).write(part, position + offset);
        if (result.state() == Future.State.FAILED) {
          throw new IOException(result.exceptionNow().getMessage(), result.exceptionNow());
        } else if (result.resultNow() < 0) {
          throw new EOFException("the file is truncated");
        }
        offset += result.resultNow();
      }
    }
  }

  /** The caller holds an extent, so {@link #deleteIfUnused} does not close the result. */
  private AsynchronousFileChannel openChannel(boolean isDirect) throws IOException {
    synchronized (openLock) {
      OpenFile openFile = files.get(isDirect);
      if (openFile == null) {
        Path file = Path.of(path + "-" + Long.toHexString(ThreadLocalRandom.current().nextLong()));
        openFile = isDirect ? createDirectFile(file) : createFile(file);
        files.put(isDirect, openFile);
      }
      return openFile.channel;
    }
  }

  /** Falls back to the page cache on a file system without direct I/O for such extents. */
  private static OpenFile createDirectFile(Path file) throws IOException {
    try {
      long blockBytes =
          Files.getFileStore(file.toAbsolutePath().resolveSibling(".")).getBlockSize();
      if (EXTENT_ALIGNMENT % blockBytes == 0) {
        return createFile(file, DirectIo.getOpenOption());
      }
    } catch (IOException | UnsupportedOperationException _) {
      // createFile has deleted the file.
    }
    return createFile(file);
  }

  private static OpenFile createFile(Path file, OpenOption... extraOptions) throws IOException {
    Set<OpenOption> options = new HashSet<>(List.of(READ, WRITE, DELETE_ON_CLOSE));
    options.addAll(List.of(extraOptions));
    // The channel unlinks the file at once.
    HolePuncher puncher = new HolePuncher(Files.createFile(file));
    try {
      return new OpenFile(
          AsynchronousFileChannel.open(file, options, new DirectExecutor()), puncher);
    } catch (IOException | RuntimeException exception) {
      puncher.close();
      Files.deleteIfExists(file);
      throw exception;
    }
  }

  /** Runs each task on the submitting thread, so a channel's futures are complete on return. */
  private static final class DirectExecutor extends AbstractExecutorService {
    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public void shutdown() {}

    @Override
    public List<Runnable> shutdownNow() {
      return List.of();
    }

    @Override
    public boolean isShutdown() {
      return false;
    }

    @Override
    public boolean isTerminated() {
      return false;
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
      return false;
    }
  }
}
