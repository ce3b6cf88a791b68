package org.lorvik.formats.input.parquet;

import static dev.hardwood.metadata.PhysicalType.BOOLEAN;
import static dev.hardwood.metadata.PhysicalType.BYTE_ARRAY;
import static dev.hardwood.metadata.PhysicalType.DOUBLE;
import static dev.hardwood.metadata.PhysicalType.INT64;
import static dev.hardwood.metadata.RepetitionType.OPTIONAL;
import static dev.hardwood.metadata.RepetitionType.REQUIRED;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.schema.FileSchema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lorvik.formats.input.RecordedGraph;
import org.lorvik.formats.input.UnsignedIdException;
import org.lorvik.formats.output.OutputFormat;
import org.lorvik.formats.output.ResultColumn;
import org.lorvik.formats.output.ResultWriter;

class ParquetTypesTest {
  private static FileSchema.Builder createSchema(String firstName) {
    return FileSchema.builder("edges").primitive(firstName, INT64, REQUIRED);
  }

  private static List<String> readEdges(byte[] content, String options) throws IOException {
    return RecordedGraph.readBytes(content, options, 1 << 20).edges;
  }

  private static byte[][] parseHex(String... values) {
    return Arrays.stream(values).map(HexFormat.of()::parseHex).toArray(byte[][]::new);
  }

  private static byte[][] encodeStrings(String... values) {
    return Arrays.stream(values).map(value -> value.getBytes(UTF_8)).toArray(byte[][]::new);
  }

  private static byte[] writeDouble(double target) throws IOException {
    return ParquetFiles.writeBatch(
        createSchema("source").primitive("target", DOUBLE, REQUIRED),
        batch -> batch.longs(0, new long[1]).doubles(1, new double[] {target}));
  }

  private static byte[] writeFixed(LogicalType type, String hex) throws IOException {
    return ParquetFiles.writeBatch(
        createSchema("source").primitive("target", type, REQUIRED),
        batch ->
            batch.longs(0, new long[1]).fixed(1, parseHex("0".repeat(32 - hex.length()) + hex)));
  }

  private static byte[] writeBinary(String... hex) throws IOException {
    return ParquetFiles.writeBatch(
        createSchema("source").primitive("target", BYTE_ARRAY, REQUIRED),
        batch -> batch.longs(0, new long[hex.length]).bytes(1, parseHex(hex)));
  }

  /** Writes the pages 1, 4 and 5, with the lists [2, 3], [] and [1]. */
  private static byte[] writeLists(String listName, int... weightOffsets) throws IOException {
    return ParquetFiles.writeBatch(
        createSchema("page")
            .list(listName, OPTIONAL, element -> element.primitive(INT64, REQUIRED))
            .list("weights", OPTIONAL, element -> element.primitive(DOUBLE, REQUIRED)),
        batch ->
            batch
                .longs(0, new long[] {1, 4, 5})
                .list(listName, new int[] {0, 2, 2, 3})
                .longs(1, new long[] {2, 3, 1})
                .list("weights", weightOffsets)
                .doubles(2, new double[] {1, 0.5, 2}));
  }

  @Test
  void readsWholeDoubles() throws IOException {
    assertThat(readEdges(writeDouble(0x1p53 - 1), "")).containsExactly("0>9007199254740991");
    assertThat(readEdges(writeDouble(-1e7), "id_type=string")).containsExactly("0>-10000000");
    for (double id : new double[] {0.5, Double.NaN, Double.POSITIVE_INFINITY, 0x1p53}) {
      assertThatThrownBy(() -> readEdges(writeDouble(id), ""))
          .hasMessageContaining("row 1: id '" + id + "' is");
    }
  }

  @Test
  void readsWholeDecimals() throws IOException {
    LogicalType type = LogicalType.decimal(38, 0);
    assertThat(readEdges(writeFixed(type, "f".repeat(32)), "")).containsExactly("0>-1");
    assertThatThrownBy(() -> readEdges(writeFixed(type, "f".repeat(16)), ""))
        .isInstanceOf(UnsignedIdException.class);
    byte[] tooLarge = writeFixed(type, "1" + "0".repeat(16));
    assertThatThrownBy(() -> readEdges(tooLarge, "")).hasMessageContaining("id_type=string");
    assertThat(readEdges(tooLarge, "id_type=string")).containsExactly("0>18446744073709551616");
    assertThat(readEdges(writeFixed(LogicalType.decimal(38, 1), "14"), "")).containsExactly("0>2");
    assertThatThrownBy(() -> readEdges(writeFixed(LogicalType.decimal(38, 1), "15"), ""))
        .hasMessageContaining("id '2.1' is not an integer");
  }

