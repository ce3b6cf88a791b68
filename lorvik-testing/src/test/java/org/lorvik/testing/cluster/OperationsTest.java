package org.lorvik.testing.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.cluster.InProcessCommand.runInProcess;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lorvik.algorithms.ConnectedComponents;
import org.lorvik.cli.cluster.ClusterFiles;
import org.lorvik.client.ClusterFile;
import org.lorvik.client.ClusterStatus;
import org.lorvik.client.JobRequest;
import org.lorvik.client.JobStatus;
import org.lorvik.client.LorvikClient;
import org.lorvik.storage.TemporaryNames;

/** An operator's commands, on a cluster with TLS. */
final class OperationsTest {
  @TempDir private static Path sharedDirectory;
  private static TestCluster cluster;

  @TempDir private Path directory;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.startCluster(sharedDirectory.resolve("cluster"), 1, "--threads", 1, "--tls");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void deletesGraphOnlyAfterItsJobsHaveEnded() throws Exception {
    Path graph = importGraph("graph");
    Path queuedGraph = importGraph("graph2");
    Path link = Files.createSymbolicLink(directory.resolve("link"), graph);
    assertThat(runInProcess("graph", "list", directory).requireSuccess().stdout())
        .containsPattern("3 +3 +1 +\\d+ +file:" + graph + "\n");
    assertThat(cluster.runOnCluster("graph", "list", "--json").stdout())
        .contains(queuedGraph.toString());

    String runningId =
        cluster.submitJob(link, directory.resolve("a"), TestGraphs.getEndlessArguments());
    String queuedId = cluster.submitJob(queuedGraph, directory.resolve("b"), "wcc");
    cluster.awaitStatus(runningId, status -> status.superstep() > 0);
    assertRefusesDeletion(graph, "in use by job " + runningId);
    assertRefusesDeletion(queuedGraph, "which is QUEUED");

    cluster.runOnCluster("job", "cancel", runningId).requireSuccess();
    cluster.awaitCompletion(queuedId);
    cluster.runOnCluster("graph", "delete", graph).requireSuccess();
    assertThat(graph).doesNotExist();
    assertThat(queuedGraph).isNotEmptyDirectory();
    assertThat(Files.readString(cluster.getDirectory().resolve("logs/c0.log")))
        .containsPattern("job=" + runningId + " epoch=[1-9]\\d* state=CANCELLED");
  }

  @Test
  void deletesGraphWithStringIds() throws Exception {
    Path graph = directory.resolve("graph");
    Path input = Files.writeString(directory.resolve("edges.txt"), "a b\nb c\n");
    cluster
        .runOnCluster(
            "import", "--input", input, "--output", graph, "--input-option", "id_type=string")
        .requireSuccess();
    runInProcess("graph", "delete", graph, "--no-cluster").requireSuccess();
    assertThat(graph).doesNotExist();
  }

  @Test
  void graphDeletionKeepsUncommittedFileOfAnotherWriter() throws Exception {
    Path graph = importGraph("graph");
    Path file = Files.createFile(graph.resolve(TemporaryNames.createName()));
    runInProcess("graph", "delete", graph, "--no-cluster").requireSuccess();
    assertThat(listFiles(graph)).containsExactly(graph, file);
  }

  @Test
  void deletesNothingButStoredGraphs() throws Exception {
    Path graph = importGraph("graph");
    Path notes = Files.writeString(graph.resolve("graph-notes.txt"), "text");
    assertRefusesDeletion(graph, "graph-notes.txt is not part of the stored graph");
    assertRefusesDeletion(directory, "not a stored graph");
    assertRefusesDeletion(notes, "not a stored graph");
    Files.delete(notes);
    Path output = Files.createDirectories(graph.resolve("layouts/wcc"));
    assertRefusesDeletion(graph, "layouts/wcc is not part of the stored graph");
    Files.delete(output);
    Path backup = Files.writeString(graph.resolve("layouts/backup.manifest"), "text");
    assertRefusesDeletion(graph, "backup.manifest is not part of the stored graph");
    Files.delete(backup);
    Files.writeString(graph.resolve("graph.manifest"), "another program's manifest");
    assertRefusesDeletion(graph, "graph.manifest");
  }

  @Test
  void refusesWorkerAndClientWithOtherSecret() throws Exception {
    ClusterFile file = ClusterFile.readFile(cluster.getDirectory());
    Path otherFile = directory.resolve("other.json");
    ClusterFiles.writeDocument(
        otherFile, ClusterFiles.createCluster(file.storage(), file.coordinators(), true, false));
    assertThat(runInProcess("job", "list", "--cluster", otherFile).stderr())
        .contains("secret is wrong");
    try (var _ =
        RunningCommand.startCommand(
            "worker", "--cluster", otherFile, "--data-directory", directory, "--threads", 1)) {
      Path log = cluster.getDirectory().resolve("logs/c0.log");
      Polling.waitUntil(
          "the coordinator refuses the worker",
          () -> Files.readString(log).contains("different cluster secret"));
      assertThat(cluster.listLiveWorkers())
          .extracting(ClusterStatus.Worker::id)
          .containsExactly("w0");
    }
  }

  @Test
  void printsLinkWithReadTokenInFragment() throws Exception {
    ClusterFile file = ClusterFile.readFile(cluster.getDirectory());
    String token = cluster.runOnCluster("cluster", "token").stdout();
    assertThat(token.strip()).isEqualTo(ClusterFile.deriveReadToken(file.secret()));
    assertThat(cluster.runOnCluster("cluster", "dashboard").stdout())
        .isEqualTo(
            "https://127.0.0.1:" + file.coordinators().getFirst().httpPort() + "/#token=" + token);
  }

  @Test
  void retainsLast200FinishedJobs() throws Exception {
    LorvikClient client = cluster.createClient();
    String runningId =
        cluster.submitJob(
            TestGraphs.writeTriangle(directory),
            directory.resolve("a"),
            TestGraphs.getEndlessArguments());
    List<String> ids = new ArrayList<>();
    for (int index = 0; index < 201; index++) {
      ids.add(
          client.submitJob(
              JobRequest.createRun(
                  ConnectedComponents.class.getName(), "/input", directory + "/b")));
      client.cancelJob(ids.getLast());
    }
    ids.set(0, runningId);
    assertThat(client.listJobs()).extracting(JobStatus::id).isEqualTo(ids);
    client.cancelJob(runningId);
  }

  private Path importGraph(String name) throws Exception {
    Path graph = directory.resolve(name);
    cluster
        .runOnCluster(
            "import",
            "--input",
            TestGraphs.writeTriangle(directory),
            "--output",
            graph,
            "--partitions",
            1)
        .requireSuccess();
    return graph;
  }

  private void assertRefusesDeletion(Path location, String expectedMessage) throws Exception {
    List<Path> files = listFiles(location);
    CommandResult result = cluster.runOnCluster("graph", "delete", location);
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.stderr()).contains(expectedMessage);
    assertThat(listFiles(location)).containsAll(files);
  }

  private static List<Path> listFiles(Path location) throws Exception {
    try (var paths = Files.walk(location, 1)) {
      return paths.toList();
    }
  }
}
