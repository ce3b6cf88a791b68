package org.lorvik.engine.program;

import org.jspecify.annotations.Nullable;

/**
 * Sets the thread's context class loader, with which libraries find classes, until it is closed.
 */
public final class ContextLoaderScope implements AutoCloseable {
  private final @Nullable ClassLoader previousLoader =
      Thread.currentThread().getContextClassLoader();

  /** Selects the loader of {@code type}. */
  public ContextLoaderScope(Class<?> type) {
    Thread.currentThread().setContextClassLoader(type.getClassLoader());
  }

  @Override
  public void close() {
    Thread.currentThread().setContextClassLoader(previousLoader);
  }
}
