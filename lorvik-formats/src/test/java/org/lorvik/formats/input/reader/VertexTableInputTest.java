package org.lorvik.formats.input.reader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.lorvik.formats.input.IdType;
import org.lorvik.formats.input.InputSplit;
import org.lorvik.formats.input.InvalidInputException;
import org.lorvik.formats.input.file.InputFile;
import org.lorvik.formats.input.ids.StringId;
import org.lorvik.formats.input.parquet.ParquetFiles;
import org.lorvik.formats.input.schema.VertexTable;
import org.lorvik.formats.input.schema.VertexTable.ValueColumn;
import org.lorvik.formats.output.OutputFormat;
import org.lorvik.formats.output.ResultColumn;
import org.lorvik.formats.output.ResultWriter;
import org.lorvik.storage.InMemoryStorage;

class VertexTableInputTest {
  private static final List<String> ID_PARTS =
      List.of(
          "#!%!\"! ! !,!;!|!é!\u3000!\\N!NA!null!id!url!score!Total!+1 555 0100!7!```!sep=!https://a.example/"
              .split("!", -1));
  private static final VertexTableInput SEEDS =
      new VertexTableInput(IdType.STRING, List.of(), false);
  private static final VertexTableInput RANKS =
      new VertexTableInput(IdType.INTEGER, List.of(new ValueColumn("rank", true)), true);
  private static final VertexTableInput PAIRS =
      new VertexTableInput(
          IdType.STRING,
          List.of(new ValueColumn("score", true), new ValueColumn("count", false)),
          false);

  @Property(tries = 900, seed = "1")
  void readsEveryOutputBack(@ForAll long seed, @ForAll OutputFormat format) throws IOException {
    Random random = new Random(seed);
    int rowCount = 1 + random.nextInt(1 << random.nextInt(9));
    List<String> ids =
        Stream.generate(
                () ->
                    random
                        .ints(random.nextInt(1, 4), 0, ID_PARTS.size())
                        .mapToObj(ID_PARTS::get)
                        .collect(Collectors.joining()))
            .limit(rowCount)
            .toList();
    long[] scores =
        random
            .longs(rowCount)
            .map(bits -> bits % 5 == 0 ? Double.doubleToLongBits(Double.POSITIVE_INFINITY) : bits)
            .toArray();
    long[] counts = random.longs(rowCount).toArray();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ResultWriter.writeRows(
        output,
        List.of("id", "score", "count"),
        List.of(
            new ResultColumn.Strings(
                List.of(MemorySegment.ofArray(LongStream.range(0, rowCount).toArray())),
                rows ->
                    LongStream.of(rows)
                        .mapToObj(row -> ids.get((int) row).getBytes(UTF_8))
                        .toArray(byte[][]::new)),
            new ResultColumn.Doubles(List.of(MemorySegment.ofArray(scores))),
            new ResultColumn.Longs(List.of(MemorySegment.ofArray(counts)))),
        format);

    assertThat(
            readRows(
                PAIRS,
                "seed=1/part-00000" + format.getFileExtension(),
                output.toByteArray(),
                Map.of(),
                200 + random.nextInt(9000)))
        .isEqualTo(
            IntStream.range(0, rowCount)
                .mapToObj(
                    row ->
                        ids.get(row)
                            + "="
                            + Double.longBitsToDouble(scores[row])
                            + "="
                            + counts[row])
                .toList());
  }

  @Test
  void readsOutputWithVertexIdColumn() throws IOException {
    byte[] content = "# of pages\t0.5\t1\tb\n".getBytes(UTF_8);
    assertThat(readRows(PAIRS, "part-00000", content, Map.of("value_columns", "2,3"), 99))
        .containsExactly("# of pages=0.5=1");
  }

  @Test
  void selectsColumns() throws IOException {
    assertThat(readText(RANKS, "rank,day,node_id\n0.5,3,7\n")).containsExactly("7=0.5");
    assertThat(readText(RANKS, "user,pagerank\r\n7,0.5\r\n")).containsExactly("7=0.5");
    assertThat(readText(RANKS, "value,user\n2,7\n")).containsExactly("7=2.0");
    assertThat(readText(RANKS, "1 2 3\n", "id_column=3", "value_columns=1"))
        .containsExactly("3=1.0");
    assertThat(readText(PAIRS, "count,url,score\n3,a.org,inf\n"))
        .containsExactly("a.org=Infinity=3");
    assertThat(readText(PAIRS, "a.org 0.5 3.0\n")).containsExactly("a.org=0.5=3");
    assertThat(readText(SEEDS, "URL\na.org/x,y\nb.org\n")).containsExactly("a.org/x,y", "b.org");
    assertThat(readText(SEEDS, "note,url\ngood,a.org\n")).containsExactly("a.org");
  }

