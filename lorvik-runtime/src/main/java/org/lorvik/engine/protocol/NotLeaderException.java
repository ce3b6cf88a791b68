package org.lorvik.engine.protocol;

/** The member does not lead, or stopped leading before a request was answered. */
public final class NotLeaderException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public NotLeaderException() {
    super("this coordinator is not the leader");
  }
}
