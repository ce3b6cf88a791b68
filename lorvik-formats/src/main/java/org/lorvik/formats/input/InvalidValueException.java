package org.lorvik.formats.input;

/** The cause of an input error, to which the reader adds the file and the line or row. */
final class InvalidValueException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Whether the value is valid if the input's ids are unsigned. */
  final boolean isUnsignedId;

  InvalidValueException(String message) {
    this(message, false);
  }

  InvalidValueException(String message, boolean isUnsignedId) {
    // A stack trace would be most of the cost of a skipped row.
    super(message, null, false, false);
    this.isUnsignedId = isUnsignedId;
  }

  InvalidInputException addPosition(String position) {
    String message = position + ": " + getMessage();
    return isUnsignedId ? new UnsignedIdException(message) : new InvalidInputException(message);
  }
}