  @Test
  void readsOptionalTopics() throws IOException {
    var table =
        new VertexTableInput(
            IdType.INTEGER,
            List.of(ValueColumn.createOptional("weight", 1)),
            true,
            new VertexTable.Topics() {
              @Override
              public void startFile(InputFile file, boolean hasColumn) {}

              @Override
              public int getNumber(String name) {
                return name.length();
              }
            });
    assertThat(readText(table, "Topic,id,weight\n\"a b\",7,0.5\n")).containsExactly("7=0.5=3");
    assertThat(readText(table, "id,topic\n7,ab\n")).containsExactly("7=1.0=2");
    assertThat(readText(table, "id,weight\n7,3\n")).containsExactly("7=3.0");
    assertThat(readText(table, "7 abcd\n", "topic_column=2")).containsExactly("7=1.0=4");
    assertThat(readText(table, "user,tag\n7,a\n", "topic_column=tag")).containsExactly("7=1.0=1");
    assertThat(readText(table, "id,topic\n7,a\n", "topic_column=none")).containsExactly("7=1.0");
    assertThat(readRows(table, "a", ParquetFiles.writeRow("topic,id", 123, 7), Map.of(), 9999))
        .containsExactly("7=1.0=3");
    assertThat(
            readRows(
                table,
                "topic=ab/a",
                ParquetFiles.writeRow("id", 7),
                Map.of("topic_column", "topic"),
                9999))
        .containsExactly("7=1.0=2");
    assertFails(table, "id,topic,weight\n7,,1\n", "field 2 is empty");
    assertFails(table, "id,topic,TOPIC\n7,a,b\n", "set the option topic_column");
  }

  @Test
  void readsOptionalWeights() throws IOException {
    var table =
        new VertexTableInput(
            IdType.INTEGER, List.of(ValueColumn.createOptional("weight", 1)), true);
    assertThat(readText(table, "Weight,id\n0.5,7\n")).containsExactly("7=0.5");
    for (String name : List.of("tier", "value", "count", "length", "w", "distance")) {
      assertThat(readText(table, "id," + name + "\n7,3\n")).containsExactly("7=1.0");
    }
    assertThat(readText(table, "7\n")).containsExactly("7=1.0");
    assertThat(readText(table, "7 3\n", "value_columns=2")).containsExactly("7=3.0");
    assertThat(readText(table, "id,weight\n7,3\n", "value_columns=none")).containsExactly("7=1.0");
    assertThat(readRows(table, "a", ParquetFiles.writeRow("id,weight", 7, 3), Map.of(), 9999))
        .containsExactly("7=3.0");
    assertThat(readRows(table, "a", ParquetFiles.writeRow("id", 7), Map.of(), 9999))
        .containsExactly("7=1.0");
    assertFails(table, "7 3\n", "value_columns");
    assertFails(table, "id,weight\n7,-1\n", "at least 0");
  }

  @Test
  void appliesHeaderAndSpellingRules() throws IOException {
    assertThat(readText(SEEDS, "n.address\ns://a\n")).containsExactly("s://a");
    assertThat(readText(RANKS, "user,0\n7,0.5\n")).containsExactly("7=0.5");
    assertThat(readText(RANKS, ",0\n7,0.5\n")).containsExactly("7=0.5");
    assertFails(SEEDS, "0\nann\n", "option header");
    assertFails(RANKS, "007,0.5\n", "id_type=integer");
    assertThat(readText(RANKS, "007,0.5\n", "id_type=integer")).containsExactly("7=0.5");
  }

  @Test
  void refusesTotalsTitlesAndFences() {
    assertFails(PAIRS, "url,score,count\na,1,1\nb,2,1\nTotal,3,2\n", "sum or count");
    assertFails(SEEDS, "Trusted pages\n\nurl\na.org\n", "skip_lines=2");
    assertFails(SEEDS, "```\na.org\n```\n", "fence");
  }

  @Test
  void refusesPunctuationThatMayBePartOfAnId() {
    assertFails(SEEDS, "https://a.org/x;\n", "delimiter=tab");
    assertFails(SEEDS, "https://a.org/x;page\n", "delimiter=tab");
    assertFails(PAIRS, "https://a.org/1,2 0.5 3\n", "option delimiter");
  }

  @Test
  void passesOnUnsignedIdOfSignedGraph() throws IOException {
    assertThat(readText(RANKS, "9223372036854775808 1\n")).containsExactly("out of range");
  }

  @Test
  void readsPartitionKeyOnlyIfAnOptionNamesIt() throws IOException {
    byte[] content = ParquetFiles.writeRow("tier", 2);
    assertThatThrownBy(() -> readRows(SEEDS, "id=4/part", content, Map.of(), 9999))
        .hasMessageContaining("id_column");
    assertThat(readRows(SEEDS, "id=4/part", content, Map.of("id_column", "id"), 9999))
        .containsExactly("4");
    assertThatThrownBy(() -> readRows(SEEDS, "part", content, Map.of("skip_lines", "1"), 9999))
        .hasMessageContaining("does not apply");
  }

