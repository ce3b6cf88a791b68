package org.lorvik.formats.input.filter;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lorvik.formats.input.InputOptions;
import org.lorvik.formats.input.InvalidInputException;
import org.lorvik.formats.input.InvalidValueException;
import org.lorvik.formats.input.ids.FieldValues;

/**
 * One condition of the option filter, such as {@code nofollow!=true}. It tests a value's text, so
 * that text files, Parquet files and partition directories agree. Not thread-safe.
 */
public final class RowCondition {
  public static final List<String> TRUE_SPELLINGS = List.of("true", "t", "yes", "y", "1", "1.0");
  public static final List<String> FALSE_SPELLINGS = List.of("false", "f", "no", "n", "0", "0.0");

  private static final String QUOTED = "'[^']*+(?:''[^']*+)*+'";
  private static final Pattern LITERAL = Pattern.compile(QUOTED + "|[^\\s,'\"=!<>~&|]++");
  private static final Pattern CONDITION =
      Pattern.compile(
          "\\s*(%1$s)\\s*(!?[=~]|[<>]=?)\\s*((?:%1$s)(?:\\s*,\\s*(?:%1$s))*+)(?:\\s+(?i:and)\\s+(?=\\S)|\\s*\\z)"
              .formatted(LITERAL));
  private static final Pattern NUMBER =
      Pattern.compile("[-+]?(\\d++\\.?+\\d*+|\\.\\d++)([eE][-+]?\\d{1,8})?");
  private static final Pattern CONSTANT =
      Pattern.compile(QUOTED + "|" + NUMBER + "|(?i)null|true|false");
  private static final Pattern PLAIN_NUMBER = Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?");
  private static final Pattern NUMERIC_PREFIX = Pattern.compile("[-+.\\p{Sc}]*+\\d");
  // The end of T11-30 is no offset.
  private static final String ZONE =
      "(?<zone>(?: ?[Zz]| ?(?:Etc/)?(?:UTC|GMT)| ?(?<offset>(?:\\+|(?<![T"
          + " ]\\d\\d)-)\\d\\d(?::?\\d\\d)?)|"
          + " (?<name>(?![AP]MZ)[A-Z]{3,5}(?:[-+][\\d:]+)?|[A-Z]\\w+/[\\w/+-]+))(?: [A-Z]{3,5}|"
          + " [A-Z]\\w+/[\\w/+-]+| \\([\\w ]+\\)| [-+]\\d{2,4}|\\[[\\w/+-]+])?\\z)?";
  private static final Pattern TIMESTAMP =
      Pattern.compile(
          "\\d{4}-\\d\\d-\\d\\d[T ](\\d\\d|\\d(?=:|\\z| ?[AP]M))"
              + "(?::(\\d\\d)(?::(\\d\\d)(?:[.,](\\d{1,9})0*+)?)?)?"
              + "(?i: ?(?<meridiem>[AP])\\.?M\\b\\.?)?"
              + ZONE);
  private static final String ZERO_FRACTION = "000000000";
  private static final String MIDNIGHT = "T00:00:00." + ZERO_FRACTION;
  private static final String ANY_TIME = "2000-01-01T00:00:00";
  private static final int DATE_LENGTH = 10;
  private static final int MAX_CACHED_COUNT = 1024;
  private static final int MAX_CACHED_LENGTH = 64;

  private interface TimeCheck {
    /**
     * Returns {@code textResult}, and throws if the time or zone of {@code value} contradicts it.
     */
    boolean checkResult(String value, boolean textResult);
  }

  public final String columnName;
  final String operator;

  /** The unquoted values that are neither numbers nor keywords, and so may name a column. */
  final List<String> words = new ArrayList<>();

  private final boolean isNegated;
  private final boolean hasDateLiteral;
  private final String decimalSeparator;
  private final boolean usesVersion6Rules;
  private final List<Predicate<String>> alternatives = new ArrayList<>();
  private final Set<String> listedTexts = new HashSet<>();

  /** The normalized literals that {@link #TIMESTAMP} matches in full. */
  private final List<String> isoLiterals;

