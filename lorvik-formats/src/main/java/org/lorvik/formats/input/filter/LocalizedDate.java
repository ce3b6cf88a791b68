package org.lorvik.formats.input.filter;

import java.time.Month;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One interpretation of a date such as 2026-Dez-20 or "15 de mayo de 2026". A month name may denote
 * different months in different languages.
 *
 * @param languages the indexes of {@link MonthNames}, or null for any language
 */
record LocalizedDate(TimeText time, @Nullable BitSet languages) {
  private static final int MAX_TEXT_LENGTH = 100;
  private static final String YEAR = "(?<year>(?:19|20|25)\\d\\d) ";
  private static final String ANY_YEAR = "(?<year>(?:19|20|25)?\\d\\d) ";
  private static final String DAY = "(?<day>[0-3]?\\d) ";
  private static final String WORDS = "(?:[^\\d #]++ ){0,2}?";
  private static final String WEEKDAY = "(?:[^\\d #]++ ){0,4}?";

  /** Each matches the tokens, with a space after each and # in place of the month name. */
  private static final List<Pattern> LAYOUTS =
      List.of(
          Pattern.compile(YEAR + WORDS + "# (?:" + WORDS + DAY + "|" + WORDS + "\\z)"),
          Pattern.compile(WEEKDAY + YEAR + WORDS + "# " + WORDS + DAY),
          Pattern.compile(WEEKDAY + YEAR + WORDS + DAY + "# "),
          Pattern.compile(WEEKDAY + DAY + WORDS + "# " + WORDS + ANY_YEAR),
          Pattern.compile(WEEKDAY + "# " + DAY + WORDS + YEAR),
          Pattern.compile("# " + WORDS + YEAR + "(?:" + DAY + ")??" + WORDS + "\\z"));

  private static final Pattern MONTH_NUMBER = Pattern.compile("0?[1-9]|1[0-2]");

  /** Saves most text the loading of the month names. */
  private static final Pattern YEAR_OR_TWO_NUMBERS =
      Pattern.compile("(?:^| )(?:(?:19|20|25)\\d\\d(?: |$)|\\d\\d? \\D.* \\d\\d(?: |$))");

  /** Returns the interpretation of {@link InformalTimes}, or else those of the month names. */
  static List<LocalizedDate> parseText(String text) {
    TimeText time = InformalTimes.parseText(text);
    if (time == null) {
      return parseMonthNames(text);
    }
    return time.date().isEmpty() ? List.of() : List.of(new LocalizedDate(time, null));
  }

