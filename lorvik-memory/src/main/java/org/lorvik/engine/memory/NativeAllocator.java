package org.lorvik.engine.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Allocates anonymous memory, and returns the pages of evicted blocks to the operating system. It
 * calls the C allocator because closing a shared arena stops every thread, and a worker frees
 * thousands of buffers separately.
 */
public final class NativeAllocator {
  /** Every allocation has this many extra bytes, so that codecs can access whole words. */
  public static final int PADDING_BYTES = 8;

  private static final int MADV_DONTNEED = 4;
  private static final int MADV_POPULATE_WRITE = 23;
  private static final FunctionDescriptor PAGE_FUNCTION =
      FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle MADVISE = linkFunction("madvise", PAGE_FUNCTION);
  private static final MethodHandle MPROTECT = linkFunction("mprotect", PAGE_FUNCTION);
  private static final MethodHandle ALIGNED_ALLOC =
      linkFunction("aligned_alloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE =
      linkFunction("free", FunctionDescriptor.ofVoid(JAVA_LONG));
  private static final @Nullable MethodHandle MALLOC_TRIM =
      Linker.nativeLinker().defaultLookup().find("malloc_trim").isPresent()
          ? linkFunction("malloc_trim", FunctionDescriptor.ofVoid(JAVA_LONG))
          : null;
  private static final long PAGE_BYTES = readPageSize();
  private static final long MIN_ALIGNMENT = 16;
  private static final long MIN_TRIM_BYTES = 16 << 20;
  private static final AtomicLong ALLOCATED_BYTES = new AtomicLong();
  private static final AtomicLong FREED_BYTES = new AtomicLong();

  private NativeAllocator() {}

  /** Returns the size of all blocks of this process, resident or evicted. */
  public static long getAllocatedBytes() {
    return ALLOCATED_BYTES.get();
  }

  /** Returns freed pages to the operating system, if the C library has malloc_trim. */
  public static void releaseFreePages() {
    releaseFreePages(MIN_TRIM_BYTES);
  }

  /** Returns the size of the blocks that were freed since the last release. */
  static long getFreedBytes() {
    return FREED_BYTES.get();
  }

  /** Does nothing until {@code minFreedBytes} were freed. */
  static void releaseFreePages(long minFreedBytes) {
    if (MALLOC_TRIM != null && getFreedBytes() >= minFreedBytes) {
      FREED_BYTES.set(0);
      try {
        MALLOC_TRIM.invokeExact(0L);
      } catch (Throwable throwable) {
        throw new AssertionError(throwable);
      }
    }
  }

  /** Returns whether a block shares no page with another, which its eviction requires. */
  static boolean hasOwnPages(long capacity) {
    return capacity > PAGE_BYTES / 2;
  }

  static long roundToPages(long size) {
    return (size + PAGE_BYTES - 1) & -PAGE_BYTES;
  }

  /** Returns the address of a new block, or 0 if the operating system refuses it. */
  static long allocateBytes(long capacity) {
    long alignment = hasOwnPages(capacity) ? PAGE_BYTES : MIN_ALIGNMENT;
    try {
      long size = (capacity + PADDING_BYTES + alignment - 1) & -alignment;
      long address = (long) ALIGNED_ALLOC.invokeExact(alignment, size);
      ALLOCATED_BYTES.addAndGet(address == 0 ? 0 : capacity);
      return address;
    } catch (Throwable throwable) {
      throw new AssertionError(throwable);
    }
  }

  static void freeBytes(long address, long capacity) {
    try {
      FREE.invokeExact(address);
    } catch (Throwable throwable) {
      throw new AssertionError(throwable);
    }
    ALLOCATED_BYTES.addAndGet(-capacity);
    FREED_BYTES.addAndGet(capacity);
  }

  /** Frees the physical memory of {@code block}, and keeps its addresses. */
  static void discardPages(Block block) {
    if (hasOwnPages(block.capacity)) {
      var _ = callOnPages(MADVISE, block, MADV_DONTNEED);
    }
  }

  /** Returns whether madvise has succeeded for the pages of {@code block}. */
  static boolean advisePages(Block block, int advice) {
    return callOnPages(MADVISE, block, advice);
  }

  /** Returns whether mprotect has succeeded for the pages of {@code block}. */
  static boolean setPageAccess(Block block, int access) {
    return callOnPages(MPROTECT, block, access);
  }

  /** Linux validates {@code advice} before it returns for an empty range. */
  static boolean supportsAdvice(int advice) {
    return callOnPages(MADVISE, 0, 0, advice);
  }

  /** Faults in {@code size} bytes with one call. Before Linux 5.14 it does nothing. */
  static void populatePages(Block block, long size) {
    if (hasOwnPages(block.capacity)) {
      var _ = callOnPages(MADVISE, block.address, size, MADV_POPULATE_WRITE);
    }
  }

  /** Returns whether the call has succeeded. */
  private static boolean callOnPages(MethodHandle function, Block block, int argument) {
    return callOnPages(
        function, block.address, roundToPages(block.capacity + PADDING_BYTES), argument);
  }

  private static boolean callOnPages(MethodHandle function, long address, long size, int argument) {
    try {
      return (int) function.invokeExact(address, size, argument) == 0;
    } catch (Throwable throwable) {
      throw new AssertionError(throwable);
    }
  }

  private static long readPageSize() {
    try {
      return (int) linkFunction("getpagesize", FunctionDescriptor.of(JAVA_INT)).invokeExact();
    } catch (Throwable throwable) {
      throw new AssertionError(throwable);
    }
  }

  static MethodHandle linkFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
  }
}
