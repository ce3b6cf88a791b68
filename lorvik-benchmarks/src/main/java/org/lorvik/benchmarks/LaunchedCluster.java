package org.lorvik.benchmarks;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lorvik.client.ClusterStatus;
import org.lorvik.client.JobState;
import org.lorvik.client.JobStatus;
import org.lorvik.client.Json;
import org.lorvik.client.LorvikException;

/** A cluster that is used through a launcher, so that it can be of any Lorvik version. */
final class LaunchedCluster implements AutoCloseable {
  private final List<String> launcher;
  private final Path clusterPath;
  // Null for a given cluster, which keeps running.
  private @Nullable Thread shutdownHook;

  /** Uses the given cluster of {@code options}, or starts a local one. */
  LaunchedCluster(List<String> launcher, ClusterOptions options) throws IOException {
    this.launcher = launcher;
    if (options.cluster != null) {
      this.clusterPath = options.cluster;
      return;
    }
    this.clusterPath = Files.createTempDirectory(options.createDirectory(), "cluster-");
    shutdownHook = new Thread(this::deleteCluster);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    runLauncher(
        List.of("cluster", "start", "--workers=" + options.workerCount),
        "--directory=" + clusterPath);
  }

  /** Runs a command with {@code --cluster}, and returns its standard output. */
  String runCommand(List<String> arguments) {
    return runLauncher(arguments, "--cluster=" + clusterPath);
  }

  /** Returns the id of the job that a {@code run}, {@code import} or {@code generate} starts. */
  String submitJob(List<String> arguments, String outputLocation) {
    List<String> command = new ArrayList<>(arguments);
    command.addAll(List.of("--output=" + outputLocation, "--detach"));
    return runCommand(command).strip();
  }

  /** Waits for the job's completion, and writes its events to {@code eventFile}. */
  JobStatus awaitJob(String jobId, Path eventFile) throws IOException {
    Files.writeString(eventFile, runCommand(List.of("job", "events", jobId, "--json", "--follow")));
    JobStatus status = getJobStatus(jobId);
    if (status.state() != JobState.COMPLETED) {
      throw new LorvikException("job " + jobId + " is " + status.state() + ": " + status.reason());
    }
    return status;
  }

  JobStatus getJobStatus(String jobId) {
    return Json.GSON.fromJson(
        runCommand(List.of("job", "status", jobId, "--json")), JobStatus.class);
  }

  ClusterStatus getClusterStatus() {
    return Json.GSON.fromJson(
        runCommand(List.of("cluster", "status", "--json")), ClusterStatus.class);
  }

  @Override
  public void close() {
    if (shutdownHook != null) {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
      deleteCluster();
    }
  }

  /** Runs a program, and returns its standard output. Throws unless it exits with 0. */
  static String runProgram(List<String> command) {
    try {
      Process process =
          new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      int exitCode = process.onExit().join().exitValue();
      if (exitCode != 0) {
        throw new LorvikException(String.join(" ", command) + " exited with " + exitCode);
      }
      return output;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private String runLauncher(List<String> arguments, String clusterOption) {
    List<String> command = new ArrayList<>(launcher);
    command.addAll(arguments);
    command.add(clusterOption);
    return runProgram(command);
  }

  private void deleteCluster() {
    runCommand(List.of("cluster", "stop"));
    try {
      BenchmarkCluster.deleteDirectory(clusterPath);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
