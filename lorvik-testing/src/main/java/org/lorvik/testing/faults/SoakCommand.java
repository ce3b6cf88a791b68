package org.lorvik.testing.faults;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.lorvik.engine.process.ProcessIdentity;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "soak",
    description =
        "Runs recorded jobs with random faults on one local cluster, and looks for leaks.",
    showDefaultValues = true)
final class SoakCommand implements Callable<Integer> {
  /** A restart would hide a leak, so these processes are paused, but never killed. */
  private static final Set<String> EXCLUDED_IDS = Set.of("c2", "w0", "w1");

  /** Coprime to the program count, so that samples follow every program. */
  private static final int JOBS_PER_SAMPLE = 7;

  @Mixin private LocalJobRunner.Options options = new LocalJobRunner.Options();

  @Option(names = "--minutes", description = "The duration. Its first third is the warm-up.")
  private int durationMinutes = 60;

  @Option(names = "--fault-interval-s", description = "The mean time between two faults.")
  private int faultIntervalSeconds = 20;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Report report = new Report();
    ResourceUsage usage = new ResourceUsage();
    try (var runner = new LocalJobRunner(options, EXCLUDED_IDS, report)) {
      var processes = runner.getCluster().getProcesses().findLiveProcesses();
      long startNanos = System.nanoTime();
      Duration elapsed = Duration.ZERO;
      int faultCount = 0;
      for (int index = 0; elapsed.toMinutes() < durationMinutes; index++) {
        int dueCount = Math.clamp(elapsed.toSeconds() / faultIntervalSeconds - faultCount, 0, 5);
        LocalJobRunner.Result result = runner.runJob(index, dueCount, 2 * dueCount);
        if (!result.isValid()) {
          return report.printTotals();
        }
        faultCount += result.faultCount();
        if (index % JOBS_PER_SAMPLE == 0) {
          sampleCluster(runner, processes, new ResourceSampler(usage));
        }
        elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      }
    }
    report.checkUsage(usage);
    return report.printTotals();
  }

  /** Throws if a spared one of the initial {@code processes} has exited. */
  private static void sampleCluster(
      LocalJobRunner runner, Map<String, ProcessIdentity> processes, ResourceSampler sampler)
      throws IOException {
    FaultyCluster cluster = runner.getCluster();
    for (String id : EXCLUDED_IDS) {
      sampler.sampleProcess(id, Objects.requireNonNull(processes.get(id)).pid());
    }
    for (String id : processes.keySet()) {
      sampler.sampleDirectory(id, cluster.getDataDirectory(id));
    }
    sampler.sampleDirectory("storage", cluster.getStorageDirectory());
    sampler.sampleDirectory("graphs", runner.getWorkloadDirectory());
  }
}
