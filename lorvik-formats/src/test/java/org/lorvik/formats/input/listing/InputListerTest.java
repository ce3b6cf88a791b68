package org.lorvik.formats.input.listing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.function.IOFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.formats.input.InvalidInputException;
import org.lorvik.formats.input.RecordedGraph;
import org.lorvik.formats.input.parquet.ParquetFiles;
import org.lorvik.storage.FileStorage;
import org.lorvik.storage.Storage;

/** Lists inputs on a file system with symbolic links and unfinished writers. */
class InputListerTest {
  private Storage storage = new FileStorage();
  private Path root;

  @BeforeEach
  void setRoot(@TempDir Path directory) {
    root = directory;
  }

  @ParameterizedTest
  @CsvSource({
    "latest, table, latest",
    "latest, table/n=2, latest",
    "latest, table/n=2, l*/*",
    "in/a, table/n=2, in"
  })
  void readsCurrentVersionOfLinkedDeltaTable(String link, String target, String input)
      throws IOException {
    writeText("table/n=2/old", "1 2\n9 2\n");
    writeText("blob", "1 2\n");
    createLink("table/n=2/new", "blob");
    writeText("table/_delta_log/%020d.json".formatted(0), "{\"add\":{\"path\":\"n=2/new\"}}");
    createLink(link, target);

    assertThat(readEdges(input, "")).containsExactly("1>2");
    Files.delete(root.resolve("table/n=2/new"));
    assertThatThrownBy(() -> readEdges(input, "")).hasMessageContaining("it is missing");
  }

  @ParameterizedTest
  @CsvSource({"metadata/v1.metadata.json, Iceberg", ".hoodie/hoodie.properties, Hudi"})
  void refusesLinkIntoOtherTable(String marker, String formatName) throws IOException {
    writeText("table/n=2/a", "1 2\n");
    writeText("metadata", "");
    writeText("table/metadata/crawl.metadata.json", "{}");
    createLink("in/a", "table/n=2/a");
    assertThat(readEdges("in", "")).containsExactly("1>2");

    writeText("table/" + marker, "{}");
    assertThatThrownBy(() -> readEdges("in", "")).hasMessageContaining(formatName);
  }

  @ParameterizedTest
  @CsvSource({"in, edges/weight=10", "in, edges/weight=10/a", "in/night=1/b, edges/weight=10/a"})
  void keepsPartitionKeyOfLinkTarget(String link, String target) throws IOException {
    storage.writeFile(
        getLocation("edges/weight=10/a"), ParquetFiles.writeRow("source,target", 1, 2));
    createLink(link, target);

    assertThat(readEdges("in", "")).containsExactly("1>2:10.0");
  }

  @ParameterizedTest
  @CsvSource({"in, its own ancestor", "in/day, read twice", "in/day/a, read twice"})
  void refusesLinkToPartOfTheSameInput(String target, String expectedCause) throws IOException {
    writeText("in/day/a", "1 2\n");
    createLink("in/latest", target);

    assertThatThrownBy(() -> readEdges("in", ""))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll("in/latest", expectedCause);
  }

  @Test
  void requiresOptionForConstantKeyOfLinkTarget() throws IOException {
    storage.writeFile(getLocation("source=9/a"), ParquetFiles.writeRow("user,target", 1, 2));
    storage.writeFile(getLocation("count=9/a"), ParquetFiles.writeRow("src,dst", 1, 2));
    writeText("source=9/b", "1,2\n");
    createLink("ids", "source=9/a");
    createLink("weights", "count=9/a");
    createLink("text", "source=9/b");

    assertThatThrownBy(() -> readEdges("ids", "")).hasMessageContaining("source_column");
    assertThat(readEdges("ids", "source_column=user")).containsExactly("1>2");
    assertThat(readEdges("ids", "source_column=source")).containsExactly("9>2");
    assertThat(readEdges("text", "")).containsExactly("1>2");
    assertThat(
            RecordedGraph.readInput(storage, getLocation("weights"), "", 1 << 20)
                .invalidWeightMessage)
        .contains("weight_column");
  }

  @Test
  void recognizesLinkToOutputFile() throws IOException {
    writeText("out/part-00000", "# of pages\t0.5\na\t0.5\n");
    createLink("in", "out/part-00000");

    assertThatThrownBy(() -> readEdges("in", "vertices vertex_column=1"))
        .hasMessageContaining("option comments");
  }

  @Test
  void refusesLinkToLinkOfTheSameInput() throws IOException {
    writeText("blob", "1 2\n");
    createLink("in/day", "blob");
    createLink("in/latest", "in/day");

    assertThatThrownBy(() -> readEdges("in", "")).hasMessageContaining("read twice");
  }

