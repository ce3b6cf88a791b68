package org.lorvik.client;

/** A failure whose message is complete enough to show to a user without a stack trace. */
public class LorvikException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public LorvikException(String message) {
    super(message);
  }

  public LorvikException(String message, Throwable cause) {
    super(message, cause);
  }
}
