package org.lorvik.benchmarks;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.lorvik.client.ClusterStatus;
import picocli.CommandLine.Option;

/** Removes a random worker at a fixed interval while a job runs, and replaces it after a delay. */
final class LossSchedule {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private record Replacement(Instant time, ClusterStatus.Worker worker) {}

  @Option(names = "--loss-interval-ms", description = "The time between two losses.")
  long intervalMillis = 60_000;

  @Option(names = "--replacement-delay-ms", description = "The time from a loss to the new worker.")
  long replacementDelayMillis = 20_000;

  @Option(
      names = "--fault-program",
      description =
          "Is run with 'lose' or 'replace', a worker's id and its host. Without it, a local"
              + " worker is killed, and a given cluster's faults are left to you.")
  @Nullable String program;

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
        List<ClusterStatus.Worker> owners =
            cluster.getClusterStatus().workers().stream()
                .filter(worker -> worker.alive() && !worker.partitions().isEmpty())
                .toList();
        if (!owners.isEmpty()) {
          ClusterStatus.Worker worker =
              owners.get(ThreadLocalRandom.current().nextInt(owners.size()));
          removeWorker(worker);
          replacements.add(new Replacement(nextLoss.plusMillis(replacementDelayMillis), worker));
        }
        nextLoss = nextLoss.plusMillis(intervalMillis);
      } else {
        break;
      }
    }
    replacements.forEach(replacement -> replaceWorker(cluster, replacement.worker()));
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
