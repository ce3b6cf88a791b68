package org.lorvik.benchmarks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.cli.cluster.JavaCommands;
import org.lorvik.storage.Locations;
import picocli.CommandLine.Option;

/** Where the scoreboard and the goodput run execute their jobs, and with which versions. */
final class ClusterOptions {
  @Option(
      names = "--directory",
      required = true,
      description = "A local directory for event files, verified hashes and local clusters.")
  Path directory = Path.of("");

  @Option(
      names = "--location",
      description = "Storage for inputs and outputs. Default: --directory.")
  @Nullable String location;

  @Option(names = "--cluster", description = "A running cluster, instead of new local ones.")
  @Nullable Path cluster;

  @Option(names = "--workers", description = "A local cluster's worker count.")
  int workerCount = 4;

  @Option(
      names = "--launcher",
      paramLabel = "NAME=PATH",
      description = "The bin/lorvik of a version to time. Several alternate. Default: this one.")
  Map<String, Path> launcherPaths = new LinkedHashMap<>();

  @Option(names = "--runs", description = "How many times each job runs.")
  int runCount = 1;

  /** Returns the command prefix of each version, by name. */
  Map<String, List<String>> getLaunchers() {
    Map<String, List<String>> launchers = new LinkedHashMap<>();
    launcherPaths.forEach((name, path) -> launchers.put(name, List.of(path.toString())));
    return launchers.isEmpty() ? Map.of("current", getOwnLauncher()) : launchers;
  }

  static List<String> getOwnLauncher() {
    return JavaCommands.createCliCommand(List.of());
  }

  Path createDirectory() throws IOException {
    return Files.createDirectories(directory.toAbsolutePath());
  }

  String resolveLocation(String name) {
    return Locations.normalizeLocation(Objects.requireNonNullElse(location, directory.toString()))
        + "/"
        + name;
  }
}
