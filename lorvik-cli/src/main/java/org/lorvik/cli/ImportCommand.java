package org.lorvik.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.lorvik.client.JobRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "import",
    description =
        "Converts an edge list to a stored graph, which jobs load without parsing, or filters or"
            + " repartitions a stored graph.",
    footer = "%nExample:%n  lorvik import --input edges.txt.gz --output graph")
final class ImportCommand implements Callable<Integer> {
  @Mixin private InputOptions input = new InputOptions();

  @Option(
      names = "--output",
      required = true,
      paramLabel = "GRAPH",
      converter = Converters.WritableLocation.class,
      description = "A new or empty directory for the graph.")
  private String outputLocation = "";

  @Mixin private JobSubmitter submitter = new JobSubmitter();

  @Override
  public Integer call() throws IOException, InterruptedException {
    JobRequest request = JobRequest.createImport(input.location, outputLocation);
    input.addFields(request, "import_graph");
    submitter.submitJob(request, null, 1);
    return 0;
  }
}
