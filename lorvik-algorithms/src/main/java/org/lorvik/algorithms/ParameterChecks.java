package org.lorvik.algorithms;

import org.lorvik.api.Parameters;

/** Validates the parameters of the built-in programs. */
final class ParameterChecks {
  private ParameterChecks() {}

  static int readIterationCount(Parameters parameters, int defaultCount) {
    long count = parameters.getLong("iterations", defaultCount);
    checkParameter(
        count >= 0 && count <= Integer.MAX_VALUE,
        "iterations",
        "between 0 and " + Integer.MAX_VALUE,
        count);
    return (int) count;
  }

  static boolean readFlag(Parameters parameters, String name) {
    String text = parameters.hasValue(name) ? parameters.getString(name) : "false";
    checkParameter(text.matches("true|false"), name, "true or false", text);
    return text.equals("true");
  }

  static void checkParameter(boolean isValid, String name, String expected, Object value) {
    if (!isValid) {
      throw new IllegalArgumentException(
          "parameter '" + name + "' must be " + expected + ", but is " + value);
    }
  }
}