  private static List<LocalizedDate> parseMonthNames(String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      return List.of();
    }
    List<MatchResult> matches = MonthNames.TOKEN.matcher(text).results().toList();
    List<String> tokens = matches.stream().map(MonthNames::normalizeToken).toList();
    List<LocalizedDate> dates = new ArrayList<>();
    if (YEAR_OR_TWO_NUMBERS.matcher(String.join(" ", tokens)).find()) {
      for (int start = 0; start < tokens.size(); start++) {
        int maxEnd = Math.min(tokens.size(), start + MonthNames.MAX_TOKEN_COUNT);
        for (int end = start + 1; end <= maxEnd; end++) {
          var languagesByMonth = MonthNames.findMonths(tokens.subList(start, end));
          if (!languagesByMonth.isEmpty()) {
            for (Match match : findMatches(text, matches, tokens, start, end)) {
              languagesByMonth.forEach(
                  (month, languages) -> dates.add(match.createDate(month, languages)));
            }
          }
        }
      }
    }
    return dates;
  }

  /** Interprets a time or a date whose month is a number, with the digits of any script. */
  private static List<LocalizedDate> parseNumbers(String original) {
    String text = MonthNames.normalizeDigits(original);
    TimeText time = InformalTimes.parseText(text);
    if (time != null) {
      return List.of(new LocalizedDate(time, null));
    }
    List<LocalizedDate> dates = new ArrayList<>();
    if (text.length() <= MAX_TEXT_LENGTH) {
      List<MatchResult> matches = MonthNames.TOKEN.matcher(text).results().toList();
      List<String> tokens = matches.stream().map(MonthNames::normalizeToken).toList();
      // A numeric month is the first or the second field.
      for (int index = 0; index < Math.min(2, tokens.size()); index++) {
        if (MONTH_NUMBER.matcher(tokens.get(index)).matches()) {
          for (Match match : findMatches(text, matches, tokens, index, index + 1)) {
            dates.add(match.createDate(Integer.parseInt(tokens.get(index)), null));
          }
        }
      }
    }
    return dates;
  }

  /**
   * Interprets as every month each word of {@code text} that differs from the token of {@code
   * otherText} at its index. It requires a day and a four-digit year, unlike Ford 2026 or 12-AB-34.
   */
  private static List<LocalizedDate> parseUnknownNames(String text, String otherText) {
    if (text.length() > MAX_TEXT_LENGTH) {
      return List.of();
    }
    List<MatchResult> matches = MonthNames.TOKEN.matcher(text).results().toList();
    List<String> tokens = matches.stream().map(MonthNames::normalizeToken).toList();
    List<String> otherTokens =
        MonthNames.TOKEN.matcher(otherText).results().map(MonthNames::normalizeToken).toList();
    List<LocalizedDate> dates = new ArrayList<>();
    for (int index = 0; tokens.size() == otherTokens.size() && index < tokens.size(); index++) {
      String token = tokens.get(index);
      if (!Character.isDigit(token.charAt(0)) && !token.equals(otherTokens.get(index))) {
        for (Match match : findMatches(text, matches, tokens, index, index + 1)) {
          if (match.fields.group("year").length() == "YYYY".length()) {
            for (Month month : Month.values()) {
              dates.add(match.createDate(month.getValue(), null));
            }
          }
        }
      }
    }
    return selectDatesWithDay(dates);
  }

  private static List<LocalizedDate> selectDatesWithDay(List<LocalizedDate> dates) {
    return dates.stream().filter(date -> !date.time.date().endsWith("00")).toList();
  }

  /**
   * A filter's literal. It loads the month names, which takes seconds, only if a value needs them.
   */
  static final class Literal {
    /** A year, and at most a number or a month and a day after it, as in CC-MAIN-2024-22. */
    private static final Pattern YEAR_FIRST =
        Pattern.compile("\\P{Nd}*+\\d{4}(?:\\P{Nd}++\\d++|-\\d\\d-\\d\\d)?\\P{Nd}*+");

    private static final Pattern DIGIT = Pattern.compile("\\d");

    private final String text;
    private final boolean mayBeDate;
    private final boolean hasNonAsciiDigit;

    /**
     * The values with this shape have the literal's words, so their text order is chronological.
     */
    private final @Nullable String orderedShape;

    private @Nullable List<LocalizedDate> dates;

    Literal(String text) {
      this.text = text;
      mayBeDate = mayBeDate(text);
      hasNonAsciiDigit = hasNonAsciiDigit(text);
      orderedShape = YEAR_FIRST.matcher(text).matches() ? getShape(text) : null;
    }

    /** Returns whether a lookup of month names is needed to compare {@code value}. */
    boolean mayContradict(String value) {
      return mayBeDate && !getShape(value).equals(orderedShape) && mayBeDate(value);
    }

    /**
     * Returns whether {@code value} and the literal, in one language, contradict the text order.
     */
    boolean contradictsResult(String value, IntPredicate acceptsOrder, boolean textResult) {
      IntPredicate isContradiction = order -> acceptsOrder.test(order) != textResult;
      if ((hasNonAsciiDigit || hasNonAsciiDigit(value))
          && hasContradiction(parseNumbers(value), parseNumbers(text), isContradiction)) {
        return true;
      }
      if (!mayContradict(value)) {
        return false;
      }
      if (dates == null) {
        dates = addOtherLanguages(text, parseText(text));
      }
      if (dates.isEmpty()) {
        List<LocalizedDate> possibleDates = parseUnknownNames(text, value);
        return !possibleDates.isEmpty()
            && hasContradiction(
                selectDatesWithDay(parseText(value)), possibleDates, isContradiction);
      }
      return LocalizedDate.contradictsResult(value, text, dates, isContradiction);
    }

    private static boolean hasNonAsciiDigit(String text) {
      return text.codePoints().anyMatch(point -> point > '9' && Character.isDigit(point));
    }

    private static String getShape(String text) {
      return DIGIT.matcher(text).replaceAll("0");
    }

    private static boolean mayBeDate(String text) {
      return InformalTimes.parseText(text) != null
          || YEAR_OR_TWO_NUMBERS
              .matcher(
                  MonthNames.TOKEN
                      .matcher(text)
                      .results()
                      .map(MonthNames::normalizeToken)
                      .collect(Collectors.joining(" ")))
              .find();
    }
  }

  private static boolean contradictsResult(
      String value,
      String literal,
      List<LocalizedDate> literalDates,
      IntPredicate isContradiction) {
    List<LocalizedDate> valueDates = addOtherLanguages(value, parseText(value));
    if (hasContradiction(valueDates, literalDates, isContradiction)) {
      return true;
    }
    if (valueDates.stream().anyMatch(date -> literalDates.stream().anyMatch(date::hasOtherMonth))) {
      return false;
    }
    // No language explains a differing word, so it may be a month name that the JDK lacks.
    return hasContradiction(
            parseUnknownNames(value, literal), selectDatesWithDay(literalDates), isContradiction)
        || hasContradiction(
            selectDatesWithDay(valueDates), parseUnknownNames(literal, value), isContradiction);
  }

  private static boolean hasContradiction(
      List<LocalizedDate> valueDates,
      List<LocalizedDate> literalDates,
      IntPredicate isContradiction) {
    for (LocalizedDate date : valueDates) {
      for (LocalizedDate literalDate : literalDates) {
        if (date.sharesLanguage(literalDate)
            && date.time.date().isEmpty() == literalDate.time.date().isEmpty()
            && date.differsFrom(literalDate)
            && isContradiction.test(date.time.compareTime(literalDate.time))) {
          return true;
        }
      }
    }
    return false;
  }

  /** An English name may denote another month elsewhere: in Duala, "may" is October. */
  private static List<LocalizedDate> addOtherLanguages(String text, List<LocalizedDate> dates) {
    return dates.isEmpty() || dates.getFirst().languages != null
        ? dates
        : Stream.concat(dates.stream(), parseMonthNames(text).stream()).toList();
  }

  /** Returns whether one language assigns different months to this date and {@code other}. */
  private boolean hasOtherMonth(LocalizedDate other) {
    return sharesLanguage(other) && !time.date().regionMatches(4, other.time.date(), 4, 2);
  }

  private boolean sharesLanguage(LocalizedDate other) {
    return languages == null || other.languages == null || languages.intersects(other.languages);
  }

  /** Other text after equal times, as in the name of a batch, decides the order. */
  private boolean differsFrom(LocalizedDate other) {
    return time.compareTime(other.time) != 0 || time.suffix().equals(other.time.suffix());
  }

  /** A match of one of the {@link #LAYOUTS}, and the text after it. */
  private record Match(Matcher fields, String suffix) {
    LocalizedDate createDate(int month, @Nullable BitSet languages) {
      return new LocalizedDate(createTime(fields, month, suffix), languages);
    }
  }

  /** Finds the layouts whose month consists of the tokens from {@code start} to {@code end}. */
  private static List<Match> findMatches(
      String text, List<MatchResult> matches, List<String> tokens, int start, int end) {
    List<Match> layoutMatches = new ArrayList<>();
    List<String> fields = new ArrayList<>(tokens);
    fields.subList(start, end).clear();
    fields.add(start, "#");
    for (Pattern layout : LAYOUTS) {
      Matcher date = layout.matcher(String.join(" ", fields) + " ");
      if (date.lookingAt()) {
        int lastIndex = date.group().split(" ", -1).length - 2 + (end - start - 1);
        layoutMatches.add(new Match(date, text.substring(matches.get(lastIndex).end())));
      }
    }
    return layoutMatches;
  }

  private static TimeText createTime(Matcher date, int month, String suffix) {
    int year = Integer.parseInt(date.group("year"));
    String isoDate =
        String.format(
            Locale.ROOT,
            "%04d-%02d-%02d",
            // POSIX assigns the years 69 to 99 to the 20th century.
            year >= 100 ? year : year + (year >= 69 ? 1900 : 2000),
            month,
            Integer.parseInt("0" + TimeText.getGroup(date, "day")));
    return Objects.requireNonNullElseGet(
        InformalTimes.parseText(isoDate + suffix),
        () -> new TimeText(isoDate.replace("-", ""), "", "", suffix));
  }
}
