package org.lorvik.api;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/** A job's named parameters. Getters throw IllegalArgumentException for a missing or bad value. */
public final class Parameters {
  private final Map<String, String> values;
  private final Set<String> unreadNames;

  /** Creates parameters from names and their text values. */
  public Parameters(Map<String, String> values) {
    this.values = Map.copyOf(values);
    this.unreadNames = new TreeSet<>(values.keySet());
  }

  public boolean hasValue(String name) {
    return values.containsKey(name);
  }

  /** Returns the text of a required parameter. */
  public String getString(String name) {
    String value = values.get(name);
    if (value == null) {
      throw new IllegalArgumentException("parameter '" + name + "' is required");
    }
    unreadNames.remove(name);
    return value;
  }

  /** Splits a required parameter at commas. A backslash before a comma makes it part of an item. */
  public List<String> getList(String name) {
    return Arrays.stream(getString(name).split("(?<!\\\\),", -1))
        .map(item -> item.replace("\\,", ","))
        .toList();
  }

  public long getLong(String name) {
    return parseValue(name, Long::parseLong, "a 64-bit integer");
  }

  public long getLong(String name, long defaultValue) {
    return hasValue(name) ? getLong(name) : defaultValue;
  }

  public double getDouble(String name) {
    return parseValue(name, Double::parseDouble, "a number");
  }

  public double getDouble(String name, double defaultValue) {
    return hasValue(name) ? getDouble(name) : defaultValue;
  }

  /** Returns the names that no getter has read. The engine refuses a job that has any. */
  public Set<String> getUnreadNames() {
    return new TreeSet<>(unreadNames);
  }

  private <T> T parseValue(String name, Function<String, T> parser, String expectedType) {
    String text = getString(name);
    try {
      return parser.apply(text);
    } catch (NumberFormatException exception) {
      throw new IllegalArgumentException(
          "parameter '" + name + "' must be " + expectedType + ", but is '" + text + "'",
          exception);
    }
  }
}
