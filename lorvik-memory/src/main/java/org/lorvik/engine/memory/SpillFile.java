package org.lorvik.engine.memory;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.job.MemoryLimitException;
import org.lorvik.storage.BlockingCall;
import org.lorvik.storage.BlockingCall.Operation;

/**
 * Blocks in a mapped file, which the operating system pages to disk when memory is short. Not
 * thread-safe. See journal/point-to-point-memory.md.
 */
final class SpillFile {
  private static final long MIN_REGION_BYTES = 32 << 20;
  private static final int ZERO_BYTES = 1 << 16;
  private static final long PROBE_INTERVAL_MILLIS = 10_000;

  private final Path path;
  private final long limitBytes;
  private final Map<Long, ArrayDeque<Long>> freeAddressesByCapacity = new HashMap<>();
  // Each mapped region's end address by its start address.
  private final NavigableMap<Long, Long> regions = new TreeMap<>();
  private @Nullable FileChannel channel;
  private @Nullable Arena arena;
  private @Nullable DiskProbe probe;
  private long fileSize;
  private long nextAddress;
  private long endAddress;
  private long usedBlockCount;

  SpillFile(Path path, long limitBytes) {
    this.path = path;
    this.limitBytes = limitBytes;
  }

  /** The suffix keeps the name apart from other programs' files. */
  static Path createUniquePath(Path path) {
    return Path.of(path + "-" + Long.toHexString(ThreadLocalRandom.current().nextLong()));
  }

  /** Returns the address of a block, followed by {@link NativeAllocator#PADDING_BYTES}. */
  long acquireBlock(long capacity) {
    return acquireBlock(capacity, limitBytes);
  }

  /** Like {@link #acquireBlock(long)}, but lets the file grow to {@code maxFileSize}. */
  long acquireBlock(long capacity, long maxFileSize) {
    Long address = getFreeAddresses(capacity).pollLast();
    if (address == null) {
      long size = capacity + NativeAllocator.PADDING_BYTES;
      if (size > endAddress - nextAddress) {
        mapRegion(Math.max(size, Math.min(MIN_REGION_BYTES, maxFileSize - fileSize)), maxFileSize);
      }
      address = nextAddress;
      nextAddress += size;
    }
    usedBlockCount++;
    return address;
  }

  long getLimitBytes() {
    return limitBytes;
  }

  /** Takes a block back, and returns false if it is not from this file. */
  boolean recycleBlock(long address, long capacity) {
    Map.Entry<Long, Long> region = regions.floorEntry(address);
    if (region == null || address >= region.getValue()) {
      return false;
    }
    getFreeAddresses(capacity).addLast(address);
    usedBlockCount--;
    return true;
  }

  /** Deletes the file, unless a block is in use. */
  void deleteIfUnused() {
    if (usedBlockCount > 0 || channel == null) {
      return;
    }
    try (FileChannel _ = channel;
        Arena _ = arena;
        DiskProbe _ = probe) {
      channel = null;
      arena = null;
      probe = null;
      freeAddressesByCapacity.clear();
      regions.clear();
      fileSize = 0;
      endAddress = nextAddress;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void mapRegion(long size, long maxFileSize) {
    if (size > maxFileSize - fileSize) {
      throw createException(size, "its limit is " + maxFileSize + " bytes");
    }
    try {
      // An interrupt of the writing thread would close the channel for every thread.
      nextAddress =
          CompletableFuture.supplyAsync(
                  () -> appendRegion(size), Thread.ofPlatform().name("spill").daemon()::start)
              .join();
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
    endAddress = nextAddress + size;
    regions.put(nextAddress, endAddress);
    fileSize += size;
  }

  /** Extends the file by {@code size} bytes, and returns their address. */
  @SuppressWarnings("MustBeClosedChecker") // deleteIfUnused closes the arena.
  private long appendRegion(long size) {
    try (var _ = BlockingCall.startCall(Operation.WRITE, "file:" + path, size)) {
      if (channel == null || arena == null) {
        // Linux unlinks it at once.
        channel =
            FileChannel.open(createUniquePath(path), CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
        arena = Arena.ofShared();
        probe = new DiskProbe(path, PROBE_INTERVAL_MILLIS);
      }
      // A full disk must fail here, because a failed page fault would end the process.
      ByteBuffer zeros = ByteBuffer.allocate(ZERO_BYTES);
      for (long offset = 0; offset < size; ) {
        zeros.clear().limit((int) Math.min(ZERO_BYTES, size - offset));
        offset += channel.write(zeros, fileSize + offset);
      }
      return channel.map(FileChannel.MapMode.READ_WRITE, fileSize, size, arena).address();
    } catch (IOException exception) {
      MemoryLimitException refusal = createException(size, exception.toString());
      refusal.initCause(exception);
      throw refusal;
    }
  }

  private MemoryLimitException createException(long size, String cause) {
    return new MemoryLimitException(
        "not enough memory: a worker's %d bytes are in use, and its spill file %s cannot grow to %d bytes: %s"
            .formatted(NativeAllocator.getLimitBytes(), path, fileSize + size, cause));
  }

  private ArrayDeque<Long> getFreeAddresses(long capacity) {
    return freeAddressesByCapacity.computeIfAbsent(capacity, _ -> new ArrayDeque<>());
  }
}
