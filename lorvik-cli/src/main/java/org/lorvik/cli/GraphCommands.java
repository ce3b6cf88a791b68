package org.lorvik.cli;

import static org.lorvik.cli.UsageException.checkUsage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lorvik.client.JobState;
import org.lorvik.client.JobStatus;
import org.lorvik.client.Json;
import org.lorvik.client.LorvikClient;
import org.lorvik.client.LorvikException;
import org.lorvik.engine.job.ResolvedLocations;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.RoutingStorage;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "graph",
    description = "Lists, derives, exports and deletes stored graphs.",
    subcommands = {ContractCommand.class, UpdateCommand.class, ExportCommand.class},
    synopsisSubcommandLabel = "COMMAND")
final class GraphCommands {
  @Command(name = "list", description = "Lists stored graphs with their sizes.")
  int listGraphs(
      @Parameters(
              paramLabel = "URI",
              arity = "0..1",
              converter = Converters.Location.class,
              description = "A stored graph, or a directory that contains some.")
          @Nullable String directory,
      @Option(
              names = "--cluster",
              paramLabel = "C",
              description = "List the graphs that this cluster's retained jobs read or wrote.")
          @Nullable Path cluster,
      @Option(names = "--json", description = "Print JSON.") boolean isJson)
      throws IOException, InterruptedException {
    checkUsage(directory != null || cluster != null, "a URI or --cluster is required");
    Set<String> locations = new TreeSet<>();
    // The locations of a job that has failed may be invalid.
    listJobs(cluster).stream()
        .filter(job -> job.state() != JobState.FAILED || job.vertexCount() > 0)
        .flatMap(GraphCommands::getLocations)
        .forEach(locations::add);
    List<GraphDirectory.Summary> graphs = new ArrayList<>();
    int exitCode = 0;
    try (RoutingStorage storage = new RoutingStorage()) {
      if (directory != null) {
        if (storage.getStatus(directory).isEmpty()) {
          throw new LorvikException(directory + " does not exist");
        }
        locations.add(directory);
        storage.listDirectory(directory).stream()
            .filter(FileStatus::isDirectory)
            .forEach(child -> locations.add(child.location()));
      }
      for (String location : locations) {
        GraphDirectory graph = new GraphDirectory(storage, location);
        try {
          if (graph.hasManifest()) {
            graphs.add(graph.readSummary());
          }
        } catch (IOException exception) {
          System.err.println("lorvik: " + exception.getMessage());
          exitCode = 1;
        }
      }
    }
    System.out.println(isJson ? Json.GSON.toJson(graphs) : StatusText.formatGraphs(graphs));
    return exitCode;
  }

  @Command(name = "delete", description = "Deletes a stored graph that no unfinished job uses.")
  void deleteGraph(
      @Parameters(
              paramLabel = "GRAPH",
              converter = Converters.Location.class,
              description = "The stored graph.")
          String location,
      @Option(
              names = "--cluster",
              paramLabel = "C",
              description = "The cluster whose queued and running jobs are checked.")
          @Nullable Path cluster,
      @Option(names = "--no-cluster", description = "Check no cluster's jobs.")
          boolean skipsJobCheck)
      throws IOException, InterruptedException {
    checkUsage(
        (cluster == null) == skipsJobCheck,
        "exactly one of --cluster and --no-cluster is required");
    try (RoutingStorage storage = new RoutingStorage()) {
      String resolvedLocation = storage.resolveLocation(location);
      for (JobStatus job : listJobs(cluster)) {
        if (!job.state().isTerminal() && usesDirectory(storage, job, resolvedLocation)) {
          throw new LorvikException(
              "%s is in use by job %s, which is %s".formatted(location, job.id(), job.state()));
        }
      }
      new GraphDirectory(storage, storage.followLinks(location)).deleteGraph();
    }
    System.err.println("Deleted " + location);
  }

  private static boolean usesDirectory(RoutingStorage storage, JobStatus job, String directory)
      throws IOException {
    try {
      return ResolvedLocations.resolveLocations(storage, job.output(), listInputs(job))
          .overlapsDirectory(directory);
    } catch (IOException exception) {
      throw new IOException(
          "cannot check whether job %s uses the graph: %s; wait for that job, or pass --no-cluster to skip the check"
              .formatted(job.id(), exception.getMessage()),
          exception);
    }
  }

  private static List<JobStatus> listJobs(@Nullable Path cluster) throws InterruptedException {
    return cluster == null ? List.of() : LorvikClient.forCluster(cluster).listJobs();
  }

  private static Stream<String> getLocations(JobStatus job) {
    return Stream.concat(Stream.ofNullable(job.input()), Stream.of(job.output()));
  }

  private static List<String> listInputs(JobStatus job) {
    return Stream.concat(
            Stream.ofNullable(job.input()),
            Stream.of(
                    "vertex_file_location",
                    "input.vertex_file_location",
                    "program.source_file.location",
                    "program.vertex_values.location",
                    "mapping.location",
                    "add_edges.location",
                    "remove_edges.location")
                .map(path -> job.options().getOrDefault(path, "")))
        .toList();
  }
}