  private final Map<String, Boolean> resultsByValue = new HashMap<>();

  /** Whether the column holds string ids, which equal only their own spelling. */
  boolean hasStringIds;

  /** Whether the column's type is boolean, so that its values have no spelling. */
  public boolean hasBooleanType;

  /** Whether either column's type is floating-point, so that NaN is no ordinary word. */
  public boolean hasFloatType;

  /** Whether the column holds instants, so that a value without a zone is no local time. */
  boolean hasInstantType;

  RowCondition(String columnName, String operator, String literals, InputOptions options) {
    decimalSeparator = options.getValue("decimal_separator");
    usesVersion6Rules = options.usesVersion6Rules();
    this.columnName = columnName;
    this.operator = operator;
    isNegated = operator.startsWith("!");
    for (Matcher literal = LITERAL.matcher(literals); literal.find(); ) {
      listedTexts.add(removeQuotes(literal.group()));
      if (!CONSTANT.matcher(literal.group()).matches() && !options.usesVersion3Rules()) {
        words.add(literal.group());
      }
      alternatives.add(createPredicate(operator.substring(isNegated ? 1 : 0), literal.group()));
    }
    hasDateLiteral = listedTexts.stream().anyMatch(DateFormats::isDate);
    isoLiterals =
        listedTexts.stream()
            .filter(TIMESTAMP.asMatchPredicate())
            .map(RowCondition::normalizeTimestamp)
            .toList();
    if (alternatives.size() > 1 && operator.matches("[<>]=?")) {
      throw new InvalidInputException(
          "the filter compares column '%s' with the list %s, but %s requires one value; write decimals with a point"
              .formatted(columnName, literals, operator));
    }
  }

