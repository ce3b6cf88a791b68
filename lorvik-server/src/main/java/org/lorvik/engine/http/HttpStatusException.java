package org.lorvik.engine.http;

/** Ends a request with an HTTP error status and a message for the client. */
final class HttpStatusException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;

  HttpStatusException(int status, String message) {
    super(message);
    this.status = status;
  }

  int getStatus() {
    return status;
  }
}
