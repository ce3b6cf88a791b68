package org.lorvik.engine.job;

/** An import has found neither an edge nor a vertex. */
public final class EmptyInputException extends JobFailedException {
  private static final long serialVersionUID = 1;

  public EmptyInputException(String message) {
    super(message);
  }
}