  @Test
  void namesTheCauseOfAnError() {
    assertFails(
        RANKS, "1\t0.5\n2\tabc\n", "line 2: the value of 'rank' must be a number, but is 'abc'");
    assertFails(RANKS, "1\t0.5\n2\t\n", "line 2: field 2 is missing or empty");
    assertFails(RANKS, "1\t-0.5\n", "line 1: the value of 'rank' must be finite and at least 0");
    assertFails(RANKS, "1\tNaN\n", "but is NaN");
    assertFails(RANKS, "a.org\t0.5\n", "id 'a.org' is not an exact signed 64-bit integer");
    assertFails(RANKS, "1\t0.5\t0.7\n", "found 3 fields, but expected 2");
    assertFails(RANKS, "id,hub,authority\n1,2,3\n", "set the option value_columns");
    assertFails(PAIRS, "a.org,1,1.5\n", "'count' must be a signed 64-bit integer, but is '1.5'");
    assertFails(PAIRS, "a.org,x,y\nb.org,1,2\n", "line 1: the value of 'score' must be a number");
    assertFails(SEEDS, "a.org/x,y\n", "delimiter=tab");
    assertFails(SEEDS, "id,url\n1,a.org\n", "set the option id_column");
    assertFails(SEEDS, "page\nbook\n", "set the option header");
    assertThatThrownBy(() -> readText(SEEDS, "a\n", "column=1"))
        .hasMessageContaining("unknown table option 'column'");
  }

  private static void assertFails(VertexTableInput table, String text, String expectedMessage) {
    assertThatThrownBy(() -> readText(table, text))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Property(seed = "1", tries = 100)
  void readsParquetOutputExactly(
      @ForAll IdType idType, @ForAll @Size(max = 20) long[] numbers, @ForAll boolean isDouble)
      throws IOException {
    List<String> strings =
        List.of(
            "id",
            "NULL",
            "007",
            "1.0",
            "#a",
            " a ",
            "\"a\"",
            "[a, b]",
            "\\N",
            "http://é/😀?a=1,2;3");
    LongFunction<String> getString = number -> strings.get(Math.floorMod(number, strings.size()));
    List<MemorySegment> segments = List.of(MemorySegment.ofArray(numbers));
    ResultColumn ids =
        switch (idType) {
          case INTEGER -> new ResultColumn.Longs(segments);
          case UNSIGNED -> new ResultColumn.UnsignedLongs(segments);
          case STRING ->
              new ResultColumn.Strings(
                  segments,
                  batch ->
                      Arrays.stream(batch)
                          .mapToObj(getString)
                          .map(id -> id.getBytes(UTF_8))
                          .toArray(byte[][]::new));
        };
    ResultColumn values =
        isDouble ? new ResultColumn.Doubles(segments) : new ResultColumn.Longs(segments);
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    ResultWriter.writeRows(file, ids, values, OutputFormat.PARQUET);
    var table =
        new VertexTableInput(idType, List.of(new VertexTable.ValueColumn("rank", isDouble)), false);

    assertThat(readRows(table, "part-00000.parquet", file.toByteArray(), Map.of(), 100))
        .isEqualTo(
            Arrays.stream(numbers)
                .mapToObj(
                    number ->
                        (idType == IdType.STRING ? getString.apply(number) : Long.toString(number))
                            + formatValues(table, new long[] {number}))
                .toList());
  }

  private static List<String> readText(VertexTableInput table, String text, String... options)
      throws IOException {
    return readRows(
        table,
        "table",
        text.getBytes(UTF_8),
        Stream.of(options)
            .map(option -> option.split("=", 2))
            .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1])),
        1 << 20);
  }

  private static List<String> readRows(
      VertexTableInput table,
      String name,
      byte[] content,
      Map<String, String> options,
      long splitBytes)
      throws IOException {
    InMemoryStorage storage = new InMemoryStorage();
    storage.writeFile("mem:/" + name, content);
    List<String> rows = new ArrayList<>();
    VertexTable.RowSink sink =
        new VertexTable.RowSink() {
          @Override
          public void addOutOfRangeRow(long idBits) {
            rows.add("out of range");
          }

          @Override
          public void addRow(long id, long[] valueBits) {
            rows.add(id + formatValues(table, valueBits));
          }

          @Override
          public void addRow(StringId id, long[] valueBits) {
            rows.add(id + formatValues(table, valueBits));
          }
        };
    for (InputSplit split : table.planSplits(storage, "mem:/" + name, options, splitBytes)) {
      table.readSplit(storage, split, sink);
    }
    return rows;
  }

  private static String formatValues(VertexTableInput table, long[] bits) {
    return IntStream.range(0, bits.length)
        .mapToObj(
            column ->
                column < table.valueColumns().size() && table.valueColumns().get(column).isDouble()
                    ? "=" + Double.longBitsToDouble(bits[column])
                    : "=" + bits[column])
        .collect(Collectors.joining());
  }
}
