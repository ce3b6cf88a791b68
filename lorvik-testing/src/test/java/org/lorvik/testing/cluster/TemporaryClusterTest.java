package org.lorvik.testing.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.cluster.RunningCommand.runCommand;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.lorvik.cli.cluster.ClusterDirectory;
import org.lorvik.engine.process.ProcessIdentity;

/** A command without {@code --cluster} leaves no process or file behind, however it ends. */
final class TemporaryClusterTest {
  private static final Pattern CLUSTER_DIRECTORY = Pattern.compile("temporary cluster in (.*) \\(");

  @TempDir private Path directory;

  @Test
  void runsJobWithUnusualPathsAndRemovesCluster() throws Exception {
    Path output = directory.resolve("out put%20 $x");
    CommandResult result =
        runCommand(
                "run",
                "bfs",
                "--source",
                2,
                "--input",
                TestGraphs.writeTriangle(directory),
                "--output",
                output,
                "--workers",
                2)
            .requireSuccess();
    assertThat(new JobOutput(output).readValues()).isEqualTo(Map.of(1L, "2", 2L, "0", 3L, "1"));
    assertThat(result.stdout()).isEmpty();
    assertThat(getClusterDirectory(result.stderr())).doesNotExist();
  }

  @Test
  void interruptWithHdfsInputPrintsNoHadoopWarning() throws Exception {
    // No NameNode listens on this port, so the job is active when the signal arrives.
    String input = "hdfs://127.0.0.1:" + TestCluster.allocatePortRange() + "/edges";
    try (RunningCommand command =
        RunningCommand.startCommand(
            "run",
            "wcc",
            "--input",
            input,
            "--output",
            directory.resolve("output"),
            "--workers",
            1)) {
      command.awaitStderr("LOADING");
      Signal.INT.sendToProcess(command.getHandle().pid());
      CommandResult result = command.awaitExit();
      assertThat(result.exitCode()).isEqualTo(130);
      assertThat(result.stderr()).doesNotContain("\tat ", "WARN", "INFO");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"INT", "KILL"})
  void signalLeavesNothingBehind(Signal signal) throws Exception {
    Path output = Files.createDirectory(directory.resolve("output"));
    try (RunningCommand command =
        RunningCommand.startCommand(
            "run",
            TestGraphs.getEndlessArguments(),
            "--input",
            TestGraphs.writeTriangle(directory),
            "--output",
            output,
            "--workers",
            2)) {
      Path clusterDirectory = getClusterDirectory(command.awaitStderr("RUNNING"));
      List<ProcessIdentity> processes =
          command
              .getHandle()
              .descendants()
              .flatMap(child -> ProcessIdentity.findProcess(child.pid()).stream())
              .toList();
      assertThat(processes).as("a coordinator, two workers and the watchdog").hasSize(4);

      signal.sendToProcess(command.getHandle().pid());
      CommandResult result = command.awaitExit();
      if (signal == Signal.KILL) {
        Polling.waitUntil(
            "the processes exit", () -> processes.stream().noneMatch(ProcessIdentity::isAlive));
      }
      assertThat(result.exitCode()).isEqualTo(signal == Signal.INT ? 130 : 137);
      assertThat(result.stderr()).doesNotContain("\tat ");
      assertThat(processes).noneMatch(ProcessIdentity::isAlive);
      assertThat(clusterDirectory).doesNotExist();
      assertThat(output).isEmptyDirectory();
    }
  }

  @ParameterizedTest
  @CsvSource({"w1, the job needs at least 2", "c0, coordinator has exited"})
  void failsWithExitCauseWhenJobCannotResume(String processId, String expectedReason)
      throws Exception {
    try (RunningCommand command =
        RunningCommand.startCommand(
            "run",
            TestGraphs.getEndlessArguments(),
            "--input",
            TestGraphs.writeTriangle(directory),
            "--output",
            directory.resolve("output"),
            "--workers=2",
            "--min-workers=2")) {
      Path clusterDirectory = getClusterDirectory(command.awaitStderr("RUNNING"));
      new ClusterDirectory(clusterDirectory).findLiveProcesses().get(processId).sendKill();

      CommandResult result = command.awaitExit();

      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.stderr()).contains(expectedReason, processId + " exited with code 137");
      assertThat(clusterDirectory).doesNotExist();
    }
  }

  @Test
  void demoShowsIdenticalOutputAfterCrash() throws Exception {
    CommandResult result = runCommand("demo").requireSuccess();
    assertThat(result.stderr()).contains("Lost worker w1", "Recovered");
    assertThat(result.stdout()).contains("identical");
  }

  private static Path getClusterDirectory(String stderr) {
    return Path.of(CLUSTER_DIRECTORY.matcher(stderr).results().findFirst().orElseThrow().group(1));
  }
}
