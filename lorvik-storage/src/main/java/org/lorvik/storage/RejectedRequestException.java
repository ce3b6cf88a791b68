package org.lorvik.storage;

/** A server, a file system or a client refused a request as invalid or forbidden. */
public final class RejectedRequestException extends StorageAccessException {
  private static final long serialVersionUID = 1;

  public RejectedRequestException(Throwable cause) {
    super("", cause.getMessage(), cause);
  }

  RejectedRequestException(String location, String message, Throwable cause) {
    super(location, message, cause);
  }
}
