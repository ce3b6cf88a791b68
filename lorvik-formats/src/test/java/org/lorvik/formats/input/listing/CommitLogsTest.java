package org.lorvik.formats.input.listing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.formats.input.InvalidInputException;
import org.lorvik.formats.input.RecordedGraph;
import org.lorvik.formats.input.reader.GraphInput;
import org.lorvik.storage.InMemoryStorage;
import org.lorvik.storage.Storage;

/** Reads the directories of Spark's streaming file sink and of Databricks' transactional writes. */
class CommitLogsTest {
  private static final String TABLE = "mem:/run=2";

  private final Storage storage = new InMemoryStorage();

  @Property(seed = "1", tries = 50)
  void readsExactlyTheCommittedFilesOfMovedAndCompactedSink(
      @ForAll @IntRange(min = 1, max = 25) int batchCount,
      @ForAll @IntRange(min = 1, max = 10) int compactionInterval,
      @ForAll @IntRange(max = 25) int firstBatchAfterMove,
      @ForAll boolean deletesOldBatches)
      throws IOException {
    storage.deleteRecursively(TABLE);
    List<String> entries = new ArrayList<>();
    List<String> expectedEdges = new ArrayList<>();
    for (int batch = 0; batch < batchCount; batch++) {
      writeText("day=a%3A b/part-" + batch, (batch + 10) + " 1");
      writeText("day=a%3A b/failed-" + batch, "9 9\n");
      expectedEdges.add((batch + 10) + ">1");
      String root = batch < firstBatchAfterMove ? "s3a://bucket/edges/run=1" : TABLE;
      entries.add(formatEntry(root + "/day=a%253A%20b/part-" + batch, "add"));
      if ((batch + 1) % compactionInterval != 0) {
        writeText("_spark_metadata/" + batch, "v1" + entries.getLast());
        continue;
      }
      if (deletesOldBatches) {
        storage.deleteRecursively(TABLE + "/_spark_metadata");
      }
      writeText("_spark_metadata/" + batch + ".compact", "v1" + String.join("", entries));
    }
    writeText("_spark_metadata/." + batchCount + ".5e1c.tmp", "v1\n{");

    for (String suffix : List.of("", "/day=a%3A b", "/*/*")) {
      assertThat(readEdges(suffix)).containsExactlyInAnyOrderElementsOf(expectedEdges);
    }
  }

