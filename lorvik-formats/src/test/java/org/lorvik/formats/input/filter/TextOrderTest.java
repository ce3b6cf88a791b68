package org.lorvik.formats.input.filter;

import static dev.hardwood.metadata.PhysicalType.DOUBLE;
import static dev.hardwood.metadata.PhysicalType.INT64;
import static dev.hardwood.metadata.RepetitionType.REQUIRED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hardwood.schema.FileSchema;
import java.io.IOException;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.FormatStyle;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lorvik.formats.input.InputOptions;
import org.lorvik.formats.input.InvalidValueException;
import org.lorvik.formats.input.RecordedGraph;
import org.lorvik.formats.input.parquet.ParquetFiles;

/** The values that a filter compares as text. */
class TextOrderTest {
  private static final List<String> DATES =
      List.of("uuuu-MM-dd", "uuuu/MM/dd", "uuuu.MM.dd", "uuuuMMdd");
  private static final List<String> TIMES =
      List.of(
          " HH:mm:ss",
          "'T'HH:mm",
          " H:mm:ss",
          " hh:mm:ss a",
          " h:mma",
          "'T'HHmmss",
          "_HH-mm-ss",
          " HH.mm.ss.SSS");

  /** The empty pattern stands for the locale's long format. */
  private static final List<String> NAMED_DATES =
      List.of(
          "",
          "uuuu-MMM-dd",
          "uuuu MMMM d H:mm",
          "d. MMMM uuuu",
          "dd-MMM-uu",
          "MMM d, uuuu",
          "LLLL uuuu");

  private static final List<Locale> LOCALES =
      Locale.availableLocales().sorted(Comparator.comparing(Locale::toString)).toList();
  private static final List<String> ZONES = List.of("", "X", "xx", "XXX", " xxx", " O");

  private static RowCondition parseCondition(String filter) {
    return RowCondition.parseFilter(new InputOptions(Map.of("filter", filter))).getFirst();
  }

  private static String choose(List<String> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }

  @Property(seed = "1", tries = 10_000)
  void comparesTimesCorrectlyOrRefuses(@ForAll Random random) {
    String zone = choose(ZONES, random);
    String format = choose(DATES, random) + choose(TIMES, random) + zone;
    String otherFormat =
        random.nextInt(3) > 0 ? format : choose(DATES, random) + choose(TIMES, random) + zone;
    OffsetDateTime literal = drawTime(random, !zone.isEmpty());
    OffsetDateTime value = drawTime(random, !zone.isEmpty());
    String operator = choose(List.of("<", "<=", "=", ">=", ">"), random);
    String filter =
        "c%s'%s'"
            .formatted(operator, literal.format(DateTimeFormatter.ofPattern(format, Locale.US)));
    String text = value.format(DateTimeFormatter.ofPattern(otherFormat, Locale.US));
    boolean isAccepted;
    try {
      isAccepted = parseCondition(filter).acceptsValue(text);
    } catch (InvalidValueException exception) {
      assertThat(exception.isSkippable).isFalse();
      return;
    }
    assertThat(isAccepted)
        .as("%s for %s", filter, text)
        .isEqualTo(
            operator.contains(value.isEqual(literal) ? "=" : value.isBefore(literal) ? "<" : ">"));
  }

  @Property(seed = "3", tries = 3000)
  void ordersDatesOfAnyLanguageCorrectlyOrRefuses(@ForAll Random random) {
    Locale locale = LOCALES.get(random.nextInt(LOCALES.size()));
    String pattern = choose(NAMED_DATES, random);
    DateTimeFormatter format =
        pattern.isEmpty()
            ? DateTimeFormatter.ofLocalizedDate(FormatStyle.LONG).withLocale(locale)
            : DateTimeFormatter.ofPattern(pattern, locale);
    LocalDateTime literal = drawDate(random);
    LocalDateTime value = drawDate(random);
    String filter = "c>='%s'".formatted(literal.format(format).replace("'", "''"));
    String text = value.format(format);
    // Dzongkha abbreviates December to 12, which leaves two dates with only ASCII numbers.
    Assume.that(
        !locale.getLanguage().equals("dz")
            || !(text + literal.format(format)).matches("[\\d\\p{Punct} ]+"));
    try {
      assertThat(parseCondition(filter).acceptsValue(text))
          .as("%s for %s in %s", filter, text, locale)
          .isEqualTo(!value.isBefore(literal) || text.equals(literal.format(format)));
    } catch (InvalidValueException exception) {
      assertThat(exception.isSkippable).isFalse();
    }
  }

