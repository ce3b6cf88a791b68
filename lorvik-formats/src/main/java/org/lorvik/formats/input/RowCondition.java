package org.lorvik.formats.input;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One condition of the option filter, such as {@code nofollow!=true}. It tests a value's text, so
 * that text files, Parquet files and partition directories agree. Not thread-safe.
 */
final class RowCondition {
  private static final String QUOTED = "'[^']*+(?:''[^']*+)*+'";
  private static final Pattern LITERAL = Pattern.compile(QUOTED + "|[^\\s,'\"=!<>~&|]++");
  private static final Pattern CONDITION =
      Pattern.compile(
          "\\s*(%1$s)\\s*(!?[=~]|[<>]=?)\\s*((?:%1$s)(?:\\s*,\\s*(?:%1$s))*+)(?:\\s+(?i:and)\\s+(?=\\S)|\\s*\\z)"
              .formatted(LITERAL));
  private static final Pattern NUMBER = Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?");
  private static final int MAX_CACHED_COUNT = 1024;
  private static final int MAX_CACHED_LENGTH = 64;

  final String columnName;
  private final boolean isNegated;
  private final List<Predicate<String>> alternatives = new ArrayList<>();
  private final Map<String, Boolean> resultsByValue = new HashMap<>();

  private RowCondition(String columnName, String operator, String literals) {
    this.columnName = columnName;
    isNegated = operator.startsWith("!");
    for (Matcher literal = LITERAL.matcher(literals); literal.find(); ) {
      alternatives.add(createPredicate(operator.substring(isNegated ? 1 : 0), literal.group()));
    }
  }

  /** Returns the conditions of the option filter, which has none if it is unset. */
  static List<RowCondition> parseFilter(InputOptions options) {
    String filter = options.getValue("filter");
    List<RowCondition> conditions = new ArrayList<>();
    Matcher matcher = CONDITION.matcher(filter);
    for (int start = 0; start < filter.length(); start = matcher.end()) {
      if (!matcher.region(start, filter.length()).lookingAt()) {
        throw new InvalidInputException(
            "the filter is invalid at \"%s\"; expected COLUMN OPERATOR VALUE, such as nofollow!=true, with one of = != < <= > >= ~ !~, 'and' between conditions, and single quotes around text with spaces or punctuation"
                .formatted(filter.substring(start)));
      }
      conditions.add(
          new RowCondition(removeQuotes(matcher.group(1)), matcher.group(2), matcher.group(3)));
    }
    return conditions;
  }

  static boolean isFilterColumn(String name, InputOptions options) {
    return parseFilter(options).stream()
        .anyMatch(condition -> condition.columnName.equalsIgnoreCase(name));
  }

  /**
   * Returns whether {@code value}, which is empty for a null, satisfies the condition. Throws
   * {@link InvalidValueException} if it is not of the literal's type.
   */
  boolean acceptsValue(String value) {
    Boolean result = resultsByValue.get(value);
    if (result == null) {
      result = alternatives.stream().anyMatch(predicate -> predicate.test(value)) != isNegated;
      if (resultsByValue.size() < MAX_CACHED_COUNT && value.length() <= MAX_CACHED_LENGTH) {
        resultsByValue.put(value, result);
      }
    }
    return result;
  }

  private Predicate<String> createPredicate(String operator, String literal) {
    String text = removeQuotes(literal);
    if (operator.equals("~")) {
      return value -> value.contains(text);
    }
    boolean isEquality = operator.equals("=");
    if (literal.matches("(?i)null|true|false")) {
      if (!isEquality) {
        throw new InvalidInputException(
            "the filter compares column '%s' with %s, which requires = or !="
                .formatted(columnName, literal));
      }
      return literal.equalsIgnoreCase("null")
          ? RowCondition::isNull
          : value -> !isNull(value) && parseBoolean(value) == Boolean.parseBoolean(literal);
    }
    IntPredicate acceptsOrder =
        order -> operator.contains(order == 0 ? "=" : order < 0 ? "<" : ">");
    if (NUMBER.matcher(literal).matches()) {
      BigDecimal number = new BigDecimal(literal);
      return value -> !isNull(value) && acceptsOrder.test(compareNumber(value, number));
    }
    return value -> (isEquality || !value.isEmpty()) && acceptsOrder.test(value.compareTo(text));
  }

  private static boolean isNull(String value) {
    return value.isEmpty() || TextIds.isNullMarker(value);
  }

  private boolean parseBoolean(String value) {
    return switch (value.toLowerCase(Locale.ROOT)) {
      case "true", "t", "yes", "y", "1", "1.0" -> true;
      case "false", "f", "no", "n", "0", "0.0" -> false;
      default -> throw createError(value, "true or false");
    };
  }

  private int compareNumber(String value, BigDecimal number) {
    try {
      return new BigDecimal(value).compareTo(number);
    } catch (NumberFormatException _) {
      if (!value.matches("(?i)[-+]?inf(inity)?")) {
        throw createError(value, "a number");
      }
      return value.startsWith("-") ? -1 : 1;
    }
  }

  private InvalidValueException createError(String value, String expectedType) {
    return new InvalidValueException(
        "the filter requires %s in column '%s', but the value is '%s'"
            .formatted(expectedType, columnName, InputReading.truncateValue(value)));
  }

  private static String removeQuotes(String literal) {
    return literal.startsWith("'")
        ? literal.substring(1, literal.length() - 1).replace("''", "'")
        : literal;
  }
}
