package org.lorvik.cli;

import org.lorvik.cli.cluster.WorkerResources;
import picocli.CommandLine.Option;

/** The options that limit each worker. */
final class ResourceOptions {
  @Option(
      names = "--threads",
      paramLabel = "T",
      converter = Converters.PositiveInteger.class,
      description = "Threads per worker. Default: its share of the cores.")
  private int threadCount;

  @Option(
      names = "--worker-memory",
      paramLabel = "SIZE",
      converter = Converters.ByteSize.class,
      description =
          "Memory per worker, such as 4G. Default: its share of 50 to 80%% of the memory.")
  private long memoryBytes;

  @Option(
      names = "--log-budget",
      paramLabel = "SIZE",
      converter = Converters.ByteSize.class,
      description = "Message log space per worker. Default: its share of half of the free disk.")
  private long logBudgetBytes;

  WorkerResources getResources() {
    return new WorkerResources(threadCount, memoryBytes, logBudgetBytes);
  }
}
