package org.lorvik.cli;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lorvik.client.JobRequest;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that describe a job's input. */
final class InputOptions {

  @Option(
      names = "--input",
      required = true,
      paramLabel = "URI",
      converter = Converters.Location.class,
      description =
          "A file, directory or glob of edges, such as lines 'source target [weight]', or a"
              + " stored graph.")
  String location = "";

  @Option(
      names = "--vertex-file",
      paramLabel = "URI",
      converter = Converters.Location.class,
      description = "Further vertex ids, one per line.")
  private String vertexFileLocation = "";

  @Option(names = "--undirected", description = "Each line is an edge in both directions.")
  private boolean isUndirected;

  @Option(names = "--reverse", description = "Reverse every edge.")
  private boolean isReversed;

  @Mixin private PartitionOptions partitions = new PartitionOptions();

  @Option(
      names = "--format",
      paramLabel = "NAME",
      description =
          "edges, snap, csv, tsv, adjacency, konect, mtx, dimacs, parquet or bvgraph. Default:"
              + " detected per file.")
  private @Nullable String format;

  @Option(
      names = "--filter",
      paramLabel = "CONDITION",
      description =
          "Read only the rows that satisfy a condition, such as 'nofollow!=true'. Repeatable.")
  private List<String> filters = new ArrayList<>();

  @Option(
      names = "--drop-duplicate-edges",
      description =
          "Keep one edge per source and target, with the smallest weight unless the input option"
              + " duplicate_weight is max or sum.")
  private boolean dropsDuplicateEdges;

  @Option(names = "--drop-self-loops", description = "Drop the edges from a vertex to itself.")
  private boolean dropsSelfLoops;

  @Option(
      names = "--max-bad-rows",
      paramLabel = "N",
      description = "Skip up to N malformed rows, such as those with a null id. Default: 0.")
  private long maxBadRowCount;

  @Option(
      names = "--input-option",
      paramLabel = "KEY=VALUE",
      description = "An option of the input's format. Repeatable.")
  private List<String> formatOptions = new ArrayList<>();

  /** Sets the input's fields under {@code path}. */
  void addFields(JobRequest request, String path) {
    partitions.addFields(request, path);
    Map<String, String> options = parseOptions("--input-option", formatOptions);
    if (format != null) {
      addOption(options, "format", format);
    }
    if (!filters.isEmpty()) {
      addOption(options, "filter", String.join(" and ", filters));
    }
    if (dropsDuplicateEdges) {
      addOption(options, "drop_duplicate_edges", "true");
    }
    if (dropsSelfLoops) {
      addOption(options, "drop_self_loops", "true");
    }
    UsageException.checkUsage(
        maxBadRowCount >= 0, "--max-bad-rows must not be negative, but is " + maxBadRowCount);
    if (maxBadRowCount > 0) {
      addOption(options, "max_bad_rows", Long.toString(maxBadRowCount));
    }
    request
        .setField(path + ".vertex_file_location", vertexFileLocation)
        .setField(path + ".undirected", isUndirected);
    if (isReversed) {
      request.setReverse(true);
    }
    if (!options.isEmpty()) {
      request.setField(path + ".options", options);
    }
  }

  /** Parses the KEY=VALUE {@code arguments} of {@code flag}, and refuses a key with two values. */
  static Map<String, String> parseOptions(String flag, List<String> arguments) {
    Map<String, String> options = new LinkedHashMap<>();
    for (String argument : arguments) {
      String[] keyAndValue = argument.split("=", 2);
      UsageException.checkUsage(
          keyAndValue.length == 2, flag + " must be KEY=VALUE, but is '" + argument + "'");
      String previous = options.put(keyAndValue[0], keyAndValue[1]);
      UsageException.checkUsage(
          previous == null || previous.equals(keyAndValue[1]),
          "%s sets %s to both '%s' and '%s'; give one value"
              .formatted(flag, keyAndValue[0], previous, keyAndValue[1]));
    }
    return options;
  }

  private static void addOption(Map<String, String> options, String name, String value) {
    UsageException.checkUsage(
        options.put(name, value) == null,
        "--%s and --input-option %s=... exclude each other"
            .formatted(name.replace('_', '-'), name));
  }
}
