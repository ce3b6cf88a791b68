package org.lorvik.benchmarks;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lorvik.algorithms.Algorithms;
import org.lorvik.benchmarks.check.AnswerChecker;
import org.lorvik.client.JobRequest;
import org.lorvik.formats.generator.GraphGenerator;
import picocli.CommandLine.Option;

/** The options of the benchmark command. */
final class BenchmarkOptions {
  private static final int DEFAULT_CHECKPOINT_INTERVAL = 10;

  /** Supersteps between the crash and the next checkpoint, which cover the latency of the kill. */
  private static final int CRASH_MARGIN = 3;

  @Option(names = "--model", description = "web, rmat, hub, grid, crawl or road.")
  String model = "web";

  @Option(names = "--vertices", description = "The generated graph's vertex count.")
  long vertexCount = 1_000_000;

  @Option(names = "--edges", description = "The generated graph's edge count.")
  long edgeCount = 20_000_000;

  @Option(names = "--seed", description = "The generator's seed.")
  long seed;

  @Option(names = "--weighted", description = "Generate edge weights.")
  boolean isWeighted;

  @Option(names = "--shuffled-ids", description = "Permute the ids, which removes locality.")
  boolean hasShuffledIds;

  @Option(names = "--from-text", description = "Generate text and time its import.")
  boolean isFromText;

  @Option(
      names = "--input",
      description = "A local edge list with integer ids, instead of a generated graph.")
  @Nullable Path input;

  @Option(
      names = "--algorithm",
      description = "pagerank, sssp, bfs, wcc, cdlp, oscillators, messages or idle.",
      split = ",")
  List<String> algorithms = List.of("pagerank");

  @Option(
      names = "--iterations",
      description = "The iteration count of pagerank, cdlp, oscillators, messages and idle.")
  int iterationCount = 50;

  @Option(
      names = "--substeps",
      description = "Integration steps per vertex and superstep of oscillators.")
  int substepCount = 1000;

  @Option(names = "--source", description = "The source vertex of sssp and bfs.")
  long sourceId;

  @Option(names = "--workers", description = "The worker count.")
  int workerCount = 4;

  @Option(names = "--threads", description = "Threads per worker; 0 for its share of the cores.")
  int threadCount;

  @Option(names = "--coordinators", description = "1, 3 or 5.")
  int coordinatorCount = 1;

  @Option(
      names = "--partitions",
      description = "The partition count; 0 to derive it from the graph's size.")
  int partitionCount;

  @Option(
      names = "--checkpoint-interval",
      description =
          "0 turns checkpoints and logs off. By default 10, or with crashes at least --crash-offset"
              + " + 3.")
  @Nullable Integer checkpointInterval;

  @Option(
      names = "--runs",
      description = "Failure-free jobs per algorithm. The summary describes the last.")
  int runCount = 1;

  @Option(
      names = "--logging-cost",
      description = "Follow each failure-free job with one without logs and checkpoints.")
  boolean measuresLoggingCost;

  @Option(names = "--crashes", description = "Jobs with faults, per algorithm, fault and strategy.")
  int crashCount = 1;

  @Option(names = "--fault", split = ",", description = "crash, silent, nested or triple.")
  List<FaultInjector.Fault> faults = List.of(FaultInjector.Fault.CRASH);

  @Option(
      names = "--faults-per-job",
      description = "Faults in consecutive checkpoint intervals of each job.")
  int faultsPerJob = 1;

  @Option(
      names = "--replace-workers",
      description = "Start replacements two checkpoint intervals after a job's last fault.")
  boolean replacesWorkers;

  @Option(
      names = "--crash-offset",
      description = "Supersteps between the checkpoint and the crash.")
  int crashOffset = 12;

  @Option(
      names = "--crash-checkpoint",
      description = "The number of the checkpoint before the crash; 0 for the job's start.")
  int crashCheckpointNumber = 1;

  @Option(
      names = "--recovery-strategy",
      split = ",",
      description = "planned, standby, even-scatter, one-replacement or global-rollback.")
  List<String> recoveryStrategies = List.of("planned");

  @Option(
      names = "--reference-edge-limit",
      description = "Above this edge count, pagerank and cdlp get a cheaper check.")
  long referenceEdgeLimit = AnswerChecker.DEFAULT_REFERENCE_EDGE_LIMIT;

  @Option(
      names = "--directory",
      description = "Keep and reuse graphs here, and run the cluster here.")
  @Nullable Path directory;

  int getCheckpointInterval() {
    return Objects.requireNonNullElse(
        checkpointInterval,
        Math.max(DEFAULT_CHECKPOINT_INTERVAL, crashCount == 0 ? 0 : crashOffset + CRASH_MARGIN));
  }

  /** Returns the superstep whose completion triggers a job's fault number {@code faultIndex}. */
  int getFaultSuperstep(int faultIndex) {
    return (crashCheckpointNumber + faultIndex) * getCheckpointInterval() + crashOffset;
  }

  GraphGenerator createGenerator() {
    return GraphGenerator.create(model, vertexCount, edgeCount, seed, isWeighted, hasShuffledIds);
  }

  /** Throws {@link IllegalArgumentException} for the first invalid option. */
  void validateOptions() {
    List<String> names =
        Stream.concat(Algorithms.getNames().stream(), Benchmark.PROGRAMS.keySet().stream().sorted())
            .toList();
    algorithms.forEach(algorithm -> checkChoice("--algorithm", algorithm, names));
    recoveryStrategies.forEach(
        strategy -> checkChoice("--recovery-strategy", strategy, JobRequest.RECOVERY_STRATEGIES));
    checkMinimum("--faults-per-job", faultsPerJob, 1);
    checkMinimum("--substeps", substepCount, 1);
    checkChoice("--coordinators", coordinatorCount, List.of(1, 3, 5));
    checkMinimum("--iterations", iterationCount, 1);
    checkMinimum("--runs", runCount, 1);
    checkMinimum("--crashes", crashCount, 0);
    checkMinimum("--crash-offset", crashOffset, 0);
    checkMinimum("--crash-checkpoint", crashCheckpointNumber, 0);
    checkMinimum("--threads", threadCount, 0);
    checkMinimum("--partitions", partitionCount, 0);
    checkMinimum("--workers", workerCount, 1);
    checkMinimum("--checkpoint-interval", getCheckpointInterval(), 0);
    if (crashCount > 0) {
      for (FaultInjector.Fault fault : faults) {
        checkMinimum(
            "without --crashes 0, --workers", workerCount, faultsPerJob * fault.workerCount + 1);
      }
      checkMinimum(
          "with --crash-offset " + crashOffset + ", --checkpoint-interval",
          getCheckpointInterval(),
          crashOffset + 1);
    }
    if (input == null) {
      createGenerator();
    } else if (!Files.exists(input)) {
      throw new IllegalArgumentException("--input " + input + " does not exist");
    }
  }

  private static <T> void checkChoice(String option, T value, List<T> choices) {
    if (!choices.contains(value)) {
      throw new IllegalArgumentException(
          option + " must be one of " + choices + ", but is '" + value + "'");
    }
  }

  private static void checkMinimum(String option, int value, int minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(
          option + " must be at least " + minimum + ", but is " + value);
    }
  }
}