  @ParameterizedTest
  @CsvSource({"file:/t/day=6/a, file:/t/day=7/b", "file:/t/day=7/b, file:/run=1/day=6/a"})
  void needsOnlyTheSinkFilesThatTheInputSelects(String firstPath, String secondPath)
      throws IOException {
    writeText("day=7/b", "1 2\n");
    writeText(
        "_spark_metadata/0", "v1" + formatEntry(firstPath, "add") + formatEntry(secondPath, "add"));

    assertThat(RecordedGraph.readInput(storage, TABLE, "filter=day=7", 99).edges)
        .containsExactly("1>2");
    assertThat(readEdges("/day=[7-9]")).containsExactly("1>2");
    assertThatThrownBy(() -> readEdges("/day=*")).hasMessageContainingAll("day=6/a", "missing");
    assertThatThrownBy(() -> RecordedGraph.readInput(storage, TABLE, "filter=day>=6", 99))
        .hasMessageContainingAll("day=6/a", "missing");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesTableWhoseSelectedFilesAreAllMissing(boolean isDeltaLake) throws IOException {
    writeText("a/day=7/x", "1 2\n");
    if (isDeltaLake) {
      writeText("b/_delta_log/00000000000000000000.json", "{'add':{'path':'day=7/y'}}");
    } else {
      writeText("b/_spark_metadata/0", "v1" + formatEntry("file:/b/day=7/y", "add"));
    }

    for (String glob : List.of("", "/*/day=7")) {
      assertThatThrownBy(() -> readEdges(glob)).hasMessageContainingAll("b/day=7/y", "missing");
    }
  }

  @Test
  void ignoresDeltaTablesThatAGlobOnlyTraverses() throws IOException {
    writeText("a/day=7/x", "1 2\n");
    writeText("b/_delta_log/00000000000000000000.json", "{'add':{'path':'day=6/y'}}");
    writeText("expired/_delta_log/00000000000000000009.json", "{'add':{'path':'day=6/y'}}");

    assertThat(readEdges("/*/day=7")).containsExactly("1>2");
  }

  @Test
  void omitsFileThatSinkLogDeletes() throws IOException {
    writeText("a", "1 2\n");
    writeText("b", "3 4\n");
    writeText(
        "_spark_metadata/0",
        "v1" + formatEntry("file:/t/a", "add") + formatEntry("file:/t/b", "add"));
    writeText("_spark_metadata/1", "v1" + formatEntry("file:/t/b", "delete"));
    assertThat(readEdges("")).containsExactly("1>2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      quoteCharacter = '"',
      textBlock =
          """
          1 ! v1 ! batch 0 is missing
          0 ! v2 ! version v1
          0 ! v1;{'path': ! corrupt
          0 ! v1 ! has none of its files
          0 ! v1;{'path':'file:/t/a','size':8} ! was committed with 8
          0 ! v1;{'path':'file:/t/a','size':4};{'path':'file:/t/b','size':4} ! is missing
          0 ! v1;{'path':'file:/t/b','size':4};{'path':'file:/t/a','size':4} ! is missing
          """)
  void refusesSinkThatContradictsItsLog(int batch, String lines, String expectedCause)
      throws IOException {
    writeText("a", "1 2\n");
    writeText("_spark_metadata/" + batch, lines.replace(';', '\n'));
    assertThatThrownBy(() -> readEdges(""))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll("Spark streaming", expectedCause);
  }

  @Test
  void readsOnlyFilesThatDatabricksHasCommitted() throws IOException {
    writeText("part-0-tid-1-vacuumed", "1 1\n");
    writeText("part-0-tid-2-overwritten", "2 2\n");
    writeText("part-0-tid-3-committed", "3 3\n");
    writeText("part-0-tid-3-failed", "4 4\n");
    writeText("_started_3", "");
    writeText(
        "_committed_3",
        "{'added':['part-0-tid-3-committed'],'removed':['part-0-tid-2-overwritten']}");
    writeText("_committed_vacuum9", "{'added':[],'removed':['_committed_3']}");
    writeText("part-0-tid-4-running", "5 5\n");
    writeText("_started_4", "");

    assertThat(readEdges("")).containsExactly("1>1", "3>3");
    assertThat(readEdges("/part-*")).containsExactly("1>1", "3>3");
    assertThat(
            InputListing.createSummary(
                List.of(GraphInput.listInput(storage, TABLE, false, Map.of()))))
        .isEqualTo(Map.of("unread_uncommitted_files", "3"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      quoteCharacter = '"',
      textBlock =
          """
          _started_1 ! "" ! has committed other directories
          _committed_1 ! "" ! unfinished or corrupt
          _committed_1 ! {'added':['part-1-tid-1-b','lost'],'removed':[]} ! lost, which is missing
          """)
  void refusesPartialDatabricksCommit(String name, String content, String expectedCause)
      throws IOException {
    writeText("day=1/part-0-tid-1-a", "1 2\n");
    writeText("day=1/_committed_1", "{'added':['part-0-tid-1-a'],'removed':[]}");
    writeText("day=2/part-1-tid-1-b", "3 4\n");
    writeText("day=2/" + name, content);
    assertThatThrownBy(() -> readEdges(""))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(expectedCause);
  }

  private static String formatEntry(String uri, String action) {
    return "\n{'path':'%s','size':4,'isDir':false,'action':'%s'}".formatted(uri, action);
  }

  private void writeText(String path, String text) throws IOException {
    storage.writeFile(TABLE + "/" + path, text.replace('\'', '"').getBytes(UTF_8));
  }

  private List<String> readEdges(String suffix) throws IOException {
    return RecordedGraph.readInput(storage, TABLE + suffix, "", 1 << 20).edges;
  }
}
