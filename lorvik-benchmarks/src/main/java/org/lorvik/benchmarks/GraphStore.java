package org.lorvik.benchmarks;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.lorvik.client.JobRequest;
import org.lorvik.client.Sha256;

/** Generates and imports the graph, or reuses one whose name encodes the same options. */
record GraphStore(BenchmarkOptions options, BenchmarkCluster cluster, Report report) {
  /** Returns the directory of the stored graph. */
  Path prepareGraph() throws IOException, InterruptedException {
    Path parent =
        Objects.requireNonNullElse(options.directory, cluster.scratchDirectory).toAbsolutePath();
    String name = options.input == null ? formatGeneratedName() : computeInputName(options.input);
    Path graph =
        parent.resolve(
            name + "-p" + options.partitionCount + (options.isFromText ? ".imported" : ".graph"));
    if (options.input == null && !options.isFromText) {
      createIfAbsent(
          "generate_s",
          graph,
          createGeneration(graph)
              .setField("generate.stored_graph", true)
              .setField("generate.partition_count", options.partitionCount));
      return graph;
    }
    Path text =
        Objects.requireNonNullElse(options.input, parent.resolve(name + ".text")).toAbsolutePath();
    if (options.input == null && !isComplete(graph)) {
      createIfAbsent("generate_s", text, createGeneration(text));
    }
    createIfAbsent(
        "import_s",
        graph,
        JobRequest.createImport(text.toString(), graph.toString())
            .setField("import_graph.partition_count", options.partitionCount));
    return graph;
  }

  private String formatGeneratedName() {
    return "%s-v%d-e%d-s%d%s%s"
        .formatted(
            options.model,
            options.vertexCount,
            options.edgeCount,
            options.seed,
            options.isWeighted ? "-weighted" : "",
            options.hasShuffledIds ? "-shuffled" : "");
  }

  /** Returns a name that changes with any input file's path, size or modification time. */
  private static String computeInputName(Path input) throws IOException {
    StringBuilder listing = new StringBuilder();
    try (Stream<Path> files = Files.walk(input.toRealPath())) {
      for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
        listing.append(List.of(file, Files.size(file), Files.getLastModifiedTime(file)));
      }
    }
    return "input-"
        + Sha256.computeHex(listing.toString().getBytes(StandardCharsets.UTF_8)).substring(0, 16);
  }

  private JobRequest createGeneration(Path output) {
    return JobRequest.createGenerate(
            options.model, options.vertexCount, options.edgeCount, output.toString())
        .setField("generate.seed", options.seed)
        .setField("generate.weighted", options.isWeighted)
        .setField("generate.shuffled_ids", options.hasShuffledIds);
  }

  private void createIfAbsent(String metricName, Path output, JobRequest request)
      throws IOException, InterruptedException {
    System.err.println((isComplete(output) ? "Reusing " : "Creating ") + output);
    if (!isComplete(output)) {
      report.common.putNumber(metricName, cluster.runJob(request, null).trace().getJobSeconds());
    }
  }

  private static boolean isComplete(Path directory) {
    return Files.exists(directory.resolve("_SUCCESS"));
  }
}
