package org.lorvik.formats.input;

/** Input that a retry cannot read either. The message names the file, line number and cause. */
public class InvalidInputException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int MAX_MESSAGE_LENGTH = 4000;

  public InvalidInputException(String message) {
    super(abbreviateMessage(message));
  }

  public InvalidInputException(String message, Throwable cause) {
    super(abbreviateMessage(message), cause);
  }

  /** Keeps the location at the start and the advice at the end, around a long quoted row. */
  private static String abbreviateMessage(String message) {
    return message.codePointCount(0, message.length()) <= MAX_MESSAGE_LENGTH
        ? message
        : message.substring(0, message.offsetByCodePoints(0, MAX_MESSAGE_LENGTH / 2))
            + " ... "
            + message.substring(
                message.offsetByCodePoints(message.length(), -MAX_MESSAGE_LENGTH / 4));
  }
}
