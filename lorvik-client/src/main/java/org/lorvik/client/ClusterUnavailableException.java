package org.lorvik.client;

/** No leader answered within the timeout. The same request may succeed later. */
public final class ClusterUnavailableException extends LorvikException {
  private static final long serialVersionUID = 1;

  ClusterUnavailableException(String message) {
    super(message);
  }
}
