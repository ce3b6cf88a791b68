package org.lorvik.benchmarks;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.lorvik.client.ClusterStatus;
import picocli.CommandLine.Option;

/** Removes random workers at a fixed interval while a job runs, and replaces them after a delay. */
final class LossSchedule {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final long DEFAULT_INTERVAL_MILLIS = 60_000;

  private record Replacement(Instant time, ClusterStatus.Worker worker) {}

  @Option(names = "--loss-interval-ms", description = "The time between two losses.")
  long intervalMillis = DEFAULT_INTERVAL_MILLIS;

  @Option(names = "--workers-per-loss", description = "The number of workers in each loss.")
  int workersPerLoss = 1;

  @Option(names = "--loss-spacing-ms", description = "The time between the workers of one loss.")
  long spacingMillis;

  @Option(names = "--replacement-delay-ms", description = "The time from a loss to the new worker.")
  long replacementDelayMillis = 20_000;

  @Option(
      names = "--fault-program",
      description =
          "Is run with 'lose' or 'replace', a worker's id and its host. Without it, a local"
              + " worker is killed, and a given cluster's faults are left to you.")
  @Nullable String program;

  /** Returns what distinguishes this schedule from the standard one, such as "_15000ms_x3". */
  String getNameSuffix() {
    return (intervalMillis == DEFAULT_INTERVAL_MILLIS ? "" : "_" + intervalMillis + "ms")
        + (workersPerLoss == 1 ? "" : "_x" + workersPerLoss);
  }

  /** Injects losses from the job's first superstep until {@code jobEnd} opens. */
  void injectLosses(LaunchedCluster cluster, String jobId, CountDownLatch jobEnd)
      throws InterruptedException {
    while (cluster.getJobStatus(jobId).superstep() < 0) {
      if (!waitUntil(Instant.now().plus(POLL_INTERVAL), jobEnd)) {
        return;
      }
    }
    // A random phase gives a short job the same expected loss rate as a long one.
    Instant nextLoss =
        Instant.now().plusMillis(ThreadLocalRandom.current().nextLong(intervalMillis));
    Queue<Replacement> replacements = new ArrayDeque<>();
    while (true) {
      Replacement replacement = replacements.peek();
      if (replacement != null && replacement.time().isBefore(nextLoss)) {
        if (!waitUntil(replacement.time(), jobEnd)) {
          break;
        }
        replaceWorker(cluster, replacements.remove().worker());
      } else if (waitUntil(nextLoss, jobEnd)) {
        for (ClusterStatus.Worker worker : removeRandomOwners(cluster)) {
          replacements.add(new Replacement(nextLoss.plusMillis(replacementDelayMillis), worker));
        }
        nextLoss = nextLoss.plusMillis(intervalMillis);
      } else {
        break;
      }
    }
    replacements.forEach(replacement -> replaceWorker(cluster, replacement.worker()));
  }

  private List<ClusterStatus.Worker> removeRandomOwners(LaunchedCluster cluster)
      throws InterruptedException {
    List<ClusterStatus.Worker> owners = new ArrayList<>(cluster.getClusterStatus().workers());
    owners.removeIf(worker -> !worker.alive() || worker.partitions().isEmpty());
    Collections.shuffle(owners);
    List<ClusterStatus.Worker> targets = owners.stream().limit(workersPerLoss).toList();
    for (int index = 0; index < targets.size(); index++) {
      Thread.sleep(index == 0 ? 0 : spacingMillis);
      removeWorker(targets.get(index));
    }
    return targets;
  }

  private void removeWorker(ClusterStatus.Worker worker) {
    if (program == null) {
      ProcessHandle.of(worker.pid()).ifPresent(ProcessHandle::destroyForcibly);
    } else {
      LaunchedCluster.runProgram(List.of(program, "lose", worker.id(), worker.host()));
    }
  }

  private void replaceWorker(LaunchedCluster cluster, ClusterStatus.Worker worker) {
    if (program == null) {
      cluster.runCommand(List.of("cluster", "add-workers", "--count=1"));
    } else {
      LaunchedCluster.runProgram(List.of(program, "replace", worker.id(), worker.host()));
    }
  }

  /** Returns false if the job ends before {@code time}. */
  private static boolean waitUntil(Instant time, CountDownLatch jobEnd)
      throws InterruptedException {
    return !jobEnd.await(Duration.between(Instant.now(), time).toMillis(), TimeUnit.MILLISECONDS);
  }
}
