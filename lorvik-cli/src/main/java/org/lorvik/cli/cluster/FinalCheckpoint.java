package org.lorvik.cli.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.lorvik.client.ClusterFile;
import org.lorvik.client.JobState;
import org.lorvik.client.LorvikClient;
import org.lorvik.client.LorvikException;
import org.lorvik.engine.process.WorkerOptions;

/** Saves the completed supersteps of a local cluster's jobs, before the cluster stops. */
public final class FinalCheckpoint {
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final long NOTICE_DELAY_MILLIS = 2000;

  private FinalCheckpoint() {}

  /** Returns why jobs may repeat supersteps. {@code onWait} runs once if the wait is long. */
  public static Optional<String> awaitCheckpoint(ClusterDirectory directory, Runnable onWait)
      throws IOException, InterruptedException {
    Set<String> liveIds = directory.findLiveProcesses().keySet();
    long workerCount = liveIds.stream().filter(ClusterDirectory::isWorker).count();
    if (workerCount == 0) {
      return Optional.empty();
    }
    if (workerCount == liveIds.size()) {
      return Optional.of("no coordinator is running, so no checkpoint can be taken");
    }
    try {
      return pollLeader(
          new LorvikClient(ClusterFile.readFile(directory.root()), LEADER_TIMEOUT), onWait);
    } catch (LorvikException exception) {
      return Optional.of(String.valueOf(exception.getMessage()));
    }
  }

  private static Optional<String> pollLeader(LorvikClient client, Runnable onWait)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    long timeoutMillis = -1;
    while (!client.holdCluster()) {
      long elapsedMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
      if (timeoutMillis < 0 && elapsedMillis > NOTICE_DELAY_MILLIS) {
        timeoutMillis =
            WorkerOptions.DEFAULT_DRAIN_TIMEOUT_MILLIS + 2 * estimateSuperstepMillis(client);
        onWait.run();
      } else if (timeoutMillis >= 0 && elapsedMillis > timeoutMillis) {
        return Optional.of("no checkpoint was committed within " + timeoutMillis / 1000 + " s");
      }
      Thread.sleep(POLL_INTERVAL);
    }
    String unsavedJobs =
        client.listJobs().stream()
            .filter(job -> job.state() == JobState.PAUSED)
            .filter(
                job -> job.superstep() > Objects.requireNonNullElse(job.checkpointSuperstep(), -1))
            .map(job -> job.id() + " cannot take a checkpoint (" + job.reason() + ")")
            .collect(Collectors.joining("; "));
    return unsavedJobs.isEmpty() ? Optional.empty() : Optional.of(unsavedJobs);
  }

  private static long estimateSuperstepMillis(LorvikClient client) throws InterruptedException {
    return client.listJobs().stream()
        .filter(job -> !job.state().isTerminal())
        .mapToLong(
            job ->
                job.timeBreakdownMs().getOrDefault("supersteps", 0L)
                    / Math.max(1, job.superstep() + 1))
        .sum();
  }
}
