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
    name = "contract",
    description =
        "Merges the vertices that have the same host, domain or label. Drops self-loops, and sums"
            + " the weights of parallel edges.",
    footer = "%nExample:%n  lorvik graph contract pages --by host --output hosts")
final class ContractCommand implements Callable<Integer> {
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
      names = "--by",
      paramLabel = "UNIT",
      description = "host or domain, for ids that are URLs or host names.")
  private @Nullable String unit;

  @Option(
      names = "--mapping",
      paramLabel = "URI",
      converter = Converters.Location.class,
      description =
          "A text or Parquet table with a label for every id, such as an output of louvain.")
  private @Nullable String mapping;

  @Option(
      names = "--mapping-option",
      paramLabel = "KEY=VALUE",
      description = "How to read --mapping, such as value_columns=site. Repeatable.")
  private List<String> mappingOptions = new ArrayList<>();

  @Mixin private PartitionOptions partitions = new PartitionOptions();
  @Mixin private JobSubmitter submitter = new JobSubmitter();

  @Override
  public Integer call() throws IOException, InterruptedException {
    JobRequest request;
    if (unit != null && mapping == null) {
      UsageException.checkChoice("--by", unit, List.of("host", "domain"));
      UsageException.checkUsage(mappingOptions.isEmpty(), "--mapping-option requires --mapping");
      request = JobRequest.createContraction(graphLocation, unit, outputLocation);
    } else if (unit == null && mapping != null) {
      request =
          JobRequest.createMappedContraction(graphLocation, mapping, outputLocation)
              .setField(
                  "contract_graph.mapping.options",
                  InputOptions.parseOptions("--mapping-option", mappingOptions));
    } else {
      throw new UsageException("exactly one of --by and --mapping is required");
    }
    partitions.addFields(request, "contract_graph");
    submitter.submitJob(request, null, 1);
    return 0;
  }
}