  /** Returns the conditions of the option filter, which has none if it is unset. */
  public static List<RowCondition> parseFilter(InputOptions options) {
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
          new RowCondition(
              removeQuotes(matcher.group(1)), matcher.group(2), matcher.group(3), options));
    }
    return conditions;
  }

  public static boolean isFilterColumn(String name, InputOptions options) {
    return parseFilter(options).stream().anyMatch(condition -> condition.readsColumn(name));
  }

  /** Returns whether either side refers to the column {@code name}, if the input has one. */
  public boolean readsColumn(String name) {
    return columnName.equalsIgnoreCase(name) || comparesWithColumn(name);
  }

  public boolean comparesWithColumn(String name) {
    return words.stream().anyMatch(name::equalsIgnoreCase);
  }

  boolean hasValueList() {
    return alternatives.size() > 1;
  }

  /**
   * Returns whether {@code value}, which is empty for a null, satisfies the condition. Throws
   * {@link InvalidValueException} if it is not of the literal's type.
   */
  public boolean acceptsValue(String value) {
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
      // The N of a null's marker is no part of a value.
      return value ->
          value.contains(text) && !(value.equals(FieldValues.DATABASE_NULL) && text.equals("N"));
    }
    if (!operator.equals("=")) {
      return createOrderPredicate(operator, literal);
    }
    if (literal.equalsIgnoreCase("null")) {
      return RowCondition::isNull;
    }
    Predicate<String> isEqual = createEqualityPredicate(literal);
    String booleanText = String.valueOf(parseBoolean(text));
    return value ->
        hasStringIds || hasBooleanType
            ? value.equals(hasStringIds ? text : booleanText)
            : isEqual.test(value);
  }

  private Predicate<String> createEqualityPredicate(String literal) {
    if (literal.matches("(?i)true|false")) {
      return value -> !isNull(value) && requireBoolean(value) == Boolean.parseBoolean(literal);
    }
    if (NUMBER.matcher(literal).matches()) {
      BigDecimal number = new BigDecimal(literal);
      return PLAIN_NUMBER.matcher(literal).matches()
          ? value -> !isNull(value) && compareNumber(value, number) == 0
          : createCodePredicate(
              literal,
              "a plain number",
              value -> isNumber(value) && compareNumber(value, number) == 0);
    }
    if (parseBoolean(literal) != null) {
      return createCodePredicate(
          literal,
          "true or false",
          value -> Objects.equals(parseBoolean(value), parseBoolean(literal)));
    }
    String text = normalizeTimestamp(removeQuotes(literal));
    TimeCheck timeCheck =
        createTimeCheck(removeQuotes(literal), order -> order == 0, /* isOrdered= */ false);
    return getInfinitySign(literal) != 0
        ? value -> getInfinitySign(value) == getInfinitySign(literal)
        : value -> {
          checkDateFormat(value, text, /* isOrdered= */ false);
          return timeCheck.checkResult(value, normalizeTimestamp(value).equals(text));
        };
  }

  /** A {@code literal} such as NO or 007 may be a code, so another spelling is ambiguous. */
  private Predicate<String> createCodePredicate(
      String literal, String spelling, Predicate<String> hasSameValue) {
    return value -> {
      if (!listedTexts.contains(value) && hasSameValue.test(value)) {
        throw createQuotingError(value, literal, spelling);
      }
      return value.equals(literal);
    };
  }

  private Predicate<String> createOrderPredicate(String operator, String literal) {
    if (literal.matches("(?i)null|true|false")) {
      throw new InvalidInputException(
          "the filter compares column '%s' with %s, which requires = or !="
              .formatted(columnName, literal));
    }
    IntPredicate acceptsOrder =
        order -> operator.contains(order == 0 ? "=" : order < 0 ? "<" : ">");
    if (NUMBER.matcher(literal).matches()) {
      BigDecimal number = new BigDecimal(literal);
      boolean mayBeCode = !PLAIN_NUMBER.matcher(literal).matches();
      return value -> {
        if (mayBeCode && !isNull(value) && !isNumber(value)) {
          throw createQuotingError(value, literal, "a plain number");
        }
        return !isNull(value) && acceptsOrder.test(compareNumber(value, number));
      };
    }
    if (getInfinitySign(literal) != 0) {
      return value -> !isNull(value) && acceptsOrder.test(compareInfinity(value, literal));
    }
    String text = normalizeTimestamp(removeQuotes(literal));
    TimeCheck timeCheck =
        createTimeCheck(removeQuotes(literal), acceptsOrder, /* isOrdered= */ true);
    boolean resemblesNumber = NUMERIC_PREFIX.matcher(literal).lookingAt();
    // Among words, NA is one too.
    boolean isWord = !text.isEmpty() && Character.isLetter(text.codePointAt(0));
    return value -> {
      if (resemblesNumber && NUMBER.matcher(value).matches()) {
        throw createQuotingError(value, literal, "a plain number");
      }
      checkDateFormat(value, text, /* isOrdered= */ true);
      boolean isMissing = isWord ? isAbsent(value) : isNull(value);
      return !isMissing
          && timeCheck.checkResult(
              value, acceptsOrder.test(compareText(normalizeTimestamp(value), text)));
    };
  }

  /** Gives the order of the UTF-8 bytes, in which string ids are sorted too. */
  private int compareText(String first, String second) {
    if (usesVersion6Rules) {
      return first.compareTo(second);
    }
    int length = Math.min(first.length(), second.length());
    for (int index = 0; index < length; index++) {
      if (first.charAt(index) != second.charAt(index)) {
        return Integer.compare(first.codePointAt(index), second.codePointAt(index));
      }
    }
    return first.length() - second.length();
  }

  private TimeCheck createTimeCheck(String literal, IntPredicate acceptsOrder, boolean isOrdered) {
    TimeText literalTime = parseTime(literal, isOrdered);
    String literalOffset = findZoneOffset(literal, isOrdered);
    var localizedLiteral = new LocalizedDate.Literal(literal);
    TimeCheck localizedCheck =
        (value, textResult) -> {
          if (isOrdered
              && !hasStringIds
              && !value.equals(literal)
              && localizedLiteral.contradictsResult(value, acceptsOrder, textResult)) {
            throw createOrderError(value, literal);
          }
          return textResult;
        };
    if (literalTime == null) {
      return (value, textResult) -> {
        checkZoneOffset(value, literal, literalOffset, isOrdered);
        return localizedCheck.checkResult(value, textResult);
      };
    }
    boolean isIsoLiteral = isIsoTime(literal);
    var shape = new TimeShape(literal, literalTime.suffix());
    return (value, textResult) -> {
      if (usesVersion6Rules && (hasMeridiemZone(value) || hasMeridiemZone(literal))) {
        throw InvalidValueException.createAmbiguityError(
            "an earlier release has accepted this job, and read AMZ and PMZ in column '%s' as zones; submit the job again"
                .formatted(columnName));
      }
      if (shape.matchesValue(value)) {
        return textResult;
      }
      checkZoneOffset(value, literal, literalOffset, isOrdered);
      boolean isExempt =
          hasStringIds
              || shape.hasOtherDate(value)
              || (isIsoLiteral && isIsoTime(value))
              || (!isOrdered && listedTexts.contains(value));
      if (isExempt) {
        return textResult;
      }
      TimeText time = parseTime(value, isOrdered);
      if (time == null) {
        return localizedCheck.checkResult(value, textResult);
      }
      if (time.date().isEmpty() != literalTime.date().isEmpty()) {
        return textResult;
      }
      int order = time.compareTime(literalTime);
      // Other text after equal times, as in the name of a batch, decides the order.
      boolean differsInText =
          order == 0
              && differsInSuffix(
                  time, findZoneOffset(value, isOrdered), literalTime, literalOffset);
      boolean mayDifferInMeridiem =
          isOrdered
              && time.date().equals(literalTime.date())
              && !time.clock().isEmpty()
              && !literalTime.clock().isEmpty()
              && !getUnknownWords(time).equals(getUnknownWords(literalTime));
      if (mayDifferInMeridiem || (acceptsOrder.test(order) != textResult && !differsInText)) {
        throw createOrderError(value, literal);
      }
      return textResult;
    };
  }

  private InvalidValueException createOrderError(String value, String literal) {
    return InvalidValueException.createAmbiguityError(
        "the filter compares '%s' in column '%s' with the time '%s', but their text order is not their time order; write both as YYYY-MM-DDThh:mm:ss"
            .formatted(FieldValues.truncateValue(value), columnName, literal));
  }

  private static @Nullable TimeText parseTime(String text, boolean isOrdered) {
    return isOrdered ? InformalTimes.parseText(text) : TimeText.parseText(text);
  }

  private static boolean hasMeridiemZone(String text) {
    return text.contains(" AMZ") || text.contains(" PMZ");
  }

  private static boolean isIsoTime(String text) {
    return TIMESTAMP.matcher(text.length() == DATE_LENGTH ? text + "T00" : text).matches();
  }

  /** Returns the text around {@code time} that may be a zone, AM or PM in an unknown spelling. */
  private static String getUnknownWords(TimeText time) {
    return time.infix() + (time.mayHaveZone() && !hasKnownZone(time) ? time.suffix() : "");
  }

  /** A value without a zone is a local time in any zone. */
  private static boolean differsInSuffix(
      TimeText first, String firstZone, TimeText second, String secondZone) {
    return firstZone.isEmpty() || secondZone.isEmpty()
        ? !(firstZone.isEmpty() ? first.suffix() : "")
            .equals(secondZone.isEmpty() ? second.suffix() : "")
        : !firstZone.equals(secondZone);
  }

  private static boolean hasKnownZone(TimeText time) {
    return TIMESTAMP.matcher(ANY_TIME + time.suffix()).matches();
  }

  private void checkDateFormat(String value, String literalText, boolean isOrdered) {
    if (hasDateLiteral
        && !hasStringIds
        && (isOrdered
            ? DateFormats.hasOrderConflict(literalText, value)
            : DateFormats.hasEqualityConflict(listedTexts, value))) {
      throw InvalidValueException.createAmbiguityError(
          "the filter compares '%s' in column '%s' with the date %s; write the dates of both as YYYY-MM-DD"
              .formatted(FieldValues.truncateValue(value), columnName, literalText));
    }
    if (isOrdered
        && !hasStringIds
        && value.regionMatches(0, literalText, 0, DATE_LENGTH)
        && DateFormats.hasDigitsAfterIsoDate(literalText)
        && (DateFormats.hasUnsortableTime(literalText)
            || DateFormats.hasUnsortableTime(normalizeTimestamp(value)))) {
      throw InvalidValueException.createAmbiguityError(
          "the filter compares '%s' in column '%s' with a time, but their text order is not their time order; write both as YYYY-MM-DDThh:mm:ss"
              .formatted(FieldValues.truncateValue(value), columnName));
    }
    if (!hasStringIds && hasTimeConflict(value, literalText)) {
      throw InvalidValueException.createAmbiguityError(
          "the filter compares '%s' in column '%s' with a time in another format; write the filter's time in the column's format, or both as YYYY-MM-DDThh:mm:ss"
              .formatted(FieldValues.truncateValue(value), columnName));
    }
  }

  /** Returns whether the dates are equal, and only one of the two times has a known format. */
  private boolean hasTimeConflict(String value, String literalText) {
    return value.regionMatches(0, literalText, 0, DATE_LENGTH)
        && !listedTexts.contains(value)
        && DateFormats.hasDigitsAfterIsoDate(value)
        && DateFormats.hasDigitsAfterIsoDate(literalText)
        && TIMESTAMP.matcher(value).matches() != isoLiterals.contains(literalText);
  }

  private void checkZoneOffset(
      String value, String literal, String literalOffset, boolean isOrdered) {
    String offset = literalOffset.isEmpty() ? "" : findZoneOffset(value, isOrdered);
    if (!offset.isEmpty()
        && !offset.equals(literalOffset)
        && (isOrdered
            || (isIsoTime(value) && isIsoTime(literal))
            || ZoneSuffixes.mayBeSameInstant(value, offset, literal, literalOffset))) {
      throw InvalidValueException.createAmbiguityError(
          "the filter compares '%s' in column '%s' with a time in the zone %s; write the filter's time in the column's zone, or without a zone"
              .formatted(FieldValues.truncateValue(value), columnName, literalOffset));
    }
    if (hasInstantType
        && offset.isEmpty()
        && !isNull(value)
        && !literalOffset.matches("(\\+0000)?")) {
      throw InvalidValueException.createAmbiguityError(
          "the filter compares the partition value '%s' of column '%s', which omits its writer's zone, with a time in the zone %s; convert the filter's time to the writer's zone, usually UTC, and omit the zone"
              .formatted(FieldValues.truncateValue(value), columnName, literalOffset));
    }
  }

  /**
   * Returns a timestamp's offset or zone name, such as +0200, or "" if it has no zone. If {@code
   * isOrdered}, any suffix that starts like a zone counts as one.
   */
  private static String findZoneOffset(String text, boolean isOrdered) {
    Matcher timestamp = TIMESTAMP.matcher(text);
    if (timestamp.matches()) {
      return getZoneOffset(timestamp);
    }
    TimeText time = parseTime(text, isOrdered);
    if (time == null || !time.mayHaveZone()) {
      return "";
    }
    timestamp = TIMESTAMP.matcher(ANY_TIME + time.suffix());
    String zone = timestamp.matches() ? getZoneOffset(timestamp) : time.suffix().strip();
    return isOrdered || ZoneSuffixes.isZone(zone, text) ? zone : "";
  }

  private static String getZoneOffset(Matcher timestamp) {
    if (timestamp.group("zone") == null) {
      return "";
    }
    if (timestamp.group("name") != null) {
      return timestamp.group("name");
    }
    String offset = Objects.requireNonNullElse(timestamp.group("offset"), "+00").replace(":", "");
    return (offset.length() == "+00".length() ? offset + "00" : offset).replace("-0000", "+0000");
  }

  /**
   * Pads a time to nanoseconds and omits its zone and midnight, so that spellings compare equal.
   */
  private static String normalizeTimestamp(String text) {
    if (!text.startsWith(" ", DATE_LENGTH) && !text.startsWith("T", DATE_LENGTH)) {
      return text;
    }
    Matcher timestamp = TIMESTAMP.matcher(text);
    if (!timestamp.lookingAt()) {
      return text;
    }
    int hour =
        TimeText.convertHour(Integer.parseInt(timestamp.group(1)), timestamp.group("meridiem"));
    String fraction = Objects.requireNonNullElse(timestamp.group(4), "");
    String time =
        (hour < 10 ? "T0" : "T")
            + hour
            + ":"
            + Objects.requireNonNullElse(timestamp.group(2), "00")
            + ":"
            + Objects.requireNonNullElse(timestamp.group(3), "00")
            + "."
            + fraction
            + ZERO_FRACTION.substring(fraction.length())
            + text.substring(timestamp.end());
    return text.substring(0, DATE_LENGTH) + (time.equals(MIDNIGHT) ? "" : time);
  }

  static boolean isNumber(String value) {
    return NUMBER.matcher(value.replace(',', '.')).matches() || getInfinitySign(value) != 0;
  }

  private InvalidValueException createQuotingError(String value, String literal, String spelling) {
    return InvalidValueException.createAmbiguityError(
        "the filter compares '%s' in column '%s' with %s; write %s, or '%3$s' in single quotes to compare text"
            .formatted(FieldValues.truncateValue(value), columnName, literal, spelling));
  }

  /** Returns whether {@code value} is null even among words, where NA is text. */
  static boolean isAbsent(String value) {
    return value.isEmpty() || value.equals(FieldValues.DATABASE_NULL);
  }

  /** Returns another column's {@code number} with a decimal point. */
  String convertToLiteral(String number) {
    var _ = compareNumber(number, BigDecimal.ZERO); // Throws for an ambiguous comma.
    return number.replace(',', '.');
  }

  InvalidValueException createNumberError(String value) {
    return new InvalidValueException(
        "the filter orders the columns '%s' and '%s', but one has a number and the other '%s'"
            .formatted(columnName, words.getFirst(), FieldValues.truncateValue(value)));
  }

  static boolean isNull(String value) {
    return value.isEmpty() || FieldValues.isNullMarker(value);
  }

  private boolean requireBoolean(String value) {
    Boolean result = parseBoolean(value);
    if (result == null) {
      throw createError(value, "true or false");
    }
    return result;
  }

  private static @Nullable Boolean parseBoolean(String value) {
    String text = value.toLowerCase(Locale.ROOT);
    boolean isTrue = TRUE_SPELLINGS.contains(text);
    return isTrue || FALSE_SPELLINGS.contains(text) ? isTrue : null;
  }

  private int compareNumber(String value, BigDecimal number) {
    try {
      return new BigDecimal(decimalSeparator.equals(",") ? value.replace(',', '.') : value)
          .compareTo(number);
    } catch (NumberFormatException _) {
      if (decimalSeparator.isEmpty() && NUMBER.matcher(value.replace(',', '.')).matches()) {
        throw InvalidValueException.createAmbiguityError(
            "the comma in '%s' in the filter's column '%s' may mark decimals; set the option decimal_separator"
                .formatted(FieldValues.truncateValue(value), columnName));
      }
      if (getInfinitySign(value) == 0) {
        throw createError(value, "a number");
      }
      return getInfinitySign(value);
    }
  }

  private int compareInfinity(String value, String literal) {
    var _ = compareNumber(value, BigDecimal.ZERO); // Throws unless value is a number.
    return getInfinitySign(value) - getInfinitySign(literal);
  }

  /** Returns 0 unless {@code text} spells an infinity. */
  private static int getInfinitySign(String text) {
    return !FieldValues.INFINITY.matcher(text).matches() ? 0 : text.startsWith("-") ? -1 : 1;
  }

  private InvalidValueException createError(String value, String expectedType) {
    return new InvalidValueException(
        "the filter requires %s in column '%s', but the value is '%s'; to compare text, put the filter's value in single quotes"
            .formatted(expectedType, columnName, FieldValues.truncateValue(value)));
  }

  private static String removeQuotes(String literal) {
    return literal.startsWith("'")
        ? literal.substring(1, literal.length() - 1).replace("''", "'")
        : literal;
  }
}
