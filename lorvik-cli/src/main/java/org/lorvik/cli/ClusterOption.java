package org.lorvik.cli;

import java.nio.file.Path;
import org.lorvik.client.LorvikClient;
import picocli.CommandLine.Option;

/** The option of commands that address an existing cluster. */
final class ClusterOption {
  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "C",
      description = "A cluster's directory or its cluster file.")
  Path path = Path.of("");

  LorvikClient createClient() {
    return LorvikClient.forCluster(path);
  }
}
