package org.lorvik.cli;

import static org.lorvik.cli.UsageException.checkChoice;
import static org.lorvik.cli.UsageException.checkUsage;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.lorvik.client.JobRequest;
import org.lorvik.engine.job.TopValues;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "run",
    description = "Runs a built-in algorithm, or a vertex program from a jar.",
    customSynopsis = {
      "lorvik run ALGORITHM --input URI --output URI [OPTIONS]",
      "       lorvik run --jar FILE --class NAME [--param KEY=VALUE]... --input URI --output URI"
          + " [OPTIONS]"
    },
    footer = "%nExample:%n  lorvik run pagerank --input edges.txt --output ranks --iterations 20")
final class RunCommand implements Callable<Integer> {
  private static final List<String> ROUTINGS = List.of("auto", "direct", "grid");
  private static final List<String> DELIVERIES = List.of("auto", "early", "late");
  static final List<String> OUTPUT_FORMATS = List.of("tsv", "csv", "parquet");

  @Mixin private InputOptions input = new InputOptions();

  @Option(
      names = "--output",
      required = true,
      paramLabel = "URI",
      converter = Converters.WritableLocation.class,
      description = "A new or empty directory for part-* files with one row per vertex.")
  private String outputLocation = "";

  @Option(
      names = "--output-format",
      paramLabel = "NAME",
      description = "tsv (default), csv or parquet.")
  private String outputFormat = "tsv";

  @Option(
      names = "--top",
      paramLabel = "N",
      converter = Converters.NonNegativeInteger.class,
      description =
          "Show the N vertices with the largest values, at most " + TopValues.MAX_COUNT + ".")
  private int topCount;

  @Mixin private ProgramOptions program = new ProgramOptions();

  @Option(
      names = "--checkpoint-interval",
      paramLabel = "N",
      converter = Converters.NonNegativeInteger.class,
      description =
          "Supersteps between checkpoints; 0 turns checkpoints and the message log off. Default:"
              + " automatic, from the predicted redo time and the measured cost of a checkpoint.")
  private @Nullable Integer checkpointInterval;

  @Option(
      names = "--peer-checkpoint-interval",
      paramLabel = "N",
      converter = Converters.NonNegativeInteger.class,
      description =
          "Supersteps between checkpoints on other workers; 0 keeps checkpoints only in storage."
              + " Default: automatic, or 0 with --checkpoint-interval.")
  private @Nullable Integer peerCheckpointInterval;

  @Option(
      names = "--recovery-strategy",
      paramLabel = "NAME",
      description = "planned (default), standby, even-scatter, one-replacement or global-rollback.")
  private String recoveryStrategy = "planned";

  @Option(
      names = "--routing",
      paramLabel = "NAME",
      description = "auto (default), or direct or grid for tests and comparisons.")
  private String routing = "auto";

  @Option(
      names = "--delivery",
      paramLabel = "NAME",
      description = "auto (default), early to send during the compute, or late to send after it.")
  private String delivery = "auto";

  @Option(
      names = "--min-workers",
      paramLabel = "N",
      converter = Converters.PositiveInteger.class,
      description = "Pause while fewer workers are alive. Default: 1.")
  private int minWorkerCount = 1;

  @Option(
      names = "--min-superstep-ms",
      paramLabel = "MS",
      converter = Converters.NonNegativeInteger.class,
      description = "Stretch every superstep to MS, for fault drills and demos.")
  private int minSuperstepMillis;

  @Mixin private JobSubmitter submitter = new JobSubmitter();

  @Override
  public Integer call() throws IOException, InterruptedException {
    submitter.submitJob(createRequest(), program.jar, minWorkerCount);
    return 0;
  }

  JobRequest createRequest() throws IOException {
    checkChoice("--recovery-strategy", recoveryStrategy, JobRequest.RECOVERY_STRATEGIES);
    checkChoice("--routing", routing, ROUTINGS);
    checkChoice("--delivery", delivery, DELIVERIES);
    checkChoice("--output-format", outputFormat, OUTPUT_FORMATS);
    checkUsage(
        topCount <= TopValues.MAX_COUNT,
        "--top must be at most " + TopValues.MAX_COUNT + ", but is " + topCount);
    JobRequest request = program.createRequest(input.location, outputLocation);
    input.addFields(request, "run.input");
    if (peerCheckpointInterval != null) {
      request.setField("run.peer_checkpoint_interval", peerCheckpointInterval);
    }
    if (checkpointInterval != null) {
      request.setField("run.checkpoint_interval", checkpointInterval);
    }
    return request
        .setField("run.output_format", outputFormat)
        .setField("run.top_count", topCount)
        .setRecoveryStrategy(recoveryStrategy)
        .setField("run.routing", routing.toUpperCase(Locale.ROOT))
        .setField("run.delivery", "DELIVERY_" + delivery.toUpperCase(Locale.ROOT))
        .setField("run.min_workers", minWorkerCount)
        .setField("run.min_superstep_ms", minSuperstepMillis);
  }
}
