package org.lorvik.testkit;

/** A failed job. The message is the reason that a cluster would show. */
public final class LocalJobException extends RuntimeException {
  private static final long serialVersionUID = 1;

  LocalJobException(String message, Throwable cause) {
    super(message, cause);
  }
}
