package org.lorvik.client;

/** No leader answered within the timeout. The same request may succeed later. */
public final class ClusterUnavailableException extends LorvikException {
  private static final long serialVersionUID = 1;

  private final boolean hasLeader;

  ClusterUnavailableException(String message, boolean hasLeader) {
    super(message);
    this.hasLeader = hasLeader;
  }

  /** Returns whether a leader answered other requests, but could not serve this one. */
  public boolean hasLeader() {
    return hasLeader;
  }
}
