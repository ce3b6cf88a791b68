package org.lorvik.engine.memory;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.Closeable;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.job.MemoryLimitException;

/**
 * Counts and limits the process's off-heap memory. It calls the C allocator because closing a
 * shared arena stops every thread, and a worker frees thousands of buffers separately.
 */
public final class NativeAllocator {
  /** Every allocation has this many extra bytes, so that codecs can access whole words. */
  public static final int PADDING_BYTES = 8;

  private static final MethodHandle MALLOC =
      linkFunction("malloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE =
      linkFunction("free", FunctionDescriptor.ofVoid(JAVA_LONG));
  private static final @Nullable MethodHandle MALLOC_TRIM =
      Linker.nativeLinker().defaultLookup().find("malloc_trim").isPresent()
          ? linkFunction("malloc_trim", FunctionDescriptor.ofVoid(JAVA_LONG))
          : null;
  private static final long MIN_TRIM_BYTES = 16 << 20;
  private static final AtomicLong ALLOCATED_BYTES = new AtomicLong();
  private static final AtomicLong FREED_BYTES = new AtomicLong();
  private static volatile long limitBytes = Long.MAX_VALUE;

  private NativeAllocator() {}

  public static long getAllocatedBytes() {
    return ALLOCATED_BYTES.get();
  }

  /** Makes allocations beyond {@code newLimitBytes} in total fail their job. */
  public static void setLimitBytes(long newLimitBytes) {
    limitBytes = newLimitBytes;
  }

  /** Returns freed pages to the operating system, if the C library has malloc_trim. */
  public static void releaseFreePages() {
    if (MALLOC_TRIM != null && FREED_BYTES.getAndSet(0) >= MIN_TRIM_BYTES) {
      try {
        MALLOC_TRIM.invokeExact(0L);
      } catch (Throwable throwable) {
        throw new AssertionError(throwable);
      }
    }
  }

  public static long getLimitBytes() {
    return limitBytes;
  }

  private static boolean canAllocateBytes(long size, long limit) {
    return size <= limit - ALLOCATED_BYTES.get();
  }

  /**
   * Counts {@code size} bytes that a library allocates for {@code purpose}, until the result is
   * closed.
   */
  public static Closeable reserveBytes(long size, String purpose) {
    if (!canAllocateBytes(size, limitBytes)) {
      BufferPool.trimProcessPool();
    }
    try {
      countBytes(size, limitBytes);
    } catch (MemoryLimitException refusal) {
      throw new MemoryLimitException(refusal.getMessage() + ", while it fills " + purpose, size);
    }
    return () -> ALLOCATED_BYTES.addAndGet(-size);
  }

  /** Adds {@code size} to the allocated bytes, and returns their previous number. */
  private static long countBytes(long size, long limit) {
    // A refused request is never counted, so it cannot fail another thread's request.
    long usedBytes =
        ALLOCATED_BYTES.getAndUpdate(bytes -> size <= limit - bytes ? bytes + size : bytes);
    if (size > limit - usedBytes) {
      throw createException(usedBytes + size, limit, size);
    }
    return usedBytes;
  }

  /** Like {@link #allocateBytes(long, long)}, but returns 0 for a refusal. */
  static long tryAllocateBytes(long size, long limit) {
    try {
      return canAllocateBytes(size, limit) ? allocateBytes(size, limit) : 0;
    } catch (MemoryLimitException _) {
      // Another thread has taken the memory since the check.
      return 0;
    }
  }

  static long allocateBytes(long size) {
    return allocateBytes(size, limitBytes);
  }

  static long allocateBytes(long size, long limit) {
    long usedBytes = countBytes(size, limit);
    long address;
    try {
      address = (long) MALLOC.invokeExact(size + PADDING_BYTES);
    } catch (Throwable throwable) {
      throw new AssertionError(throwable);
    }
    if (address == 0) {
      throw createException(usedBytes + size, ALLOCATED_BYTES.addAndGet(-size));
    }
    return address;
  }

  static void freeBytes(long address, long size) {
    try {
      FREE.invokeExact(address);
    } catch (Throwable throwable) {
      throw new AssertionError(throwable);
    }
    ALLOCATED_BYTES.addAndGet(-size);
    FREED_BYTES.addAndGet(size);
  }

  static MemoryLimitException createException(long requiredBytes, long availableBytes) {
    return createException(requiredBytes, availableBytes, 0);
  }

  private static MemoryLimitException createException(
      long requiredBytes, long availableBytes, long refusedBytes) {
    return new MemoryLimitException(
        "not enough memory: a worker requires at least %d bytes, but %d bytes are available"
            .formatted(requiredBytes, availableBytes),
        refusedBytes);
  }

  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
