package org.lorvik.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.lorvik.client.JobRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "update",
    description = "Writes a copy of a stored graph with edges removed and then added.",
    footer =
        "%nExample:%n  lorvik graph update monday --add-edges new --remove-edges gone --output"
            + " tuesday")
final class UpdateCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "GRAPH",
      converter = Converters.Location.class,
      description = "The stored graph, which is not changed.")
  private String graphLocation = "";

  @Option(
      names = "--output",
      required = true,
      paramLabel = "GRAPH",
      converter = Converters.WritableLocation.class,
      description = "A new or empty directory for the result.")
  private String outputLocation = "";

  @Option(
      names = "--add-edges",
      paramLabel = "URI",
      converter = Converters.Location.class,
      description = "The edges to add, in any input format. Their new ids become vertices.")
  private @Nullable String addedEdges;

  @Option(
      names = "--add-edges-option",
      paramLabel = "KEY=VALUE",
      description = "An input option for --add-edges, such as 'filter=nofollow!=true'. Repeatable.")
  private List<String> addedEdgesOptions = new ArrayList<>();

  @Option(
      names = "--remove-edges",
      paramLabel = "URI",
      converter = Converters.Location.class,
      description = "Remove every edge with one of these sources and targets. Vertices stay.")
  private @Nullable String removedEdges;

  @Option(
      names = "--remove-edges-option",
      paramLabel = "KEY=VALUE",
      description = "An input option for --remove-edges. Repeatable.")
  private List<String> removedEdgesOptions = new ArrayList<>();

  @Option(
      names = "--drop-duplicate-edges",
      description = "Keep one edge per source and target in the result.")
  private boolean dropsDuplicateEdges;

  @Option(
      names = "--duplicate-weight",
      paramLabel = "RULE",
      description = "The weight of that edge: min (default), max or sum.")
  private @Nullable String duplicateWeight;

  @Option(
      names = "--drop-self-loops",
      description = "Drop the result's edges from a vertex to itself.")
  private boolean dropsSelfLoops;

  @Mixin private JobSubmitter submitter = new JobSubmitter();

  @Override
  public Integer call() throws IOException, InterruptedException {
    UsageException.checkUsage(
        addedEdges != null || removedEdges != null, "--add-edges or --remove-edges is required");
    UsageException.checkUsage(
        addedEdges != null || addedEdgesOptions.isEmpty(),
        "--add-edges-option requires --add-edges");
    UsageException.checkUsage(
        removedEdges != null || removedEdgesOptions.isEmpty(),
        "--remove-edges-option requires --remove-edges");
    JobRequest request = JobRequest.createUpdate(graphLocation, outputLocation);
    if (addedEdges != null) {
      request.setAddedEdges(
          addedEdges, InputOptions.parseOptions("--add-edges-option", addedEdgesOptions));
    }
    if (removedEdges != null) {
      request.setRemovedEdges(
          removedEdges, InputOptions.parseOptions("--remove-edges-option", removedEdgesOptions));
    }
    if (dropsDuplicateEdges) {
      request.setField("update_graph.options.drop_duplicate_edges", "true");
    }
    if (duplicateWeight != null) {
      UsageException.checkChoice(
          "--duplicate-weight", duplicateWeight, List.of("min", "max", "sum"));
      UsageException.checkUsage(
          dropsDuplicateEdges, "--duplicate-weight requires --drop-duplicate-edges");
      request.setField("update_graph.options.duplicate_weight", duplicateWeight);
    }
    if (dropsSelfLoops) {
      request.setField("update_graph.options.drop_self_loops", "true");
    }
    submitter.submitJob(request, null, 1);
    return 0;
  }
}
