package org.lorvik.storage;

import java.io.IOException;

/** A server or client refused a request as invalid. That is permanent if it keeps recurring. */
public final class RejectedRequestException extends IOException {
  private static final long serialVersionUID = 1;

  public RejectedRequestException(Throwable cause) {
    super(cause.getMessage(), cause);
  }
}
