package org.lorvik.benchmarks.check;

import org.lorvik.client.LorvikException;

/** A job's output is wrong. */
public final class WrongAnswerException extends LorvikException {
  private static final long serialVersionUID = 1;

  public WrongAnswerException(String message) {
    super("wrong answer: " + message);
  }
}
