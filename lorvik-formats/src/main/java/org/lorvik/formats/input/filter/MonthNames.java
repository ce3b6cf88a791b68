package org.lorvik.formats.input.filter;

import java.text.DateFormatSymbols;
import java.time.Month;
import java.time.format.TextStyle;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The month names of all the JDK's locales, which are loaded at the first lookup. */
final class MonthNames {
  static final int MAX_TOKEN_COUNT = 8;

  /** Matches a number or a word. */
  static final Pattern TOKEN = Pattern.compile("\\p{Nd}++|[\\p{L}\\p{M}]++");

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
        ? text.codePoints()
            .mapToObj(digit -> Integer.toString(Character.digit(digit, 10)))
            .collect(Collectors.joining())
        : text.toLowerCase(Locale.ROOT);
  }

  private static Map<String, Map<Integer, BitSet>> loadNames() {
    Map<String, Map<Integer, BitSet>> table = new HashMap<>();
    Map<String, Integer> indexesByLanguage = new HashMap<>();
    for (Locale locale : DateFormatSymbols.getAvailableLocales()) {
      int index =
          indexesByLanguage.computeIfAbsent(locale.getLanguage(), _ -> indexesByLanguage.size());
      for (Month month : Month.values()) {
        for (TextStyle style :
            List.of(
                TextStyle.FULL,
                TextStyle.FULL_STANDALONE,
                TextStyle.SHORT,
                TextStyle.SHORT_STANDALONE)) {
          String name =
              TOKEN
                  .matcher(month.getDisplayName(style, locale))
                  .results()
                  .map(MonthNames::normalizeToken)
                  .collect(Collectors.joining(" "));
          // The C library and Oracle abbreviate to three letters.
          for (String spelling : List.of(name, name.replaceFirst("^(\\p{L}{3})\\p{L}+$", "$1"))) {
            table
                .computeIfAbsent(spelling, _ -> new HashMap<>())
                .computeIfAbsent(month.getValue(), _ -> new BitSet())
                .set(index);
          }
        }
      }
    }
    table.keySet().removeIf(name -> name.matches("\\d*"));
    return table;
  }
}
