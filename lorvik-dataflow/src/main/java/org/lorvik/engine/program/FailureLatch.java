package org.lorvik.engine.program;

import java.lang.ref.WeakReference;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.api.VertexProgram;

/**
 * Keeps the first exception that an API call threw, since the program may catch or replace it. One
 * thread uses it. See journal/hidden-failures.md.
 */
public final class FailureLatch {
  // The running instance keeps its class. A blocked load must not keep that of an ended job.
  private final WeakReference<Class<?>> programClass;
  private @Nullable Throwable firstFailure;

  public FailureLatch(VertexProgram program) {
    this.programClass = new WeakReference<>(program.getClass());
  }

  /** Called by an API method before it passes {@code failure} to the program. */
  public void recordFailure(Throwable failure) {
    if (firstFailure == null) {
      firstFailure = failure;
    } else if (getProgramClass().getClassLoader() instanceof JarClassLoader loader) {
      // The program caught the first failure, and may retry the call forever.
      loader.abortLoops(firstFailure.toString());
    }
  }

  /** Returns the first failure of an API call in {@code code}, or else what it threw, or null. */
  public @Nullable Throwable runProgram(Runnable code) {
    firstFailure = null;
    try (var _ = new ContextLoaderScope(getProgramClass())) {
      code.run();
      return firstFailure;
    } catch (Throwable throwable) {
      return firstFailure == null ? throwable : firstFailure;
    }
  }

  private Class<?> getProgramClass() {
    return Objects.requireNonNull(programClass.get());
  }
}