  private static LocalDateTime drawDate(Random random) {
    return LocalDateTime.of(
        2025 + random.nextInt(2), 1 + random.nextInt(12), 1 + random.nextInt(28), 9, 30);
  }

  private static OffsetDateTime drawTime(Random random, boolean hasZone) {
    int hour = List.of(0, 1, 9, 10, 12, 13, 23).get(random.nextInt(7));
    int offsetHours = hasZone ? List.of(0, 0, 0, 2, -5).get(random.nextInt(5)) : 0;
    return OffsetDateTime.of(
        2026,
        1,
        15 + random.nextInt(2),
        hour,
        30 * random.nextInt(2),
        0,
        0,
        ZoneOffset.ofHours(offsetHours));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          c>='2026/01/15 09:00:00+02'    | 2026/01/15 10:00:00+02    | true
          c>='2026/01/15 09:00:00'       | 2026/01/15 08:00:00-05    | false
          c>='2026/01/15'                | 2026/01/15 9:05:00 PM     | true
          c<'2026/01/16 10:00'           | 2026/01/15 9:05           | true
          c<20260115T090000Z             | 20260115T080000Z          | true
          c>2026-01-15T11-45-00-123      | 2026-01-15T11-45-00-456   | true
          c='2026/01/15 9:05','2026/01/15 09:05' | 2026/01/15 09:05  | true
          c=2026-01-15-run2a             | 2026-01-15-run3b          | false
          c=20260115-1234ab              | 20260115-1234cd           | false
          c=20261234-0112-4abc           | 20261234-0112-5abc        | false
          c<'10:00'                      | 09:05                     | true
          c='2026-01-01/2026-01-31'      | 2026-01-01/2026-02-28     | false
          c='09:00-12:00'                | 10:00-11:00               | false
          c='09:00-10:00'                | 09:00-11:00               | false
          c='09:00-10:00'                | 09:00                     | false
          c=20260115-0930-01             | 20260115-0830-02          | false
          c=20260115_0930-01             | 20260115_0930-02          | false
          c='10:30 News'                 | 10:30 Sports              | false
          c='10:30 CNN'                  | 11:00 BBC                 | false
          c='2026.1.5'                   | 2026.1.5.0                | false
          c>='2026/10'                   | 2026/11/05                | true
          c>='2026-Jan-15'               | 2026-Jan-20               | true
          c>='2026-Mai-15'               | 2026-Okt-20               | true
          c>='15 de mayo de 2026'        | 20 de mayo de 2026        | true
          c>='Budget March 2026'         | Report January 2026       | true
          c>='10 AM'                     | 11 AM                     | true
          c>='2026-run10'                | 2026-run9                 | true
          c>='2026-MARKET-10'            | 2026-APRON-9              | false
          c>='2026-100'                  | 2026-99                   | true
          c>='2026-Jan-15'               | 2027-Xyz-01               | true
          c>='2026-run-10'               | 2026-test-9               | true
          c>='10-AB-22'                  | 10-XY-22                  | true
          c>='Kia 2026'                  | Ford 2026                 | false
          c>='٢٠٢٦-٠١-١٢'                | ٢٠٢٦-٠٢-٠١                | true
          c>='2026-༣-15'                 | 2026-༤-01                 | true
          c>='10A'                       | 9A                        | true
          """)
  void comparesSortableTimes(String filter, String value, boolean expected) {
    assertThat(parseCondition(filter).acceptsValue(value)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          c<'10:00'                      | 9:05
          c>'2026/01/15'                 | 2026/01/15 00:00:00
          c<'2026/01/15 11:00 vorm.'     | 2026/01/15 01:30 nachm.
          c<'2026/01/15 午前 11:00'       | 2026/01/15 午後 01:30
          c>=2026-01-15T22:00:00Z        | 2026-01-16 01:00:00 +5:30
          c=2026-01-15T22:00:00Z         | 2026-01-16 03:30:00 +5:30
          c='10:30 EST'                  | 09:30 CST
          c=20260115080000Z              | 20260115100000+0200
          c>='20260115100000+0200'       | 20260115093000Z
          c>='20260115100000+0200'       | 20260115093000+0100
          c>='2026/10'                   | 2026/9
          c>='2026-W10'                  | 2026-W9
          c>='2026-Jan-15'               | 2026-Feb-20
          c>='2026-Mai-15'               | 2026-Dez-20
          c>='2026/05/15'                | 2026/Mär/01
          c>='2026-Mai-15 10:00'         | 2026-Mai-15 9:00
          c>='lundi 5 janvier 2026'      | jeudi 8 janvier 2026
          c>='Jan 2026'                  | Feb 2026
          c>='2026 January'              | 2026 February
          c>='2026年1月15日'              | 2026年1月5日
          c>='2026年1月5日 10時30分'       | 2026年1月5日 9時5分
          c>='2026. 1. 15.'              | 2026. 1. 5.
          c>='10 AM'                     | 9 AM
          c>='01 AM'                     | 12 AM
          c>='10.30 am'                  | 01.30 pm
          c>='10h30'                     | 9h30
          c>='2026-༣-15'                 | 2026-༡༠-01
          c>='2026-༣-15'                 | 2026-12-01
          c>='2026-12-01'                | 2026-༣-15
          c>='15-༣-26'                   | 01-༤-26
          c>='༣ 15, 2026'                | ༤ 1, 2025
          c>='١٥/٠١/٢٠٢٦'                | ٠١/٠٢/٢٠٢٦
          c>='２０２６年１月１５日'          | ２０２６年１月５日
          c>='١٠:٠٠'                     | ٩:٠٥
          c>='2026-Mai-15'               | 2026-Maerz-20
          c>='2026-Jan-15'               | 2026-Fevrier-20
          c>='2026-Dezbr-15'             | 2026-Okt-20
          c>='2026/05/15'                | 2026/Maerz/01
          c>='15 de mayo de 2026'        | 10 de septbre de 2026
          """)
  void refusesUnsortableTimes(String filter, String value) {
    assertThatThrownBy(() -> parseCondition(filter).acceptsValue(value))
        .hasMessageContaining("the filter compares");
  }

