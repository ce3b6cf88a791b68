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
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.formats.input.IdType;
import org.lorvik.formats.input.InputSplit;
import org.lorvik.formats.input.InvalidInputException;
import org.lorvik.formats.input.file.InputFile;
import org.lorvik.formats.input.ids.StringId;
import org.lorvik.formats.input.schema.VertexTable;
import org.lorvik.formats.input.schema.VertexTable.ValueColumn;
import org.lorvik.formats.input.summary.InputReadings;
import org.lorvik.formats.output.OutputFormat;
import org.lorvik.formats.output.ResultColumn;
import org.lorvik.formats.output.ResultWriter;
import org.lorvik.storage.InMemoryStorage;

/** A table must be read alike as sources, topics, values and a mapping. */
class VertexTableRolesTest {
  private enum Role {
    SOURCES,
    WEIGHTS,
    TOPICS,
    VALUES,
    MAPPING
  }

  private static final List<String> ID_PARTS =
      List.of(
          "#!%!\"! !,!;!|!é!\\N!\\!NA!null!None!id!seed!topic!Total!7!007!-1!1,5!```!sep=!a.example!https://a.example/!#N/A!#REF!{!}!{\"a\":1}!<?xml![1,!graph [!*vertices 1!%%MatrixMarket!dl n=!p sp 1 1"
              .split("!", -1));
  private static final List<String> NAMES =
      List.of(
          "news", "7", "host", "url", "value", "weight", "NA", "a b", "a.b", "a,\"b", "é", "topic");

  /** Each row's fields, with an underscore between them. */
  private final List<String> rows = new ArrayList<>();

  private final List<String> topicNames = new ArrayList<>();
  private Map<String, String> summary = Map.of();
  private int splitBytes = 1 << 20;

  /** All roles read the true rows, or all refuse the file. */
  @Property(tries = 1500, seed = "1")
  void everyRoleDetectsTheSameHeader(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    String idPattern =
        select(random, List.of("%d", "%d", "site%d.example", "https://a.example/%d", "user%d"));
    IdType idType = idPattern.equals("%d") && random.nextBoolean() ? IdType.INTEGER : IdType.STRING;
    String delimiter = select(random, List.of(",", ";", "\t", "|"));
    List<String> words =
        List.of("seed", "host", "page", "node", "source", "topic", "manual", "id", "url");
    List<String> usedWords = List.of(select(random, words), select(random, words));
    int firstId = random.nextInt(3);
    List<String> ids =
        IntStream.range(firstId, firstId + 1 + random.nextInt(5))
            .mapToObj(idPattern::formatted)
            .toList();
    String header = select(random, List.of("", "", "id_kind", "vertex_label", "url_host"));
    String text =
        (header.isEmpty() ? "" : header.replace("_", delimiter) + "\n")
            + ids.stream()
                .map(id -> id + delimiter + select(random, usedWords) + "\n")
                .collect(Collectors.joining());
    splitBytes = 5 + random.nextInt(100);

    List<Optional<List<String>>> results = new ArrayList<>();
    for (Role role : List.of(Role.SOURCES, Role.WEIGHTS, Role.TOPICS, Role.MAPPING)) {
      try {
        readText(
            role,
            idType,
            text,
            "id_column=1",
            role == Role.TOPICS ? "topic_column=2" : "id_column=1");
        results.add(Optional.of(rows.stream().map(row -> row.split("_", -1)[0]).toList()));
      } catch (InvalidInputException exception) {
        assertThat(exception).as(text).hasMessageContaining("set the option");
        results.add(Optional.empty());
      }
    }

    assertThat(results.stream().distinct()).as(text).hasSize(1);
    results.getFirst().ifPresent(actual -> assertThat(actual).as(text).isEqualTo(ids));
  }

  @Property(tries = 300, seed = "2")
  void weightsAndValuesHaveTheSameNumbers(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    String delimiter = select(random, List.of(",", ";", "\t"));
    boolean hasDecimalComma = !delimiter.equals(",") && random.nextBoolean();
    StringBuilder text = new StringBuilder("id" + delimiter + "weight\n");
    List<String> expected = new ArrayList<>();
    for (int id = random.nextInt(1, 6); id > 0; id--) {
      String number = Double.toString(random.nextInt(99) / 4.0);
      text.append(id + delimiter + (hasDecimalComma ? number.replace('.', ',') : number) + "\n");
      expected.add(id + "_" + number);
    }
    splitBytes = 5 + random.nextInt(40);

    for (Role role : List.of(Role.WEIGHTS, Role.VALUES)) {
      assertThat(readText(role, IdType.INTEGER, text.toString())).isEqualTo(expected);
    }
  }

