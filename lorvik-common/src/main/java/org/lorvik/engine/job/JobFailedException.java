package org.lorvik.engine.job;

import org.jspecify.annotations.Nullable;

/** A cause that no retry removes. The message becomes the failed job's reason, as it is. */
public sealed class JobFailedException extends RuntimeException
    permits EmptyInputException, MemoryLimitException {
  private static final long serialVersionUID = 1;

  public JobFailedException(String message) {
    super(message);
  }

  public JobFailedException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
