package org.lorvik.formats.input.listing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.schema.FileSchema;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.formats.input.InvalidInputException;
import org.lorvik.formats.input.RecordedGraph;
import org.lorvik.formats.input.parquet.ParquetFiles;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.InMemoryStorage;
import org.lorvik.storage.Storage;

/** Reads Hive partitions and the directories of table formats. */
class TableDirectoriesTest {
  private static final String TABLE = "file:/lake/table";

  private static final String ID_OPTIONS = "source_column=source target_column=target";

  private final Storage storage = new InMemoryStorage();

  private void writeRow(String path, String names, long... values) throws IOException {
    storage.writeFile(TABLE + "/" + path, ParquetFiles.writeRow(names, values));
  }

  private void writeText(String path, String text) throws IOException {
    storage.writeFile(TABLE + "/" + path, text.getBytes(UTF_8));
  }

  private void writeCommit(int version, String... actions) throws IOException {
    writeText(
        "_delta_log/%020d.json".formatted(version), String.join("\n", actions).replace('\'', '"'));
  }

  private List<String> readEdges(String suffix, String options) throws IOException {
    return RecordedGraph.readInput(storage, TABLE + suffix, options, 1 << 20).edges;
  }

  /** Returns the storage with another result for a method that takes a location. */
  private Storage overrideMethod(String name, Function<String, Object> getResult) {
    return (Storage)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Storage.class},
            (_, method, arguments) ->
                method.getName().equals(name)
                    ? getResult.apply(arguments[0].toString())
                    : method.invoke(storage, arguments));
  }

  @ParameterizedTest
  @CsvSource({"crawl day=1/a, crawl day=1/a", "a|b#?=1+2/a, a|b#?=1+2/a", "é=a%2520b/a, é=a%20b/a"})
  void readsDeltaPathWithUnescapedCharacters(String loggedPath, String path) throws IOException {
    writeText(path, "1 2\n");
    writeCommit(0, "{'add':{'path':'" + loggedPath + "'}}");
    assertThat(readEdges("", "")).containsExactly("1>2");
  }

  @Test
  void refusesRecursiveGlobThatWouldMatchOneLevel() throws IOException {
    writeText("a/1.txt", "1 2\n");
    writeText("a/b/2.txt", "2 3\n");
    for (String glob : List.of("/**/*.txt", "/a/**.txt", "/**/b/**")) {
      assertThatThrownBy(() -> readEdges(glob, "")).hasMessageContaining("** is not supported");
    }
    assertThat(readEdges("/**", "")).containsExactly("1>2", "2>3");
    assertThat(readEdges("/**/*.txt", "uses_version6_rules=true")).containsExactly("1>2");
  }

  @ParameterizedTest
  @CsvSource({
    "day=1/b, '', '', true",
    "day=2/b, '', '', true",
    "day=1/b, /day=*/?, '', true",
    "day=1/a, '', '', true",
    "day=2/b, '', filter=day=1, false",
    "day=1/b.log, /day=*/?, '', false",
    "day=1/_b, '', '', false",
    "_logs/b, '', '', false"
  })
  void refusesPendingUploadOfInputFile(String path, String glob, String options, boolean isRefused)
      throws IOException {
    writeText("day=1/a", "1 2\n");
    writeText("_SUCCESS", "");
    for (long startMillis : new long[] {0, 1}) {
      FileStatus upload = new FileStatus(TABLE + "/" + path, 0, false, "", "", startMillis);
      Storage withUpload = overrideMethod("listPendingUploads", _ -> List.of(upload));
      // The storage's files have the time 0.
      if (isRefused && startMillis > 0) {
        assertThatThrownBy(() -> RecordedGraph.readInput(withUpload, TABLE + glob, options, 99))
            .hasMessageContainingAll(upload.location(), "multipart upload");
      } else {
        assertThat(RecordedGraph.readInput(withUpload, TABLE + glob, options, 99).edges)
            .containsExactly("1>2");
      }
    }
  }

  @Test
  void refusesEmptyWriteWithPendingUpload() throws IOException {
    writeText("_SUCCESS", "");
    assertThat(InputLister.isEmptyWrite(storage, TABLE)).isTrue();
    for (long startMillis : new long[] {0, 1}) {
      FileStatus upload = new FileStatus(TABLE + "/a", 0, false, "", "", startMillis);
      Storage withUpload = overrideMethod("listPendingUploads", _ -> List.of(upload));
      assertThatThrownBy(() -> InputLister.isEmptyWrite(withUpload, TABLE))
          .hasMessageContaining("multipart upload");
    }
  }

  @Test
  void readsPartitionKeysAsColumns() throws IOException {
    writeRow("source=1/day=5/a.parquet", "target,weight", 2, 7);
    writeRow("source=3/day=6/a.parquet", "target,weight", 4, 8);
    assertThat(readEdges("", ID_OPTIONS)).containsExactly("1>2:7.0", "3>4:8.0");
    assertThat(readEdges("/*/*/*.parquet", ID_OPTIONS + " weight_column=day"))
        .containsExactly("1>2:5.0", "3>4:6.0");
    assertThat(readEdges("/source=3", ID_OPTIONS)).containsExactly("3>4:8.0");
    assertThat(readEdges("/source=3/day=6/a.parquet", ID_OPTIONS)).containsExactly("3>4:8.0");
  }

  @Test
  void readsNumericPartitionAsStringId() throws IOException {
    writeRow("source=(a)/a.parquet", "target", 2);
    writeRow("source=1984/a.parquet", "target", 3);
    assertThat(readEdges("", ID_OPTIONS)).containsExactly("(a)>2", "1984>3");
  }

  @Test
  void readsKeyAsIdOnlyIfAnOptionNamesIt() throws IOException {
    writeRow("source=wiki/a.parquet", "url,target", 1, 2);
    assertThatThrownBy(() -> readEdges("", ""))
        .hasMessageContainingAll("'source'", "source_column");
    assertThat(readEdges("", "source_column=url target_column=target")).containsExactly("1>2");
    assertThat(readEdges("", ID_OPTIONS)).containsExactly("wiki>2");
  }

  @Test
  void readsPartitionWeights() throws IOException {
    writeRow("weight=0.5/a.parquet", "source,target", 1, 2);
    writeRow("weight=__HIVE_DEFAULT_PARTITION__/a.parquet", "source,target", 2, 3);
    assertThat(readEdges("", "")).containsExactly("1>2:0.5", "2>3");
  }

  @Test
  void decodesPartitionStrings() throws IOException {
    writeRow("source=http%3A%2F%2Fa+b/target=%C3%A9 5%/a.parquet", "other", 9);
    assertThat(readEdges("", ID_OPTIONS)).containsExactly("http://a+b>é 5%");
  }

  @ParameterizedTest
  @CsvSource({"__HIVE_DEFAULT_PARTITION__, is null", "01, leading zero", "x, not an integer"})
  void rejectsInvalidPartitionIds(String value, String expectedCause) throws IOException {
    writeRow("source=1/a.parquet", "target", 2);
    writeRow("source=" + value + "/a.parquet", "target", 2);
    assertThatThrownBy(() -> readEdges("", ID_OPTIONS)).hasMessageContaining(expectedCause);
  }

  @Test
  void ignoresKeysThatCannotBeIds() throws IOException {
    writeRow("source=crawl/edges/n=9/day=1/a.parquet", "a,b", 1, 2);
    writeRow("source=crawl/edges/n=9/day=2/a.parquet", "a,b", 3, 4);
    assertThat(readEdges("", "")).containsExactly("1>2", "3>4");
  }

  @Test
  void prefersTheIdColumnsThatAFileNames() throws IOException {
    writeRow("source=crawl/a.parquet", "src,dst", 1, 2);
    writeText("source=sitemap/a.csv", "src,dst\n3,4\n");
    assertThat(readEdges("", "")).containsExactly("1>2", "3>4");
  }

  @Test
  void rejectsTextWithKeyThatMayBeAnId() throws IOException {
    writeText("user=1/a.csv", "friend,since\n2,2020\n");
    writeText("user=2/a.csv", "friend,since\n3,2021\n");
    assertThatThrownBy(() -> readEdges("", "header=true")).hasMessageContaining("column 'user'");
  }

  @Test
  void summarizesIgnoredKeys() throws IOException {
    writeText("user=1/day=5/a.csv", "2,2020\n");
    writeRow("source=1/a.parquet", "target", 2);
    assertThat(
            RecordedGraph.readInput(storage, TABLE + "/u*", "", 1 << 20).readings.createSummary())
        .containsEntry("input_ignored_keys", "user, day");
    assertThat(
            RecordedGraph.readInput(storage, TABLE + "/s*", ID_OPTIONS, 1 << 20)
                .readings
                .createSummary())
        .doesNotContainKey("input_ignored_keys");
  }

  @Test
  void rejectsIgnoredKeyThatMarksEdgesAsUndirected() throws IOException {
    writeRow("Type=Undirected/a.parquet", "source,target", 1, 2);
    writeText("directed=false/a.csv", "1,2\n");
    writeText("directed=true/a.csv", "1,2\n");
    for (String suffix : List.of("/Type=Undirected", "/directed=false")) {
      assertThatThrownBy(() -> readEdges(suffix, "")).hasMessageContaining("pass --undirected");
      assertThat(readEdges(suffix, "undirected=true")).containsExactly("1>2");
      assertThat(readEdges(suffix, "undirected=false")).containsExactly("1>2");
    }
    assertThat(readEdges("/directed=true", "")).containsExactly("1>2");
  }

  @ParameterizedTest
  @CsvSource({"encoding, latin1", "comments, true", "multiline, true", "trim, true"})
  void acceptsTextOptionOnlyIfOneFileIsText(String name, String value) throws IOException {
    String options = "id_type=string " + name + "=" + value;
    for (String path : List.of("a", "b", "d")) {
      writeRow(path, "source,target", 1, 2);
    }
    assertThatThrownBy(() -> readEdges("", options)).hasMessageContaining(name + " does not apply");
    writeText("c", "source,target\nx,y\n");
    assertThat(readEdges("", options)).containsExactly("1>2", "1>2", "x>y", "1>2");
  }

  @Test
  void rejectsKeyThatMayBeAnId() throws IOException {
    writeRow("user=1/a.parquet", "friend,since", 2, 2020);
    writeRow("user=2/a.parquet", "friend,since", 3, 2021);
    assertThatThrownBy(() -> readEdges("", "")).hasMessageContaining("source_column");
    assertThat(readEdges("", "source_column=user target_column=friend"))
        .containsExactly("1>2", "2>3");
  }

  @Test
  void rejectsTextWithSelectedPartitionKey() throws IOException {
    writeText("source=1/a.csv", "2,7\n");
    writeText("weight=0.5/a.csv", "1,2\n");
    assertThatThrownBy(() -> readEdges("/s*", "")).hasMessageContaining("column 'source' is the");
    assertThatThrownBy(() -> readEdges("/w*", "")).hasMessageContaining("column 'weight' is the");
    assertThat(readEdges("/w*", "weight_column=none")).containsExactly("1>2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/day=a%20b", "/*/*.parquet"})
  void readsCurrentVersionOfDeltaTable(String suffix) throws IOException {
    for (int part = 0; part < 4; part++) {
      writeRow("day=a%20b/" + part + ".parquet", "source,target", part, 9);
    }
    writeCommit(
        0, "{'add':{'path':'day=a%2520b/0.parquet'}}", "{'add':{'path':'day=a%2520b/1.parquet'}}");
    writeCommit(
        1,
        "{'add':{'path':'day=a%2520b/2.parquet','deletionVector':null}}",
        "{'remove':{'path':'day=a%2520b/0.parquet'}}");
    assertThat(readEdges(suffix, "")).containsExactly("1>9", "2>9");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      quoteCharacter = '"',
      textBlock =
          """
          1 ! {'add':{'path':'a.parquet','deletionVector':{'cardinality':1}}} ! deletion vectors
          1 ! {'metaData':{'configuration':{'delta.columnMapping.mode':'id'}}} ! column mapping
          1 ! {'metaData':{'partitionColumns':['weight']}} ! partition values
          1 ! {'protocol':{'minReaderVersion':3,'readerFeatures':['catalogManaged']}} ! catalogManaged
          1 ! {'add':{'path':'file:/other/b.parquet'}} ! absolute
          1 ! {'add':{'path':'day=1/b.parquet'}} ! it is missing
          1 ! {'add':{'path': ! corrupt
          2 ! {} ! without the JSON commit of version 1
          """)
  void rejectsUnsupportedDeltaTables(int version, String action, String expectedCause)
      throws IOException {
    writeRow("a.parquet", "source,target", 1, 2);
    writeCommit(0, "{'add':{'path':'a.parquet'}}");
    writeCommit(version, action);
    assertThatThrownBy(() -> readEdges("", ""))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll("Delta Lake", expectedCause);
  }

  @ParameterizedTest
  @CsvSource({"metadata/v1.metadata.json, Iceberg", ".hoodie/hoodie.properties, Hudi"})
  void rejectsOtherTableFormats(String marker, String formatName) throws IOException {
    writeRow("data/day=1/a.parquet", "source,target", 1, 2);
    writeText("metadata/notes.txt", "");
    assertThat(readEdges("/data", "")).containsExactly("1>2");
    writeText(marker, "{}");
    for (String suffix : List.of("", "/data", "/data/day=1", "/data/*/*.parquet", "*/d*")) {
      assertThatThrownBy(() -> readEdges(suffix, "")).hasMessageContainingAll(TABLE, formatName);
    }
  }

  @Property(tries = 20, seed = "1")
  void readsTheOnlyFileThatStoresTheFilteredKey(
      @ForAll @IntRange(min = 101, max = 199) int storingDay, @ForAll boolean isParquet)
      throws IOException {
    storage.deleteRecursively(TABLE);
    for (int day = 100; day < 200; day++) {
      if (day != storingDay) {
        writeText("day=" + day + "/a", "source,target\n1,2\n");
      } else if (isParquet) {
        writeRow("day=" + day + "/a", "source,target,day", 3, 4, 100);
      } else {
        writeText("day=" + day + "/a", "source,target,day\n3,4,100\n");
      }
    }
    assertThat(readEdges("", "filter=day=100")).containsExactly("1>2", "3>4");
  }

  @Test
  void readsColumnThatOnlyTheDeltaSchemaHasAsNull() throws IOException {
    writeRow("_day=1/a", "source,target", 1, 2);
    writeRow("_day=1/b", "source,target,spam", 2, 3, 1);
    writeCommit(
        0,
        "{'metaData':{'schemaString':'{\\'fields\\':[{\\'name\\':\\'spam\\'}]}'}}",
        "{'add':{'path':'_day=1/a'}}",
        "{'add':{'path':'_day=1/b'}}");

    assertThat(readEdges("", "filter=spam!=1")).containsExactly("1>2");
    assertThatThrownBy(() -> readEdges("", "filter=span!=1"))
        .hasMessageContaining("no column 'span'");
  }

  @Test
  void readsDeltaColumnInAnyCaseOnlyFromDirectoriesOfTable() throws IOException {
    writeRow("lang=en/t/Spam=0/a", "source,target", 1, 2);
    writeRow("lang=en/t/Spam=1/a", "source,target", 2, 3);
    writeText(
        "lang=en/t/_delta_log/%020d.json".formatted(0),
        """
        {"metaData":{"schemaString":"{'fields':[{'name':'Spam'},{'name':'lang'}]}"}}
        {"add":{"path":"Spam=0/a"}}
        {"add":{"path":"Spam=1/a"}}
        """
            .replace("'", "\\\""));

    assertThat(readEdges("/lang=en/t", "filter=spam!=1")).containsExactly("1>2");
    assertThat(readEdges("/lang=en/t", "filter=lang=en")).isEmpty();
    assertThat(readEdges("/lang=en/t", "filter=lang=null")).containsExactly("1>2", "2>3");
  }

  @Test
  void readsWeightThatOnlyTheDeltaSchemaHasAsNull() throws IOException {
    writeRow("rank=5/t/a", "source,target", 1, 2);
    writeRow("rank=5/t/b", "source,target,rank", 2, 3, 7);
    writeText(
        "rank=5/t/_delta_log/%020d.json".formatted(0),
        """
        {"metaData":{"schemaString":"{'fields':[{'name':'rank'}]}"}}
        {"add":{"path":"a"}}
        {"add":{"path":"b"}}
        """
            .replace("'", "\\\""));

    assertThat(readEdges("/rank=5/t", "weight_column=rank")).containsExactly("1>2", "2>3:7.0");
    assertThat(readEdges("/rank=5/t", "weight_column=rank filter=rank>0"))
        .containsExactly("2>3:7.0");
    assertThatThrownBy(() -> readEdges("/rank=5/t", "weight_column=rang"))
        .hasMessageContaining("no column 'rang'");
  }

  @Property(seed = "1", tries = 200)
  void refusesIncompleteFileInRejectedPartitionIfFilesStoreTheKey(
      @ForAll @IntRange(max = 99) int percentage,
      @ForAll boolean isFirst,
      @ForAll boolean isSplit,
      @ForAll boolean storesKey)
      throws IOException {
    storage.deleteRecursively(TABLE);
    String columns = "source,target," + (storesKey ? "day" : "x");
    writeRow("day=2/a.parquet", "source,target", 1, 2);
    String location = TABLE + (isFirst ? "/day=1" : "/day=3") + "/a.parquet";
    byte[] content = ParquetFiles.writeRow(columns, 3, 4, 2);
    String options = "filter=day=2 comments=false";
    int splitBytes = isSplit ? 50 : 1 << 20;
    storage.writeFile(location, content);

    RecordedGraph graph = RecordedGraph.readInput(storage, TABLE, options, splitBytes);
    assertThat(graph.edges).hasSize(storesKey ? 2 : 1);
    assertThat(graph.rejectedFileCount).isEqualTo(storesKey ? 0 : 1);
    writeRow("day=2/a.parquet", columns, 1, 2, 2);

    // A writer's first 4 bytes are the magic number.
    for (int length : new int[] {0, 4, content.length * percentage / 100}) {
      storage.writeFile(location, Arrays.copyOf(content, length));
      for (boolean hasWriter : new boolean[] {false, true}) {
        Storage input = hasWriter ? overrideMethod("isOpenForWriting", location::equals) : storage;
        // Only its writer shows that a file with content is unfinished rather than damaged.
        if (!storesKey && (hasWriter || length == 0)) {
          assertThat(RecordedGraph.readInput(input, TABLE, options, splitBytes).edges)
              .containsExactly("1>2");
        } else {
          assertThatThrownBy(() -> RecordedGraph.readInput(input, TABLE, options, splitBytes))
              .isInstanceOf(InvalidInputException.class)
              .hasMessageContaining(location);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/*", "/*.csv"})
  void refusesLeftoverBelowRejectedKeyOfStoredColumn(String suffix) throws IOException {
    writeText("day=0/edges/a/part.csv", "source,target,day\n1,2,1\n");
    writeText("day=0/edges/b/_temporary/0/task_1/part.csv", "source,target,day\n3,4,1\n");

    assertThatThrownBy(() -> readEdges("/day=0/edges/*" + suffix, "filter=day=1"))
        .hasMessageContaining("the input is incomplete");
  }

  @Test
  void refusesLeftoverBesideOnlyFileThatStoresRejectedKey() throws IOException {
    for (int index = 0; index < 99; index++) {
      writeText("day=1/" + index, "source,target\n1,2\n");
    }
    writeText("day=0/a._COPYING_", "source,target\n3,4\n");
    assertThat(readEdges("", "filter=day=1")).hasSize(99);

    writeText("day=0/a._COPYING_", "source,target,day\n3,4,1\n");
    assertThatThrownBy(() -> readEdges("", "filter=day=1"))
        .hasMessageContaining("the input is incomplete");
  }

  @Test
  void refusesStagedFileThatAloneStoresRejectedKey() throws IOException {
    writeText("day=1/a.csv", "source,target\n1,2\n");
    writeText("day=2/_temporary/0/task_1/a.csv", "source,target\n3,4\n");
    assertThat(readEdges("", "filter=day=1")).containsExactly("1>2");
    writeText(
        "day=2/_temporary/0/task_1/a.csv", "Links\nsource,target,day,anchor\n3,4,1,\"unfinished");
    assertThatThrownBy(() -> readEdges("", "filter=day=1"))
        .hasMessageContaining("the input is incomplete");
  }

  @Test
  void checksFileWhoseStoredColumnOverridesRejectedKey() throws IOException {
    writeText("day=1/a.csv", "source,target,day\n1,2,1\n");
    writeText("day=2/a.csv", "source,target,day\n3,4,1\n");
    assertThat(readEdges("", "filter=day=1")).containsExactly("1>2", "3>4");

    writeText("day=2/b.csv", "source,target,day\n5,,1\n");
    assertThatThrownBy(() -> readEdges("", "filter=day=1")).hasMessageContaining("b.csv");
    writeText("day=2/c.parquet", "");
    assertThatThrownBy(() -> readEdges("/day=2", "filter=day=1")).hasMessageContaining("truncated");
  }

  @Property(seed = "1", tries = 50)
  void readsExactlyTheFilesThatDeltaCommitsLeave(
      @ForAll @Size(max = 12) List<@IntRange(min = 1, max = 4) Integer> toggledFiles)
      throws IOException {
    storage.deleteRecursively(TABLE);
    List<String> paths = List.of("a", "b.csv", "_day=1/c", "day=2/d.txt", "day=2/_hour=3/e");
    Set<String> expectedEdges = new HashSet<>();
    int version = 0;
    for (int file : Stream.concat(Stream.of(0), toggledFiles.stream()).toList()) {
      writeText(paths.get(file), file + ",9\n");
      boolean isAdded = !expectedEdges.remove(file + ">9") && expectedEdges.add(file + ">9");
      writeCommit(
          version++, "{'%s':{'path':'%s'}}".formatted(isAdded ? "add" : "remove", paths.get(file)));
    }

    assertThat(readEdges("", "")).containsExactlyInAnyOrderElementsOf(expectedEdges);
  }

  @Test
  void partitionValueNullIsAmbiguousAsStringId() throws IOException {
    writeRow("source=NULL/a.parquet", "target", 1);
    writeRow("source=a/a.parquet", "target", 2);

    assertThatThrownBy(() -> readEdges("", ID_OPTIONS + " max_bad_rows=9"))
        .hasMessageContaining("null_partitions");
    assertThat(readEdges("", ID_OPTIONS + " null_partitions=false"))
        .containsExactly("NULL>1", "a>2");
    assertThat(readEdges("", ID_OPTIONS + " null_partitions=true max_bad_rows=1"))
        .containsExactly("a>2");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void fileWithoutValuesDoesNotDecideIdType(int rowCount) throws IOException {
    FileSchema.Builder schema = FileSchema.builder("edges");
    for (String name : List.of("source", "target", "weight")) {
      schema.primitive(
          name,
          new LogicalType.NullType(),
          RepetitionType.OPTIONAL,
          column -> column.physicalType(PhysicalType.INT32));
    }
    boolean[] nulls = new boolean[rowCount];
    Arrays.fill(nulls, true);
    storage.writeFile(
        TABLE + "/a.parquet",
        ParquetFiles.writeBatch(
            schema,
            batch ->
                IntStream.range(0, 3)
                    .forEach(column -> batch.ints(column, new int[rowCount], nulls))));
    writeText("b.csv", "source,target\nx,1.0\ny,z\n");

    RecordedGraph graph = RecordedGraph.readInput(storage, TABLE, "max_bad_rows=9", 1 << 20);

    assertThat(graph.edges).containsExactly("x>1.0", "y>z");
    assertThat(graph.badCount).isEqualTo(rowCount);
  }
}
