package org.lorvik.engine.job;

/** An allocation exceeds the worker's limit. Another placement of the partitions may avoid it. */
public final class MemoryLimitException extends JobFailedException {
  private static final long serialVersionUID = 1;

  private final long refusedBytes;

  public MemoryLimitException(String message) {
    this(message, 0);
  }

  public MemoryLimitException(String message, long refusedBytes) {
    super(message);
    this.refusedBytes = refusedBytes;
  }

  /** Returns the size of the refused allocation, or 0 if it is unknown. */
  public long getRefusedBytes() {
    return refusedBytes;
  }
}
