package org.lorvik.testing.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.cluster.RunningCommand.runCommand;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.cli.cluster.ClusterDirectory;
import org.lorvik.client.ClusterFile;
import org.lorvik.client.ClusterStatus;
import org.lorvik.client.JobState;
import org.lorvik.client.JobStatus;
import org.lorvik.engine.process.ProcessIdentity;

/** Starting, stopping and restarting local clusters. */
final class ClusterLifecycleTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void restartResumesJobsEvenIfPortsAreTaken(int coordinatorCount) throws Exception {
    Path input = Files.write(directory.resolve("edges.txt"), TestGraphs.createLayeredEdges());
    List<Object> arguments = TestGraphs.getLayeredArguments("pagerank");
    try (TestCluster cluster =
        TestCluster.startCluster(
            directory.resolve("a cluster"),
            2,
            "--threads",
            2,
            "--coordinators",
            coordinatorCount)) {
      String expectedHash =
          cluster.runJob(input, directory.resolve("expected"), arguments).computeHash();
      String jobId =
          cluster.submitJob(
              input, directory.resolve("output"), arguments, "--min-superstep-ms", 150);
      cluster.awaitStatus(jobId, status -> status.superstep() >= 12);
      Collection<ProcessIdentity> processes = cluster.findLiveProcesses().values();
      cluster.sendSignal("w1", Signal.STOP);

      cluster.runOnCluster("cluster", "stop").requireSuccess();
      assertThat(processes).hasSize(2 + coordinatorCount).noneMatch(ProcessIdentity::isAlive);
      cluster.runOnCluster("cluster", "stop").requireSuccess();
      // In this JVM, a cached connection would make the client wait for a failover.
      assertThat(runCommand("job", "list", "--cluster", cluster.getDirectory()).stderr())
          .contains("no coordinator answers");

      List<ServerSocket> sockets = new ArrayList<>();
      try {
        for (ClusterFile.Coordinator member :
            ClusterFile.readFile(cluster.getDirectory()).coordinators()) {
          for (int port : List.of(member.httpPort(), member.raftPort(), member.workerPort())) {
            sockets.add(new ServerSocket(port, 1, InetAddress.getByName(member.host())));
          }
        }
        cluster.restartProcesses();
        cluster.awaitCompletion(jobId);
      } finally {
        for (ServerSocket socket : sockets) {
          socket.close();
        }
      }
      assertThat(new JobOutput(directory.resolve("output")).computeHash()).isEqualTo(expectedHash);
      assertThat(cluster.createClient().listJobs())
          .extracting(JobStatus::state)
          .containsExactly(JobState.COMPLETED, JobState.COMPLETED);
    }
  }

  @Test
  void startReplacesOnlyDeadProcessesAndAddedWorkersGetNewIds() throws Exception {
    try (TestCluster cluster = TestCluster.startCluster(directory.resolve("cluster"), 2)) {
      assertThat(
              Files.getPosixFilePermissions(cluster.getDirectory().resolve(ClusterFile.FILE_NAME)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
      ProcessIdentity survivor = cluster.findLiveProcesses().get("w0");
      cluster.sendSignal("c0", Signal.KILL);
      cluster.sendSignal("w1", Signal.KILL);
      cluster.restartProcesses();
      assertThat(cluster.listLiveWorkers())
          .extracting(ClusterStatus.Worker::pid)
          .containsExactly(survivor.pid(), cluster.findLiveProcesses().get("w1").pid());

      cluster.sendSignal("w1", Signal.KILL);
      cluster.addWorkers(2);
      assertThat(cluster.findLiveProcesses()).containsOnlyKeys("c0", "w0", "w2", "w3");
      assertThat(
              runCommand(
                      "cluster",
                      "start",
                      "--directory",
                      cluster.getDirectory(),
                      "--coordinators",
                      3)
                  .stderr())
          .contains("--coordinators 1, which cannot change to 3");
    }
  }

  @Test
  void startReportsDeadProcessWithItsLogAndStopsTheOthers() throws Exception {
    try (RunningCommand command =
        RunningCommand.startWithEnvironment(
            Map.of("LORVIK_WORKER_JAVA_OPTIONS", "-XX:+NoSuchFlag"),
            "cluster",
            "start",
            "--directory",
            directory,
            "--workers",
            1)) {
      CommandResult result = command.awaitExit();
      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.stderr()).contains("w0 exited", "NoSuchFlag");
      assertThat(new ClusterDirectory(directory).findLiveProcesses()).isEmpty();
    }
  }

  @Test
  void interruptCancelsForegroundJobButNotAwaitedJob() throws Exception {
    Path input = TestGraphs.writeTriangle(directory);
    try (TestCluster cluster = TestCluster.startCluster(directory.resolve("cluster"), 1)) {
      interruptWhenRunning(
          "run",
          TestGraphs.getEndlessArguments(),
          "--input",
          input,
          "--output",
          directory.resolve("a"),
          "--cluster",
          cluster.getDirectory());
      String jobId =
          cluster.submitJob(input, directory.resolve("b"), TestGraphs.getEndlessArguments());
      interruptWhenRunning("job", "wait", jobId, "--cluster", cluster.getDirectory());
      assertThat(cluster.createClient().listJobs())
          .extracting(JobStatus::state)
          .containsExactly(JobState.CANCELLED, JobState.RUNNING);
    }
  }

  @Test
  void foregroundProcessesFormClusterFromFile() throws Exception {
    // Takes free ports from a stopped cluster.
    Path file = directory.resolve("cluster/cluster.json");
    TestCluster.startCluster(directory.resolve("cluster"), 1, "--tls").close();
    assertThat(ClusterFile.readFile(file).tls()).isTrue();
    try (var _ =
            RunningCommand.startCommand(
                "coordinator",
                "--cluster",
                file,
                "--id",
                "c0",
                "--data-directory",
                directory.resolve("cluster/coordinators/c0"));
        var _ =
            RunningCommand.startCommand(
                "worker",
                "--cluster",
                file,
                "--data-directory",
                directory.resolve("worker"),
                "--threads",
                2)) {
      Polling.waitUntil(
          "the coordinator answers",
          () ->
              InProcessCommand.runInProcess("cluster", "status", "--cluster", file).exitCode()
                  == 0);
      runCommand(
              "run",
              "wcc",
              "--input",
              TestGraphs.writeTriangle(directory),
              "--output",
              directory.resolve("output"),
              "--cluster",
              file)
          .requireSuccess();
      assertThat(new JobOutput(directory.resolve("output")).readValues())
          .isEqualTo(Map.of(1L, "1", 2L, "1", 3L, "1"));
    }
  }

  private static void interruptWhenRunning(Object... arguments) throws Exception {
    try (RunningCommand command = RunningCommand.startCommand(arguments)) {
      command.awaitStderr("RUNNING");
      Signal.INT.sendToProcess(command.getHandle().pid());
      assertThat(command.awaitExit().exitCode()).isEqualTo(130);
    }
  }
}