  @Test
  void readsUuidsAndBinaryIds() throws IOException {
    assertThat(readEdges(writeFixed(LogicalType.uuid(), "f0112233445566778899aabbccddeeff"), ""))
        .containsExactly("0>f0112233-4455-6677-8899-aabbccddeeff");
    assertThat(readEdges(writeBinary("61", "00ff"), "")).containsExactly("0>61", "0>00ff");
    assertThat(readEdges(writeBinary("61", "62"), "")).containsExactly("0>a", "0>b");
    assertThatThrownBy(() -> readEdges(writeBinary("61", "00ff"), "binary_ids=text"))
        .hasMessageContainingAll("row 2", "binary_ids=hex");
    assertThatThrownBy(() -> readEdges(writeDouble(1), "binary_ids=hex"))
        .hasMessageContaining("binary_ids does not apply");
  }

  @Test
  void addsReverseEdgesOfUndirectedRows() throws IOException {
    byte[] content =
        ParquetFiles.writeBatch(
            createSchema("Source")
                .primitive("Target", INT64, REQUIRED)
                .primitive("Type", BYTE_ARRAY, REQUIRED),
            batch ->
                batch
                    .longs(0, new long[] {1, 3, 5})
                    .longs(1, new long[] {2, 4, 5})
                    .bytes(2, encodeStrings("Undirected", "Directed", "Undirected")));
    for (String options : List.of("", "id_type=string")) {
      assertThat(readEdges(content, options)).containsExactly("1>2", "2>1", "3>4", "5>5", "5>5");
    }
    assertThat(readEdges(content, "undirected=true")).containsExactly("1>2", "3>4", "5>5");
    assertThat(RecordedGraph.readBytes(content, "", 1 << 20).readings.createSummary())
        .containsEntry("input_format", "parquet")
        .containsEntry("input_header", "Source, Target, Type")
        .containsEntry(
            "input_columns",
            "source = Source (column 1), target = Target (column 2), weight = none")
        .containsEntry("input_direction", "directed, unless column 3 marks an edge as undirected");
  }

  @Test
  void readsBooleanAndIntegerDirections() throws IOException {
    byte[] content =
        ParquetFiles.writeBatch(
            createSchema("page")
                .list("links", OPTIONAL, element -> element.primitive(INT64, REQUIRED))
                .primitive("directed", BOOLEAN, REQUIRED),
            batch ->
                batch
                    .longs(0, new long[] {1, 4})
                    .list("links", new int[] {0, 2, 3})
                    .longs(1, new long[] {2, 3, 5})
                    .booleans(2, new boolean[] {false, true}));
    assertThat(readEdges(content, "")).containsExactly("1>2", "2>1", "1>3", "3>1", "4>5");
    String names = "source,target,weight,directed";
    assertThat(readEdges(ParquetFiles.writeRow(names, 1, 2, 7, 0), ""))
        .containsExactly("1>2:7.0", "2>1:7.0");
    assertThat(readEdges(ParquetFiles.writeRow(names, 1, 2, 7, 1), "")).containsExactly("1>2:7.0");
  }

  @Test
  void readsNestedListOfDirections() throws IOException {
    byte[] content =
        ParquetFiles.writeBatch(
            createSchema("source")
                .primitive("target", INT64, REQUIRED)
                .list(
                    "directed",
                    OPTIONAL,
                    outer -> outer.list(REQUIRED, inner -> inner.primitive(BOOLEAN, REQUIRED))),
            batch ->
                batch
                    .longs(0, new long[] {1, 3, 5})
                    .longs(1, new long[] {2, 4, 6})
                    .list("directed", new int[] {0, 0, 0, 1})
                    .list("directed.list.element", new int[] {0, 1})
                    .booleans(2, new boolean[] {false}));
    assertThat(readEdges(content, "")).containsExactly("1>2", "3>4", "5>6", "6>5");
  }

