package org.lorvik.engine.job;

/** An allocation exceeds the worker's limit. Another placement of the partitions may avoid it. */
public final class MemoryLimitException extends JobFailedException {
  private static final long serialVersionUID = 1;

  public MemoryLimitException(String message) {
    super(message);
  }
}