  @Test
  void skipsHiddenDanglingLink() throws IOException {
    writeText("in/a", "1 2\n");
    createLink("in/.#a", "missing");

    assertThat(readEdges("in", "")).containsExactly("1>2");
  }

  @ParameterizedTest
  @CsvSource({
    "in/*.txt, latest, missing",
    "in/*.txt, latest, in/latest",
    "in, _latest, missing",
    "in, .latest, in/.latest"
  })
  void skipsUnresolvedLinkOutsideInput(String input, String name, String target)
      throws IOException {
    writeText("in/a.txt", "1 2\n");
    createLink("in/" + name, target);

    assertThat(readEdges(input, "")).containsExactly("1>2");
  }

  @ParameterizedTest
  @CsvSource({
    "in, day/b.txt, missing",
    "in, day/b.txt, in/day/b.txt",
    "in, _day=2, missing",
    "in/day/*.txt, day/b.txt, missing",
    "in/*/a.txt, latest, missing"
  })
  void refusesUnresolvedLinkInsideInput(String input, String name, String target)
      throws IOException {
    writeText("in/day/a.txt", "1 2\n");
    createLink("in/" + name, target);

    assertThatThrownBy(() -> readEdges(input, ""))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("in/" + name);
  }

  @Test
  void readsEachLinkToOneExternalFile() throws IOException {
    writeText("blob", "1 2\n");
    createLink("in/a", "blob");
    createLink("in/b", "blob");

    assertThat(readEdges("in", "")).containsExactly("1>2", "1>2");
  }

  @ParameterizedTest
  @CsvSource({
    "mkfifo b, in/b, is a pipe",
    "mkfifo b, in, is a pipe",
    "echo 3 4 > $(printf 'caf\\351'), in, not UTF-8",
    "mkdir $(printf 'caf\\351'), in/*/a, not UTF-8"
  })
  void refusesOnlySelectedEntryThatCannotBeRead(String command, String input, String expectedCause)
      throws Exception {
    writeText("in/a/a", "1 2\n");
    runShell("cd in && " + command);
    try {
      assertThatThrownBy(() -> readEdges(input, "")).hasMessageContaining(expectedCause);
      assertThat(readEdges("in/a*", "")).containsExactly("1>2");
    } finally {
      runShell("rm -r in");
    }
  }

  @Test
  void needsNoPermissionForAncestors() throws IOException {
    Storage files = storage;
    files.writeFile(getLocation("in/a.parquet"), ParquetFiles.writeRow("source,target", 1, 2));
    InvocationHandler denyAncestors =
        (_, method, arguments) -> {
          if (!arguments[0].toString().contains("/in")) {
            throw new IOException(new AccessDeniedException(arguments[0].toString()));
          }
          return method.invoke(files, arguments);
        };
    storage = createProxy(denyAncestors);

    assertThat(readEdges("in", "")).containsExactly("1>2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "_temporary/0/b",
        ".spark-staging-1/b",
        "_staging-job.claim/_owner",
        "b._COPYING_"
      })
  void refusesUnfinishedWriteUnlessFiltered(String path) throws IOException {
    writeText("in/night=1/a", "1 2\n");
    writeText("in/night=2/" + path, "");

    assertThatThrownBy(() -> readEdges("in", "")).hasMessageContaining("has not finished");
    assertThat(readEdges("in", "filter=night=1")).containsExactly("1>2");
    assertThat(readEdges("in/*/a", "")).containsExactly("1>2");
  }

  @ParameterizedTest
  @CsvSource({
    "*/*/*.csv, h=1/b.csv._COPYING_, true",
    "*/*/*.csv, h=1/b.log._COPYING_, false",
    "*/*/*.csv, b.csv._COPYING_, false",
    "*/*/*.csv, h=1/_temporary/0/_temporary/attempt_1_m_0/b.csv, true",
    "*/*/*.csv, h=1/_temporary/0/task_1_m_0/b.json, false",
    "*/*/*.csv, h=1/_temporary/0/.hidden, true",
    "*/*/a.csv, h=1/_temporary/0/.hidden, false",
    "*/h=1/*.csv, _temporary/0/task_1_m_0/h=1/b.csv, true",
    "*/h=1/*.csv, _temporary/0/task_1_m_0/h=2/b.csv, false",
    "*/h=1, .spark-staging-1/h=1/b.csv, true",
    "*/*/*.csv, h=1/_staging-job.claim/_owner, false"
  })
  void refusesUnfinishedWriteThatMayMatchGlob(String glob, String path, boolean isRefused)
      throws IOException {
    writeText("in/day=1/h=1/a.csv", "1,2\n");
    writeText("in/day=2/" + path, "");

    if (isRefused) {
      assertThatThrownBy(() -> readEdges("in/" + glob, "")).hasMessageContaining("not finished");
    }
    assertThat(readEdges("in/" + glob, isRefused ? "filter=day=1" : "")).containsExactly("1>2");
  }

