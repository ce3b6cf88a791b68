package org.lorvik.testing.faults;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "campaign",
    description = "Runs recorded jobs with random faults on long-lived local clusters.",
    showDefaultValues = true)
final class CampaignCommand implements Callable<Integer> {
  @Mixin private LocalJobRunner.Options options = new LocalJobRunner.Options();

  @Option(names = "--runs", description = "Jobs that must each get two or more faults.")
  private int runCount = 200;

  @Option(names = "--clusters", description = "Clusters that run at once, on about 2 cores each.")
  private int clusterCount = 4;

  private final Report report = new Report();
  private final AtomicInteger startedCount = new AtomicInteger();
  private final AtomicInteger finishedCount = new AtomicInteger();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    List<Future<Boolean>> results;
    try (ExecutorService executor = Executors.newFixedThreadPool(clusterCount)) {
      results = executor.invokeAll(Collections.nCopies(clusterCount, this::runClusters));
    }
    int exitCode = report.printTotals();
    for (Future<Boolean> result : results) {
      result.get();
    }
    return exitCode;
  }

  /** A cluster is replaced only after a violation, which leaves its files as they were. */
  private boolean runClusters() throws IOException, InterruptedException {
    while (finishedCount.get() < runCount) {
      try (var runner = new LocalJobRunner(options, Set.of(), report)) {
        boolean isValid = true;
        while (isValid && finishedCount.get() < runCount) {
          LocalJobRunner.Result result = runner.runJob(startedCount.getAndIncrement(), 2, 5);
          if (result.faultCount() >= 2) {
            finishedCount.incrementAndGet();
          }
          isValid = result.isValid();
        }
      }
    }
    return true;
  }
}