  @Property(seed = "2", tries = 300)
  void ordersTextByUtf8Bytes(@ForAll Random random) {
    List<String> characters = List.of("", "a", "é", "ｱ", "😀", "😁", "𠮷");
    String literal = "x" + choose(characters, random) + choose(characters, random);
    String value = "x" + choose(characters, random) + choose(characters, random);
    assertThat(parseCondition("c<'" + literal + "'").acceptsValue(value))
        .isEqualTo(Arrays.compareUnsigned(value.getBytes(UTF_8), literal.getBytes(UTF_8)) < 0);
  }

  @Test
  void needsOptionToCompareTwoParquetNans() throws IOException {
    byte[] content =
        ParquetFiles.writeBatch(
            FileSchema.builder("edges")
                .primitive("source", INT64, REQUIRED)
                .primitive("target", INT64, REQUIRED)
                .primitive("a", DOUBLE, REQUIRED)
                .primitive("b", DOUBLE, REQUIRED),
            batch ->
                batch
                    .longs(0, new long[] {1, 2, 3})
                    .longs(1, new long[] {2, 3, 4})
                    .doubles(2, new double[] {1, Double.NaN, Double.NaN})
                    .doubles(3, new double[] {1, Double.NaN, Double.POSITIVE_INFINITY}));
    for (String filter : List.of("filter=a=b", "filter=a<=b")) {
      assertThatThrownBy(() -> RecordedGraph.readBytes(content, filter, 9999))
          .hasMessageContaining("null_words");
      assertThat(RecordedGraph.readBytes(content, filter + " null_words=true", 9999).edges)
          .containsExactly("1>2");
      assertThat(RecordedGraph.readBytes(content, filter + " null_words=false", 9999).edges)
          .containsExactly("1>2", "2>3");
    }
  }
}
