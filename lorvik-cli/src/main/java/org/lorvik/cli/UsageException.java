package org.lorvik.cli;

import java.util.List;

/** A combination of arguments that makes no sense. The command exits with code 2. */
final class UsageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UsageException(String message) {
    super(message);
  }

  static void checkChoice(String name, String value, List<String> choices) {
    checkUsage(
        choices.contains(value), name + " must be one of " + choices + ", but is '" + value + "'");
  }

  static void checkUsage(boolean condition, String message) {
    if (!condition) {
      throw new UsageException(message);
    }
  }
}
