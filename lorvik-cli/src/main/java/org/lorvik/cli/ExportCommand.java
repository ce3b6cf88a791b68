package org.lorvik.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.lorvik.client.JobRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "export",
    description =
        "Writes a stored graph as an edge list, and shows the command that imports it again.",
    footer = "%nExample:%n  lorvik graph export hosts --output host-edges --output-format parquet")
final class ExportCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "GRAPH",
      converter = Converters.Location.class,
      description = "The stored graph, which is not changed.")
  private String graphLocation = "";

  @Option(
      names = "--output",
      required = true,
      paramLabel = "URI",
      converter = Converters.WritableLocation.class,
      description = "A new or empty directory for the part-* files.")
  private String outputLocation = "";

  @Option(
      names = "--output-format",
      paramLabel = "NAME",
      description = "tsv (default), csv or parquet.")
  private String outputFormat = "tsv";

  @Mixin private JobSubmitter submitter = new JobSubmitter();

  @Override
  public Integer call() throws IOException, InterruptedException {
    UsageException.checkChoice("--output-format", outputFormat, RunCommand.OUTPUT_FORMATS);
    submitter.submitJob(
        JobRequest.createExport(graphLocation, outputFormat, outputLocation), null, 1);
    return 0;
  }
}
