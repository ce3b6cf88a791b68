package org.lorvik.engine.memory;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Returns ranges of a file to its file system. Java has no such call, so it opens the file a second
 * time. Not thread-safe.
 */
final class HolePuncher implements AutoCloseable {
  // The values of Linux, which is the only system with fallocate.
  private static final int O_WRONLY = 1;
  private static final int O_CLOEXEC = 0x80000;
  private static final int FALLOC_FL_KEEP_SIZE = 1;
  private static final int FALLOC_FL_PUNCH_HOLE = 2;
  private static final MethodHandle OPEN =
      NativeAllocator.linkFunction(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle CLOSE =
      NativeAllocator.linkFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));
  private static final @Nullable MethodHandle FALLOCATE =
      Linker.nativeLinker().defaultLookup().find("fallocate").isPresent()
          ? NativeAllocator.linkFunction(
              "fallocate",
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG))
          : null;

  // Negative if the file is not open.
  private final int descriptor;

  HolePuncher(Path file) {
    try (Arena arena = Arena.ofConfined()) {
      descriptor =
          FALLOCATE == null
              ? -1
              : (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), O_WRONLY | O_CLOEXEC);
    } catch (Throwable throwable) {
      throw new AssertionError(throwable);
    }
  }

  /** Returns false if the system cannot do that. The range's bytes are undefined either way. */
  boolean punchHole(long offset, long size) {
    int mode = FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE;
    try {
      return FALLOCATE != null && (int) FALLOCATE.invokeExact(descriptor, mode, offset, size) == 0;
    } catch (Throwable throwable) {
      throw new AssertionError(throwable);
    }
  }

  @Override
  public void close() {
    try {
      if (descriptor >= 0) {
        CLOSE.invokeExact(descriptor);
      }
    } catch (Throwable throwable) {
      throw new AssertionError(throwable);
    }
  }
}
