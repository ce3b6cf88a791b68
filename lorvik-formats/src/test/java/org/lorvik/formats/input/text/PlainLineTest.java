package org.lorvik.formats.input.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.formats.EdgeSink;
import org.lorvik.formats.input.InputSplit;
import org.lorvik.formats.input.InvalidInputException;
import org.lorvik.formats.input.TextFiles;
import org.lorvik.formats.input.ids.IntegerIds;
import org.lorvik.formats.input.ids.StringEdgeSink;
import org.lorvik.formats.input.ids.StringId;
import org.lorvik.formats.input.reader.GraphInput;
import org.lorvik.storage.InMemoryStorage;

/** The one-pass parsers, which skip a source that repeats that of the previous line. */
class PlainLineTest {
  @Property(tries = 60, seed = "1")
  void similarSourcesOfEveryLengthStayDistinct(@ForAll long seed, @ForAll boolean hasStringIds)
      throws IOException {
    Random random = new Random(seed);
    String delimiter = List.of(" ", "\t", ",").get(random.nextInt(3));
    String terminator = random.nextBoolean() ? "\n" : "\r\n";
    List<String> expected = new ArrayList<>();
    long source = 1;
    for (int line = 0; line < 4000; line++) {
      source =
          switch (random.nextInt(8)) {
            case 0 -> random.nextLong() >> random.nextInt(Long.SIZE);
            case 1 -> source / 10;
            case 2 -> source * 10;
            case 3 -> source + (long) Math.pow(10, random.nextInt(19));
            default -> source;
          };
      String suffix = !hasStringIds ? "" : random.nextInt(10) == 0 ? "é" : "/a#b";
      expected.add(
          source + suffix + " " + (random.nextLong() >> random.nextInt(Long.SIZE)) + suffix);
    }
    InMemoryStorage storage = new InMemoryStorage();
    storage.writeFile(
        "mem:/edges", String.join(terminator, expected).replace(" ", delimiter).getBytes(UTF_8));
    InputSplit split =
        GraphInput.planSplits(
                storage, "mem:/edges", false, Map.of("header", "false"), Long.MAX_VALUE)
            .getFirst();
    LineCollector actual = new LineCollector(new ArrayList<>());

    if (hasStringIds) {
      GraphInput.readSplit(storage, split, (StringEdgeSink) actual);
    } else {
      GraphInput.readSplit(storage, split, (EdgeSink) actual);
    }

    assertThat(actual.lines()).isEqualTo(expected);
  }

  @Property(tries = 60, seed = "3")
  void targetsThatShareASourcesDigitsKeepTheirValues(@ForAll Random random) throws IOException {
    long[] sources = {Long.MAX_VALUE, Long.MIN_VALUE + 1, 999_999_999_999_999_999L, -1L << 50};
    List<String> lines = new ArrayList<>();
    List<String> expected = new ArrayList<>();
    for (int row = 0; row < 100; row++) {
      long source =
          random.nextBoolean()
              ? sources[random.nextInt(4)]
              : random.nextLong() >> random.nextInt(16);
      for (int count = random.nextInt(20); count > 0; count--) {
        long target =
            switch (random.nextInt(8)) {
              case 0 -> source / 10;
              case 1 -> source * 10 + 1;
              case 2 -> -source;
              default -> source + (random.nextLong() >> random.nextInt(30, Long.SIZE));
            };
        expected.add(source + ">" + target);
        lines.add(source + " " + target + (random.nextInt(9) == 0 ? "\r" : ""));
      }
    }

    assertThat(TextFiles.readFiles(String.join("\n", lines), "", 1 + random.nextInt(99_999)).edges)
        .isEqualTo(expected);
  }

  /** A row's first line takes the general parser, and its later lines the one for long ids. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "999999999999999",
        "1000000000000000",
        "-1000000000000000",
        "0123456789012345678",
        "9223372036854775807",
        "9223372036854775808",
        "-9223372036854775808",
        "-9223372036854775809",
        "18446744073709549999",
        "18446744073709551615",
        "18446744073709551616",
        "99999999999999999999",
        "184467440737095516150",
        "1234567890123456789012345",
        "1234567890123456x",
        "-",
        "--1234567890123456"
      })
  void longTargetIsReadAlikeInEveryLineOfARow(String target) throws IOException {
    String source = "7654321098765432109 ";
    for (boolean isUnsigned : List.of(false, true)) {
      String previousLines = "1 2\n".repeat(30_000) + source + "5\n";
      assertThat(readLastTarget(previousLines + source + target, isUnsigned))
          .isEqualTo(
              readLastTarget(previousLines + "8" + source.substring(1) + target, isUnsigned));
    }
  }

  @Property(tries = 40, seed = "2")
  void weightsEqualThoseOfTheJdk(@ForAll Random random, @ForAll boolean hasStringIds)
      throws IOException {
    String prefix = hasStringIds ? "page/" : "";
    StringBuilder text = new StringBuilder();
    List<String> expected = new ArrayList<>();
    for (int line = 0; line < 600; line++) {
      String weight =
          createDigits(random) + List.of("", "." + createDigits(random), "e-7").get(line % 3);
      text.append("%1$s%2$d %1$s%3$d %4$s\n".formatted(prefix, line / 7, line, weight));
      double value = Double.parseDouble(weight);
      expected.add(prefix + line / 7 + ">" + prefix + line + (value == 1 ? "" : ":" + value));
    }

    assertThat(TextFiles.readFiles(text.toString(), "", 1 + random.nextInt(9999)).edges)
        .isEqualTo(expected);
  }

  /** Returns the last line's target, or the class of the exception that refuses it. */
  private static String readLastTarget(String text, boolean isUnsigned) throws IOException {
    InMemoryStorage storage = new InMemoryStorage();
    LineCollector actual = new LineCollector(new ArrayList<>());
    try {
      storage.writeFile("mem:/edges", text.getBytes(UTF_8));
      InputSplit split =
          GraphInput.planSplits(
                  storage, "mem:/edges", false, Map.of("header", "false"), Long.MAX_VALUE)
              .getFirst();
      String format =
          isUnsigned ? IntegerIds.selectUnsignedIds(split.format(), "unsigned") : split.format();
      GraphInput.readSplit(
          storage,
          new InputSplit(split.location(), 0, split.length(), format, split.filter()),
          (EdgeSink) actual);
      return actual.lines().getLast().split(" ")[1];
    } catch (InvalidInputException exception) {
      return exception.getClass().getName();
    }
  }

  private static String createDigits(Random random) {
    return Long.toString(Long.MAX_VALUE - (random.nextLong() >>> 1))
        .repeat(2)
        .substring(1, random.nextInt(2, 12));
  }

  private record LineCollector(List<String> lines) implements EdgeSink, StringEdgeSink {
    @Override
    public void addEdge(long source, long target, double weight) {
      lines.add(source + " " + target);
    }

    @Override
    public void addEdge(StringId source, StringId target, double weight) {
      lines.add(source + " " + target);
    }

    @Override
    public void addVertex(long id) {
      lines.add(Long.toString(id));
    }

    @Override
    public void addVertex(StringId id) {
      lines.add(id.toString());
    }
  }
}