  @Test
  void readsDeltaTableThatGainsCommitDuringEveryListing() throws IOException {
    Storage files = storage;
    AtomicInteger nextVersion = new AtomicInteger();
    writeText("table/0", "0 ");
    createParents("table/_delta_log/0");
    InvocationHandler commitBeforeLogListing =
        (_, method, arguments) -> {
          if (method.getName().equals("listDirectory")
              && arguments[0].toString().endsWith("_delta_log")) {
            int version = nextVersion.getAndIncrement();
            writeText("table/" + version, version + " 8\n");
            writeText("table/new" + version, version + " 9\n");
            writeText("table/" + (version + 1), "0 ");
            writeText(
                "table/_delta_log/%020d.json".formatted(version),
                "{'add':{'path':'%d'}}\n{'add':{'path':'new%d'}}"
                    .formatted(version, version)
                    .replace('\'', '"'));
          }
          return method.invoke(files, arguments);
        };
    InputSnapshot snapshot = new InputSnapshot(createProxy(commitBeforeLogListing));
    IOFunction<Storage, List<String>> reader =
        view -> RecordedGraph.readInput(view, getLocation("table"), "", 1 << 20).edges;

    assertThat(snapshot.readFiles(reader)).containsExactly("0>8", "0>9");
    assertThat(snapshot.readFiles(reader)).containsExactly("0>8", "1>8", "0>9", "1>9");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void followsLogThatAppearsBetweenListings(boolean isDeltaLake) throws IOException {
    String commitPath = "_delta_log/%020d.json".formatted(0);
    String commit = "{\"add\":{\"path\":\"committed\"}}";
    writeText("in/a/committed", "1 2\n");
    writeText("in/a/" + commitPath, commit);
    writeText("in/b/committed", "2 3\n");
    writeText("in/b/uncommitted", "3 4\n");
    Storage files = storage;
    storage =
        createProxy(
            (_, method, arguments) -> {
              if (method.getName().equals("readFile")
                  && arguments[0].toString().endsWith("in/a/" + commitPath)) {
                writeText(
                    "in/b/" + (isDeltaLake ? commitPath : "_spark_metadata/0"),
                    isDeltaLake ? commit : "v1\n{\"path\":\"/b/committed\",\"size\":4}");
              }
              return method.invoke(files, arguments);
            });

    assertThat(readEdges("in", "")).containsExactly("1>2", "2>3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "3 4\n"})
  void refusesOpenFileUnlessFiltered(String content) throws IOException {
    writeText("in/day=1/a", "1 2\n");
    writeText("in/day=2/open", content);
    Storage files = storage;
    storage =
        createProxy(
            (_, method, arguments) ->
                method.getName().equals("isOpenForWriting")
                    ? arguments[0].toString().endsWith("/open")
                    : method.invoke(files, arguments));

    assertThatThrownBy(() -> readEdges("in", "")).hasMessageContaining("open for writing");
    assertThat(readEdges("in", "filter=day=1")).containsExactly("1>2");
  }

  @Test
  void ignoresStagingDirectoryBesideSuccessMarker() throws IOException {
    writeText("in/a", "1 2\n");
    writeText("in/_temporary/0/a", "1 2\n");
    writeText("in/_SUCCESS", "");

    assertThat(readEdges("in", "")).containsExactly("1>2");
  }

  private Storage createProxy(InvocationHandler handler) {
    return (Storage)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {Storage.class}, handler);
  }

  private void runShell(String command) throws Exception {
    assertThat(new ProcessBuilder("sh", "-c", command).directory(root.toFile()).start().waitFor())
        .isZero();
  }

  private String getLocation(String path) {
    return "file:" + root + "/" + path;
  }

  private void writeText(String path, String text) throws IOException {
    Files.writeString(createParents(path), text);
  }

  private void createLink(String path, String target) throws IOException {
    Files.createSymbolicLink(createParents(path), root.resolve(target));
  }

  private Path createParents(String path) throws IOException {
    Files.createDirectories(root.resolve(path).getParent());
    return root.resolve(path);
  }

  private List<String> readEdges(String input, String options) throws IOException {
    return RecordedGraph.readInput(storage, getLocation(input), options, 1 << 20).edges;
  }
}
