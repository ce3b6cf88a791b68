package org.lorvik.engine.program;

import org.jspecify.annotations.Nullable;
import org.lorvik.api.VertexProgram;

/**
 * Keeps the first exception that an API call threw, since the program may catch or replace it. One
 * thread uses it. See journal/hidden-failures.md.
 */
public final class FailureLatch {
  private final Class<? extends VertexProgram> programClass;
  private @Nullable Throwable firstFailure;

  public FailureLatch(VertexProgram program) {
    this.programClass = program.getClass();
  }

  /** Called by an API method before it passes {@code failure} to the program. */
  public void recordFailure(Throwable failure) {
    if (firstFailure == null) {
      firstFailure = failure;
    } else if (programClass.getClassLoader() instanceof JarClassLoader loader) {
      // The program caught the first failure, and may retry the call forever.
      loader.abortLoops(firstFailure.toString());
    }
  }

  /** Returns the first failure of an API call in {@code code}, or else what it threw, or null. */
  public @Nullable Throwable runProgram(Runnable code) {
    firstFailure = null;
    try (var _ = new ContextLoaderScope(programClass)) {
      code.run();
      return firstFailure;
    } catch (Throwable throwable) {
      return firstFailure == null ? throwable : firstFailure;
    }
  }
}