  @Test
  void rejectsListWithMixedDirections() throws IOException {
    byte[] content =
        ParquetFiles.writeBatch(
            createSchema("page")
                .list("links", OPTIONAL, element -> element.primitive(INT64, REQUIRED))
                .list("directed", OPTIONAL, element -> element.primitive(BOOLEAN, REQUIRED)),
            batch ->
                batch
                    .longs(0, new long[] {1})
                    .list("links", new int[] {0, 2})
                    .longs(1, new long[] {2, 3})
                    .list("directed", new int[] {0, 2})
                    .booleans(2, new boolean[] {false, true}));
    assertThatThrownBy(() -> readEdges(content, ""))
        .hasMessageContaining("row 1: the list in column 3 marks only some");
  }

  @Test
  void readsListsOfLinks() throws IOException {
    RecordedGraph graph = RecordedGraph.readBytes(writeLists("outlinks", 0, 2, 2, 3), "", 1 << 20);
    assertThat(graph.edges).containsExactly("1>2", "1>3:0.5", "5>1:2.0");
    assertThat(graph.ids).contains("4");
    assertThat(readEdges(writeLists("in_links", 0, 2, 2, 3), ""))
        .containsExactly("2>1", "3>1:0.5", "1>5:2.0");
    assertThatThrownBy(() -> readEdges(writeLists("links", 0, 2, 3, 3), ""))
        .hasMessageContaining("row 2: the row lists 0 ids, but 1 weights");
  }

  @ParameterizedTest
  @CsvSource({
    "cited_by, 2>1", "followedBy, 2>1", "in-links, 2>1", "Incoming Links, 2>1", "inlink_ids, 2>1",
    "backlink_urls, 2>1", "predecessor_ids, 2>1", "domain_links, 1>2", "links_in_body, 1>2",
        "links_by_rank, 1>2"
  })
  void wordsOfListNameDecideDirection(String name, String expectedEdge) throws IOException {
    assertThat(readEdges(writeList("page", name), "")).containsExactly(expectedEdge);
  }

  @Test
  void refusesSeveralListsOfUnknownNames() throws IOException {
    FileSchema.Builder schema = createSchema("id");
    List.of("references", "cited_by")
        .forEach(
            name -> schema.list(name, OPTIONAL, element -> element.primitive(INT64, REQUIRED)));
    int[] offsets = {0, 1};
    long[] ids = {1};
    byte[] content =
        ParquetFiles.writeBatch(
            schema,
            batch ->
                batch
                    .longs(0, ids)
                    .list("references", offsets)
                    .longs(1, ids)
                    .list("cited_by", offsets)
                    .longs(2, ids));

    assertThatThrownBy(() -> readEdges(content, "")).hasMessageContaining("target_column");
  }

  @Test
  void rejectsInLinksOfSource() throws IOException {
    byte[] content = writeList("source", "inlinks");

    assertThatThrownBy(() -> readEdges(content, "")).hasMessageContaining("source_column");
    assertThat(readEdges(content, "source_column=2 target_column=1")).containsExactly("2>1");
  }

  @Test
  void readsColumnsWithOneName() throws IOException {
    byte[] content =
        new String(ParquetFiles.writeRow("Person.id,Person.xx,year", 1, 2, 3), ISO_8859_1)
            .replace("Person.xx", "Person.id")
            .getBytes(ISO_8859_1);

    assertThat(readEdges(content, "")).containsExactly("1>2");
    assertThat(readEdges(content, "source_column=2 target_column=3")).containsExactly("2>3");
  }

  private static byte[] writeList(String pageName, String listName) throws IOException {
    return ParquetFiles.writeBatch(
        createSchema(pageName)
            .list(listName, OPTIONAL, element -> element.primitive(INT64, REQUIRED)),
        batch ->
            batch
                .longs(0, new long[] {1})
                .list(listName, new int[] {0, 1})
                .longs(1, new long[] {2}));
  }

  @Test
  void writesAndReadsTheUnsignedType() throws IOException {
    ResultColumn ids =
        new ResultColumn.UnsignedLongs(
            List.of(MemorySegment.ofArray(new long[] {Long.MIN_VALUE, Long.MAX_VALUE})));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ResultWriter.writeRows(output, ids, ids, OutputFormat.PARQUET);
    assertThatThrownBy(() -> readEdges(output.toByteArray(), "vertices"))
        .isInstanceOf(UnsignedIdException.class)
        .hasMessageContaining("row 2: id 18446744073709551615");
  }
}
