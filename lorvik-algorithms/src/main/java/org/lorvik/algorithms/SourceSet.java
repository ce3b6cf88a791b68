package org.lorvik.algorithms;

import java.util.Arrays;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;

/** The distinct vertices that a parameter lists, separated by commas. */
final class SourceSet {
  private final long[] sortedIds;

  /** Reads the parameter and requires each of its vertices to exist. */
  SourceSet(Schema schema, Parameters parameters, String parameterName) {
    String text = parameters.getString(parameterName);
    try {
      sortedIds =
          Arrays.stream(text.split(",", -1))
              .mapToLong(id -> Long.parseLong(id.strip()))
              .sorted()
              .distinct()
              .toArray();
    } catch (NumberFormatException exception) {
      throw new IllegalArgumentException(
          "parameter '%s' must be vertex ids separated by commas, but is '%s'"
              .formatted(parameterName, text),
          exception);
    }
    for (long id : sortedIds) {
      schema.requireVertex(id, "source");
    }
  }

  boolean containsId(long id) {
    return Arrays.binarySearch(sortedIds, id) >= 0;
  }

  int getSize() {
    return sortedIds.length;
  }
}
