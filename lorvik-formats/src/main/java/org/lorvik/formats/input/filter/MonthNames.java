package org.lorvik.formats.input.filter;

import java.text.DateFormat;
import java.text.SimpleDateFormat;
import java.time.LocalDate;
import java.time.Month;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The month names of all the JDK's locales, which are loaded at the first lookup. */
final class MonthNames {
  static final int MAX_TOKEN_COUNT = 8;

  /** Matches a number or a word. */
  static final Pattern TOKEN = Pattern.compile("\\p{Nd}++|[\\p{L}\\p{M}]++");

  private static final Pattern LONG_WORD = Pattern.compile("^(\\p{L}{3})\\p{L}+$");

  private static final class Table {
    static final Map<String, Map<Integer, BitSet>> LANGUAGES_BY_NAME_AND_MONTH = loadNames();
  }

  private MonthNames() {}

  /** Returns, by month from 1, the languages that name it with the normalized {@code tokens}. */
  static Map<Integer, BitSet> findMonths(List<String> tokens) {
    return Table.LANGUAGES_BY_NAME_AND_MONTH.getOrDefault(String.join(" ", tokens), Map.of());
  }

  /** Returns the token in lower case, or with ASCII digits. */
  static String normalizeToken(MatchResult token) {
    String text = token.group();
    return Character.isDigit(text.codePointAt(0))
        ? normalizeDigits(text)
        : text.toLowerCase(Locale.ROOT);
  }

  /** Replaces the digits of other scripts by ASCII digits. */
  static String normalizeDigits(String text) {
    return text.codePoints()
        .map(point -> Character.isDigit(point) ? '0' + Character.digit(point, 10) : point)
        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
        .toString();
  }

  /** Uses java.text, since java.time would retain its own copy of every locale's names. */
  private static Map<String, Map<Integer, BitSet>> loadNames() {
    Map<String, Map<Integer, BitSet>> table = new HashMap<>();
    Map<String, Integer> indexesByLanguage = new HashMap<>();
    for (Locale locale : DateFormat.getAvailableLocales()) {
      int index =
          indexesByLanguage.computeIfAbsent(locale.getLanguage(), _ -> indexesByLanguage.size());
      DateFormat longFormat = DateFormat.getDateInstance(DateFormat.LONG, locale);
      List<DateFormat> formats = new ArrayList<>(List.of(longFormat));
      for (String pattern : List.of("MMM", "MMMM", "LLL", "LLLL")) {
        // Without a second field, M would give the standalone name too.
        formats.add(new SimpleDateFormat(pattern + " y", locale));
      }
      for (DateFormat format : formats) {
        List<String> names = listNames(format, /* isWholeDate= */ format.equals(longFormat));
        for (int month = 1; month <= names.size(); month++) {
          String name = names.get(month - 1);
          // The C library and Oracle abbreviate to three letters.
          for (String spelling : List.of(name, LONG_WORD.matcher(name).replaceFirst("$1"))) {
            table
                .computeIfAbsent(spelling, _ -> new HashMap<>())
                .computeIfAbsent(month, _ -> new BitSet())
                .set(index);
          }
        }
      }
    }
    table.keySet().removeIf(name -> name.matches("\\d*"));
    return table;
  }

  /** A whole date has the inflected name between the tokens that all months share. */
  private static List<String> listNames(DateFormat format, boolean isWholeDate) {
    List<List<String>> dates = new ArrayList<>();
    for (Month month : Month.values()) {
      long millis = TimeUnit.DAYS.toMillis(LocalDate.of(2026, month, 15).toEpochDay());
      List<String> tokens =
          TOKEN.matcher(format.format(millis)).results().map(MonthNames::normalizeToken).toList();
      dates.add(new ArrayList<>(tokens));
    }
    if (isWholeDate) {
      removeCommonPrefix(dates);
      removeCommonPrefix(dates.stream().map(List::reversed).toList());
    } else {
      dates.forEach(List::removeLast);
    }
    return dates.stream().map(tokens -> String.join(" ", tokens)).toList();
  }

  private static void removeCommonPrefix(List<List<String>> dates) {
    while (dates.stream()
        .allMatch(
            tokens -> tokens.size() > 1 && tokens.getFirst().equals(dates.getFirst().getFirst()))) {
      dates.forEach(List::removeFirst);
    }
  }
}
