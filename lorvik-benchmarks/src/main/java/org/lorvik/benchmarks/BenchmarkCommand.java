package org.lorvik.benchmarks;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.lorvik.client.LorvikException;
import org.lorvik.formats.input.InvalidInputException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The entry point of bin/lorvik-benchmark. */
@Command(
    name = "lorvik-benchmark",
    description =
        "Times jobs on a local cluster, without and with a crash, and checks the answers.",
    showDefaultValues = true,
    sortOptions = false)
public final class BenchmarkCommand implements Callable<Integer> {
  @Mixin private BenchmarkOptions options = new BenchmarkOptions();

  @Mixin private Report report;

  @Option(
      names = "--events",
      arity = "2..*",
      paramLabel = "FILE",
      description =
          "Run nothing, and analyse files from 'job events --json': a failure-free job, then jobs"
              + " with faults. Files whose names agree up to the first dot form a series.")
  private @Nullable List<Path> eventFiles;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean showsHelp;

  private BenchmarkCommand(PrintWriter output) {
    this.report = new Report(output);
  }

  public static void main(String[] arguments) {
    System.exit(runCommand(new PrintWriter(System.out, true, StandardCharsets.UTF_8), arguments));
  }

  /** Returns 0 for success, 1 for a wrong answer or another failure, and 2 for bad usage. */
  static int runCommand(PrintWriter output, String... arguments) {
    return new CommandLine(new BenchmarkCommand(output))
        .addSubcommand(new ScoreboardCommand(new Report(output)))
        .addSubcommand(new GoodputCommand(new Report(output)))
        .setExecutionExceptionHandler((failure, _, _) -> reportFailure(failure))
        .setCaseInsensitiveEnumValuesAllowed(true)
        .execute(arguments);
  }

  @Override
  public Integer call() throws InterruptedException {
    try {
      options.validateOptions();
    } catch (IllegalArgumentException exception) {
      System.err.println("lorvik-benchmark: " + exception.getMessage());
      return 2;
    }
    try {
      if (eventFiles == null) {
        runJobs();
      } else {
        analyzeFiles(eventFiles);
      }
      report.printSummary();
    } catch (LorvikException | InvalidInputException | IOException | AssertionError failure) {
      // The harness reports a failed command as an AssertionError.
      return reportFailure(failure);
    }
    return 0;
  }

  private static int reportFailure(Throwable failure) {
    boolean hasCompleteMessage =
        failure instanceof LorvikException
            || failure instanceof InvalidInputException
            || failure instanceof AssertionError;
    System.err.println(
        "lorvik-benchmark: " + (hasCompleteMessage ? failure.getMessage() : failure));
    return 1;
  }

  private void runJobs() throws IOException, InterruptedException {
    try (BenchmarkCluster cluster = new BenchmarkCluster(options)) {
      cluster.startProcesses();
      Path graph = new GraphStore(options, cluster, report).prepareGraph();
      Benchmark benchmark = new Benchmark(options, cluster, graph, report);
      for (String algorithm : options.algorithms) {
        benchmark.measureAlgorithm(algorithm);
      }
    }
  }

  private void analyzeFiles(List<Path> files) throws IOException {
    JobTrace failureFree = JobTrace.readFile(files.getFirst());
    report.addSummary("failure_free", failureFree.computeMetrics());
    Map<String, CrashSeries> seriesByName = new LinkedHashMap<>();
    for (Path file : files.subList(1, files.size())) {
      JobTrace trace = JobTrace.readFile(file);
      if (trace.getLastSuperstep() != failureFree.getLastSuperstep()) {
        throw new LorvikException(
            "%s ends at superstep %d, but the failure-free job ends at %d"
                .formatted(file, trace.getLastSuperstep(), failureFree.getLastSuperstep()));
      }
      seriesByName
          .computeIfAbsent(
              String.valueOf(file.getFileName()).split("\\.", 2)[0],
              name -> new CrashSeries(name, failureFree, report))
          .addJob(trace, trace.computeMetrics());
    }
    seriesByName.values().forEach(series -> report.addSeries(series, new Metrics()));
  }
}
