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
 * <p>{@code System.exit} and {@code Runtime.halt} call exit(3), whose handler deletes the file. So
 * does the handler of SIGABRT, which HotSpot does not treat as a crash. After a heap overflow or a
 * native crash, a command in worker-jvm.options truncates it.
 */
final class ExitHooks {
  private static final String MARKER_VARIABLE = "LORVIK_EXIT_MARKER";
  private static final int SIGABRT = 6;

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
      registerExitFunction("unlink", hooks.markerPath, MemorySegment.NULL);
      if (Linker.nativeLinker().defaultLookup().find("sysv_signal").isPresent()) {
        hooks.installAbortHandler();
      }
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

  /**
   * Makes SIGABRT delete the marker, and then take its default action. The handler can neither run
   * Java code nor allocate, since malloc may abort while it holds its lock. It is therefore
   * __cxa_finalize, which calls the exit functions whose handle equals its argument: the signal
   * number.
   */
  private void installAbortHandler() throws Throwable {
    MemorySegment signalNumber = MemorySegment.ofAddress(SIGABRT);
    // Exit functions run in reverse order.
    registerExitFunction("raise", signalNumber, signalNumber);
    registerExitFunction("unlink", markerPath, signalNumber);
    // exit(3) runs the functions of all handles, and must survive that raise.
    registerExitFunction("sigignore", signalNumber, MemorySegment.NULL);
    // With this glibc function, a delivery restores the default action and does not block the
    // signal.
    linkFunction("sysv_signal", JAVA_INT, ADDRESS)
        .invokeExact(SIGABRT, findFunction("__cxa_finalize"));
  }

  private static void registerExitFunction(
      String name, MemorySegment argument, MemorySegment handle) throws Throwable {
    linkFunction("__cxa_atexit", ADDRESS, ADDRESS, ADDRESS)
        .invokeExact(findFunction(name), argument, handle);
  }

  private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
    return Linker.nativeLinker()
        .downcallHandle(findFunction(name), FunctionDescriptor.ofVoid(parameters));
  }

  private static MemorySegment findFunction(String name) {
    return Linker.nativeLinker().defaultLookup().findOrThrow(name);
  }
}