  @Property(tries = 1500, seed = "3")
  void outputOfVertexIdsIsAMapping(@ForAll long seed, @ForAll OutputFormat format)
      throws IOException {
    Random random = new Random(seed);
    List<String> ids = createIds(random, 1 + random.nextInt(1 << random.nextInt(8)));
    List<String> labels = createIds(random, ids.size());
    byte[] output =
        writeOutput(
            List.of("id", "value"), List.of(createColumn(ids), createColumn(labels)), format);
    splitBytes = 100 + random.nextInt(5000);

    assertThat(
            readFiles(
                createInput(Role.MAPPING, IdType.STRING),
                format.getFileExtension(),
                List.of(output),
                Map.of()))
        .isEqualTo(
            IntStream.range(0, ids.size())
                .mapToObj(row -> ids.get(row) + "_" + labels.get(row))
                .toList());
  }

  @Property(tries = 900, seed = "4")
  void outputOfTopicsHasTheirValues(@ForAll long seed, @ForAll OutputFormat format)
      throws IOException {
    Random random = new Random(seed);
    List<String> ids = createIds(random, 1 + random.nextInt(4));
    int firstName = random.nextInt(NAMES.size());
    List<String> topics =
        IntStream.range(0, 1 << random.nextInt(7))
            .mapToObj(
                index ->
                    index < NAMES.size()
                        ? NAMES.get((firstName + index) % NAMES.size())
                        : "t" + index)
            .toList();
    List<ResultColumn> columns = new ArrayList<>(List.of(createColumn(ids)));
    List<String> expected = new ArrayList<>(ids);
    for (int column = 0; column < topics.size(); column++) {
      double[] values = random.doubles(ids.size()).toArray();
      columns.add(new ResultColumn.Doubles(List.of(MemorySegment.ofArray(values))));
      IntStream.range(0, ids.size())
          .forEach(row -> expected.set(row, expected.get(row) + "_" + values[row]));
    }
    byte[] output =
        writeOutput(Stream.concat(Stream.of("id"), topics.stream()).toList(), columns, format);
    // A job without topics can start from a single topic's ranks.
    List<String> names = topics.size() == 1 && random.nextBoolean() ? List.of("rank") : topics;
    var table =
        new VertexTableInput(
            IdType.STRING, names.stream().map(name -> new ValueColumn(name, true)).toList(), true);

    assertThat(readFiles(table, format.getFileExtension(), List.of(output), Map.of()))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      quoteCharacter = '`',
      value = {
        "1,1/2,NA ! 'NA' stands for a missing value",
        "1,NULL/2,-2.5 ! 'NULL' stands for a missing value",
        "1,2026-01-15/2,NA/3,2026-02 ! 'NA' stands for a missing value",
        "1,2026-01-15 10:00/2,NULL ! 'NULL' stands for a missing value",
        "1,a.example/2,None ! 'None' stands for a missing value",
        "1,\"a\"/2,NA ! stands for a missing value",
        "1,a/2,\\N ! stands for a missing value",
        "1,a/2,a /3,b ! trim",
        "1,NA&2,1 ! 'NA' stands for a missing value",
        "1,a&2, a ! trim"
      })
  void refusesLabelsThatWouldMerge(String files, String expectedMessage) throws IOException {
    assertThatThrownBy(() -> readLabels(Role.MAPPING, files)).hasMessageContaining(expectedMessage);
    if (expectedMessage.equals("trim")) {
      assertThat(readLabels(Role.TOPICS, files)).startsWith("1_a", "2_a");
    } else {
      assertThatThrownBy(() -> readLabels(Role.TOPICS, files))
          .hasMessageContaining(expectedMessage);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      value = {
        "1,EU/2,NA ! 1_EU/2_NA",
        "1,NA&2,EU ! 1_NA/2_EU",
        "1,1/2,\"NA\" ! 1_1/2_NA",
        "1, a/2, b ! 1_a/2_b",
        "1, 5/2,10 ! 1_5/2_10",
        "1, 0.5/2,10.5 ! 1_0.5/2_10.5"
      })
  void readsUnambiguousLabels(String files, String expectedRows) throws IOException {
    for (Role role : List.of(Role.MAPPING, Role.TOPICS)) {
      assertThat(readLabels(role, files)).containsExactly(expectedRows.split("/", -1));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"weights", "values", "seed_weight", "topics", "topicId", "topic:string[]"})
  void refusesColumnThatMayHoldWeightsOrTopics(String name) throws IOException {
    String text = "vertex," + name + "\n1,3\n";
    assertThatThrownBy(() -> readText(Role.TOPICS, IdType.INTEGER, text))
        .hasMessageContaining("'" + name + "'");
    assertThat(
            readText(Role.TOPICS, IdType.INTEGER, text, "value_columns=none", "topic_column=none"))
        .containsExactly("1");
  }

  @Test
  void summaryNamesUsedAndIgnoredColumns() throws IOException {
    assertThat(readText(Role.TOPICS, IdType.INTEGER, "tier,id,topic:string\n3,1,a\n"))
        .containsExactly("1_a");
    assertThat(summary)
        .containsEntry(
            "table_columns", "id = id (column 2), weight = none, topic = topic:string (column 3)")
        .containsEntry("table_ignored_columns", "tier");
  }

  @Test
  void selectsTheLabelsOfAMapping() throws IOException {
    assertThat(readText(Role.MAPPING, IdType.STRING, "host,domain\nw.a.org,a.org\n"))
        .containsExactly("w.a.org_a.org");
    for (String header : List.of("Id,Label,timeset", "id,label,modularity_class")) {
      assertThatThrownBy(() -> readText(Role.MAPPING, IdType.INTEGER, header + "\n1,Ann,0\n"))
          .hasMessageContaining("set the option value_columns");
    }
  }

  private static String select(Random random, List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static List<String> createIds(Random random, int count) {
    return Stream.generate(
            () ->
                Stream.generate(() -> select(random, ID_PARTS))
                    .limit(random.nextInt(1, 3))
                    .collect(Collectors.joining()))
        .limit(count)
        .toList();
  }

  private static ResultColumn createColumn(List<String> texts) {
    return new ResultColumn.Strings(
        List.of(MemorySegment.ofArray(LongStream.range(0, texts.size()).toArray())),
        indexes ->
            LongStream.of(indexes)
                .mapToObj(index -> texts.get((int) index).getBytes(UTF_8))
                .toArray(byte[][]::new));
  }

  private static byte[] writeOutput(
      List<String> names, List<ResultColumn> columns, OutputFormat format) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ResultWriter.writeRows(output, names, columns, format);
    return output.toByteArray();
  }

  private VertexTableInput createInput(Role role, IdType idType) {
    VertexTable.Topics topics =
        new VertexTable.Topics() {
          @Override
          public void startFile(InputFile file, boolean hasColumn) {}

          @Override
          public int getNumber(String name) {
            topicNames.add(name);
            return 0;
          }
        };
    List<ValueColumn> columns =
        switch (role) {
          case SOURCES -> List.of();
          case WEIGHTS, TOPICS -> List.of(ValueColumn.createOptional("weight", 1));
          case VALUES -> List.of(new ValueColumn("rank", true));
          case MAPPING -> List.of(ValueColumn.createText("label"));
        };
    return new VertexTableInput(idType, columns, false, role == Role.TOPICS ? topics : null);
  }

  /** In {@code files}, "&" separates the files and "/" the rows. */
  private List<String> readLabels(Role role, String files) throws IOException {
    String header = role == Role.TOPICS ? "id,topic\n" : "id,label\n";
    return readFiles(
        createInput(role, IdType.INTEGER),
        "-c000.csv",
        Stream.of(files.split("&", -1))
            .map(file -> (header + file.replace('/', '\n') + "\n").getBytes(UTF_8))
            .toList(),
        Map.of());
  }

  private List<String> readText(Role role, IdType idType, String text, String... options)
      throws IOException {
    return readFiles(
        createInput(role, idType),
        ".txt",
        List.of(text.getBytes(UTF_8)),
        Stream.of(options)
            .distinct()
            .map(option -> option.split("=", 2))
            .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1])));
  }

  private List<String> readFiles(
      VertexTableInput table, String extension, List<byte[]> files, Map<String, String> options)
      throws IOException {
    InMemoryStorage storage = new InMemoryStorage();
    for (int index = 0; index < files.size(); index++) {
      storage.writeFile("mem:/table/part-0000" + index + extension, files.get(index));
    }
    storage.writeFile("mem:/table/_SUCCESS", new byte[0]);
    rows.clear();
    topicNames.clear();
    InputReadings readings = new InputReadings();
    for (InputSplit split : table.planSplits(storage, "mem:/table", options, splitBytes)) {
      Optional.ofNullable(table.readSplit(storage, split, new RowCollector(table)))
          .ifPresent(readings::addReading);
    }
    readings.checkGuesses();
    summary = VertexTableInput.renameSummary(readings.createSummary(), "table");
    return rows;
  }

  private final class RowCollector implements VertexTable.RowSink {
    private final VertexTable table;
    private String label = "";

    RowCollector(VertexTable table) {
      this.table = table;
    }

    @Override
    public void setText(StringId text) {
      label = text.toString();
    }

    @Override
    public void addRow(long id, long[] valueBits) {
      rows.add(id + formatValues(valueBits));
    }

    @Override
    public void addRow(StringId id, long[] valueBits) {
      rows.add(id + formatValues(valueBits));
    }

    @Override
    public void addOutOfRangeRow(long idBits) {
      rows.add("out of range");
    }

    private String formatValues(long[] valueBits) {
      if (table.topics() != null) {
        return topicNames.isEmpty() ? "" : "_" + topicNames.getLast();
      }
      return table.hasTextColumn()
          ? "_" + label
          : Arrays.stream(valueBits)
              .mapToObj(bits -> "_" + Double.longBitsToDouble(bits))
              .collect(Collectors.joining());
    }
  }
}
