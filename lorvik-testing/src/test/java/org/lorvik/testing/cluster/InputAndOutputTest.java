package org.lorvik.testing.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.lorvik.testing.cluster.TestGraphs.DATA_DIRECTORY;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lorvik.client.JobStatus;
import org.lorvik.storage.TemporaryNames;

/** Runs the published files, string ids and the output options through the command line. */
final class InputAndOutputTest {
  @TempDir private static Path sharedDirectory;
  private static TestCluster cluster;

  @TempDir private Path directory;
  private int jobCount;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.startCluster(sharedDirectory.resolve("cluster"), 3, "--threads", 2);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "real/wiki-Vote.txt, wcc, 7115, 103689, integer",
    "real/foodweb-baydry.konect, wcc, 128, 2137, integer",
    "real/chesapeake.mtx, wcc, 39, 340, integer",
    "real/chesapeake.mtx, wcc --undirected, 39, 340, integer",
    "real/rome99.gr, wcc, 3353, 8870, integer",
    "real/flights-airport.csv, wcc, 305, 5366, string",
    "cnr-2000/cnr-2000.graph, pagerank --iterations 1, 325557, 3216152, integer",
  })
  void loadsPublishedFile(
      String name, String arguments, long vertexCount, long edgeCount, String idType)
      throws Exception {
    Path input = DATA_DIRECTORY.resolve(name);
    assumeTrue(Files.exists(input), input + " is missing");
    JobStatus status = runJob(input, List.of(arguments.split(" ", -1)));
    assertThat(status.vertexCount()).isEqualTo(vertexCount);
    assertThat(status.edgeCount()).isEqualTo(edgeCount);
    assertThat(status.summary()).containsEntry("id_type", idType);
    assertThat(readLines()).hasSize((int) vertexCount);
  }

  @Test
  void summarizesHowTheInputWasRead() throws Exception {
    Path input = Files.createDirectory(directory.resolve("user=1"));
    Files.writeString(input.resolve("part.csv"), "to,from,cost\n2,1,5\n");
    Path vertices = Files.writeString(directory.resolve("vertices"), "3\n");
    assertThat(runJob(input, "wcc", "--vertex-file", vertices).summary())
        .containsEntry("input_format", "csv")
        .containsEntry("input_header", "to, from, cost")
        .containsEntry(
            "input_columns",
            "source = from (column 2), target = to (column 1), weight = cost (column 3)")
        .containsEntry("input_direction", "directed")
        .containsEntry("input_ignored_keys", "user")
        .containsEntry("vertex_file_columns", "id = column 1");
  }

  @Test
  void joinsSourceFileAndEarlierOutputByUrl() throws Exception {
    String links = "a.org b.org\nb.org c.org\nc.org a.org\n";
    Path first = Files.writeString(directory.resolve("first"), links + "old.org a.org\n");
    Path second = Files.writeString(directory.resolve("second"), links + "new.org a.org\n");
    Path seeds = Files.writeString(directory.resolve("seeds"), "url\nx.org\nb.org\n");
    List<Object> arguments =
        List.of("pagerank", "--tolerance", 1e-9, "--source-file", seeds, "--skip-missing-sources");
    runJob(first, arguments, "--output-format", "parquet");

    JobStatus status =
        runJob(second, arguments, "--vertex-values", getOutput().directory(), "--top", 1);

    assertThat(status.top().getFirst().id()).isEqualTo("b.org");
    assertThat(status.summary())
        .containsEntry("iterations", "1")
        .containsEntry("source_count", "1")
        .containsEntry("missing_source_examples", "'x.org'")
        .containsEntry("vertices_with_values", "3")
        .containsEntry("vertices_without_values", "1")
        .containsEntry("unmatched_row_examples", "'old.org'");
  }

  @Test
  void keepsUncommittedFileOfAnotherWriter() throws Exception {
    Path input = Files.writeString(directory.resolve("edges.txt"), "1 2\n");
    Path file = Files.createFile(directory.resolve(TemporaryNames.createName()));
    runJob(input, "wcc");
    assertThat(file).exists();
  }

  @Test
  void ordersAndSpellsUnsignedIds() throws Exception {
    String middleId = "9223372036854775808";
    String maxId = "18446744073709551615";
    Path input = Files.createDirectory(directory.resolve("edges"));
    Path smallIds = Files.writeString(input.resolve("a"), "0 1\n");
    Files.writeString(input.resolve("b"), maxId + " " + middleId + "\n" + maxId + " 7\n");
    Path graph = directory.resolve("graph");
    cluster.runOnCluster("import", "--input", input, "--output", graph, "--partitions", 3);

    JobStatus status = runJob(graph, "wcc", "--top", 2);
    assertThat(status.summary()).containsEntry("id_type", "unsigned");
    assertThat(status.top())
        .containsExactly(new JobStatus.Row("7", "7"), new JobStatus.Row(middleId, "7"));
    assertThat(readLines())
        .containsExactly("0\t0", "1\t0", "7\t7", middleId + "\t7", maxId + "\t7");
    runJob(graph, "cdlp", "--iterations", 1);
    assertThat(readLines()).endsWith(middleId + "\t" + maxId, maxId + "\t7");

    Path vertices = Files.writeString(directory.resolve("vertices"), "0\n" + maxId + "\n");
    runJob(smallIds, "bfs", "--vertex-file", vertices, "--source", "0," + maxId);
    assertThat(readLines()).containsExactly("0\t0", "1\t1", maxId + "\t0");
  }

  @Test
  void restoresStringIdsAndLabels() throws Exception {
    Path input =
        Files.writeString(
            directory.resolve("edges.csv"),
            """
            source,target,weight
            b,"a,1",1
            b,é,3
            "a,1",é,1
            y,"x""2",1
            """);
    runJob(input, "wcc", "--partitions", 3, "--output-format", "csv");
    assertThat(readLines())
        .filteredOn(line -> !line.equals("id,value"))
        .containsExactly(
            "\"a,1\",\"a,1\"", "b,\"a,1\"", "\"x\"\"2\",\"x\"\"2\"", "y,\"x\"\"2\"", "é,\"a,1\"");

    runJob(input, "sssp", "--source", "a\\,1,y");
    assertThat(readLines())
        .containsExactly("a,1\t0.0", "b\tInfinity", "x\"2\t1.0", "y\t0.0", "é\t1.0");

    JobStatus status =
        runJob(
            input,
            "pagerank",
            "--source",
            "b,b",
            "--weighted",
            "--damping",
            0.5,
            "--param",
            "iterations=1",
            "--top",
            3,
            "--output-format",
            "parquet");
    assertThat(status.top())
        .containsExactly(
            new JobStatus.Row("b", "0.5"),
            new JobStatus.Row("é", "0.375"),
            new JobStatus.Row("a,1", "0.125"));
    assertThat(getOutput().listPartFiles()).singleElement().asString().endsWith(".parquet");
    assertThat(cluster.runOnCluster("job", "status", status.id()).stdout())
        .containsPattern("top_3 +a,1 +0.125");
  }

  @Test
  void topValuesMatchTheOutputAfterACrash() throws Exception {
    Path text =
        Files.write(
            directory.resolve("edges.txt"),
            IntStream.range(0, 3000)
                .mapToObj(index -> "v/" + index % 500 + " v/" + index * index % 701)
                .toList());
    Path graph = directory.resolve("graph");
    cluster
        .runOnCluster("import", "--input", text, "--output", graph, "--partitions", 12)
        .requireSuccess();
    List<Object> arguments =
        List.of("pagerank", "--iterations", 25, "--source", "v/1,v/7", "--top", 600);
    JobStatus expected = runJob(graph, arguments);
    List<JobStatus.Row> rows =
        readLines().stream()
            .map(line -> line.split("\t", -1))
            .map(fields -> new JobStatus.Row(fields[0], fields[1]))
            .sorted(Comparator.comparingDouble(row -> -Double.parseDouble(row.value())))
            .limit(600)
            .toList();
    assertThat(expected.top()).hasSize(600).isEqualTo(rows);
    assertThat(graph.resolve("layouts").toFile().list())
        .allMatch(name -> name.startsWith("out-combined"));

    Path output = directory.resolve("recovered");
    String jobId =
        cluster.submitJob(text, output, arguments, "--partitions", 12, "--min-superstep-ms", 80);
    JobStatus running = cluster.awaitStatus(jobId, status -> status.superstep() >= 3);
    cluster.destroyProcess(running.partitions().getFirst().worker());

    assertThat(cluster.awaitCompletion(jobId).top()).isEqualTo(rows);
    assertThat(new JobOutput(output).computeHash()).isEqualTo(getOutput().computeHash());
    assertThat(cluster.runOnCluster("job", "events", jobId, "--json").stdout())
        .contains("recovery_completed");
  }

  private JobStatus runJob(Path input, Object... arguments) throws Exception {
    jobCount++;
    return cluster.awaitCompletion(cluster.submitJob(input, getOutput().directory(), arguments));
  }

  private JobOutput getOutput() {
    return new JobOutput(directory.resolve("output-" + jobCount));
  }

  private List<String> readLines() throws IOException {
    List<String> lines = new ArrayList<>();
    for (Path file : getOutput().listPartFiles()) {
      lines.addAll(Files.readAllLines(file));
    }
    return lines;
  }
}
