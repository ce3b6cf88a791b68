package org.lorvik.engine.memory;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.UndeclaredThrowableException;

/**
 * Keeps a hot loop out of its callers' compiled code. Inlined there, it would exceed the JIT
 * compiler's depth and size limits, which leaves calls in each off-heap access, and any
 * deoptimization of a caller would discard it too. See journal/jit-compilation.md.
 */
public final class CompilationBarrier {
  // An array element is no constant, so the compiler cannot see the handle's target.
  private static final MethodHandle[] RUN = {findRunMethod()};

  private CompilationBarrier() {}

  /** Runs {@code loop} on this thread, as a compilation unit of its own. */
  public static void runSeparately(Runnable loop) {
    try {
      RUN[0].invokeExact(loop);
    } catch (RuntimeException | Error unchecked) {
      throw unchecked;
    } catch (Throwable checked) {
      throw new UndeclaredThrowableException(checked);
    }
  }

  private static MethodHandle findRunMethod() {
    try {
      return MethodHandles.lookup()
          .findVirtual(Runnable.class, "run", MethodType.methodType(void.class));
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("Runnable.run is missing", exception);
    }
  }
}
