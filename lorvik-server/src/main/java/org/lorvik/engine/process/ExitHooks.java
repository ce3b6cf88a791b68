package org.lorvik.engine.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * Clears a marker file when this JVM ends itself, even if it runs no more Java code.
 *
 * <p>{@code System.exit} and {@code Runtime.halt} call exit(3), whose handler deletes the file.
 * After a heap overflow or a native crash, a command in worker-jvm.options truncates it.
 */
final class ExitHooks {
  private static final String MARKER_VARIABLE = "LORVIK_EXIT_MARKER";

  private final Path markerFile;
  private final MemorySegment markerPath;

  private ExitHooks(Path markerFile) {
    this.markerFile = markerFile;
    this.markerPath = Arena.global().allocateFrom(markerFile.toString());
  }

  static ExitHooks installHooks(Path markerFile) {
    ExitHooks hooks = new ExitHooks(markerFile);
    try (Arena arena = Arena.ofConfined()) {
      linkFunction("setenv", ADDRESS, ADDRESS, JAVA_INT)
          .invokeExact(arena.allocateFrom(MARKER_VARIABLE), hooks.markerPath, 1);
      linkFunction("__cxa_atexit", ADDRESS, ADDRESS, ADDRESS)
          .invokeExact(findFunction("unlink"), hooks.markerPath, MemorySegment.NULL);
    } catch (Throwable throwable) {
      throw new AssertionError(throwable);
    }
    return hooks;
  }

  /** Precedes exit(3) in a shutdown that closes the connections, since the leader then reads it. */
  void deleteMarker() {
    var _ = markerFile.toFile().delete();
  }

  /** Keeps the marker at exit(3), which also ends the shutdown after a signal. */
  void retainMarker() {
    markerPath.setString(0, "");
  }

  private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
    return Linker.nativeLinker()
        .downcallHandle(findFunction(name), FunctionDescriptor.ofVoid(parameters));
  }

  private static MemorySegment findFunction(String name) {
    return Linker.nativeLinker().defaultLookup().findOrThrow(name);
  }
}
