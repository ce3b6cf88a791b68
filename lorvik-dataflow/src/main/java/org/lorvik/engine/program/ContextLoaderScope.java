package org.lorvik.engine.program;

import org.jspecify.annotations.Nullable;

/**
 * Sets the thread's context class loader, with which libraries find classes, until it is closed. In
 * the scope of a jar's class, the job's end interrupts the thread.
 */
public final class ContextLoaderScope implements AutoCloseable {
  private final @Nullable ClassLoader previousLoader =
      Thread.currentThread().getContextClassLoader();
  private final @Nullable ClassLoader loader;

  /** Selects the loader of {@code type}. */
  public ContextLoaderScope(Class<?> type) {
    loader = type.getClassLoader();
    switchLoader(previousLoader, loader);
  }

  @Override
  public void close() {
    switchLoader(loader, previousLoader);
  }

  private static void switchLoader(@Nullable ClassLoader source, @Nullable ClassLoader target) {
    if (source instanceof JarClassLoader jarLoader) {
      jarLoader.getThreads().removeCurrentThread();
    }
    Thread.currentThread().setContextClassLoader(target);
    if (target instanceof JarClassLoader jarLoader) {
      jarLoader.getThreads().addCurrentThread();
    }
  }
}
