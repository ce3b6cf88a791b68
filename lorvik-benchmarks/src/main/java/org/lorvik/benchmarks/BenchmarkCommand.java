package org.lorvik.benchmarks;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.lorvik.client.LorvikException;
import org.lorvik.formats.InvalidInputException;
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

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean showsHelp;

  private final PrintWriter output;

  private BenchmarkCommand(PrintWriter output) {
    this.output = output;
  }

  public static void main(String[] arguments) {
    System.exit(runCommand(new PrintWriter(System.out, true, StandardCharsets.UTF_8), arguments));
  }

  /** Returns 0 for success, 1 for a wrong answer or another failure, and 2 for bad usage. */
  static int runCommand(PrintWriter output, String... arguments) {
    return new CommandLine(new BenchmarkCommand(output)).execute(arguments);
  }

  @Override
  public Integer call() throws InterruptedException {
    try {
      options.validateOptions();
    } catch (IllegalArgumentException exception) {
      System.err.println("lorvik-benchmark: " + exception.getMessage());
      return 2;
    }
    Report report = new Report(output, options.printsJson);
    try (BenchmarkCluster cluster = new BenchmarkCluster(options)) {
      cluster.startProcesses();
      Path graph = new GraphStore(options, cluster, report).prepareGraph();
      Benchmark benchmark = new Benchmark(options, cluster, graph, report);
      for (String algorithm : options.algorithms) {
        benchmark.measureAlgorithm(algorithm);
      }
    } catch (LorvikException | InvalidInputException | IOException | AssertionError failure) {
      // The harness reports a failed command as an AssertionError.
      System.err.println(
          "lorvik-benchmark: " + (failure instanceof IOException ? failure : failure.getMessage()));
      return 1;
    }
    report.printSummary();
    return 0;
  }
}
