package org.lorvik.cli.cluster;

import org.jspecify.annotations.Nullable;
import org.lorvik.engine.process.CoordinatorOptions;

/**
 * The options of {@code cluster start}. A 0, null or false keeps an existing cluster's value, and
 * selects the default for a new one.
 */
public record ClusterSettings(
    int workerCount,
    int coordinatorCount,
    @Nullable String storage,
    WorkerResources resources,
    long heartbeatTimeoutMillis,
    boolean usesTls) {

  public static ClusterSettings forWorkers(int workerCount, WorkerResources resources) {
    return new ClusterSettings(workerCount, 0, null, resources, 0, false);
  }

  /** Returns the number of workers per core in multiples of four, rounded down. */
  int getOversubscription() {
    return workerCount / (4 * Runtime.getRuntime().availableProcessors());
  }

  /** A worker's pauses, such as garbage collections, lengthen with the workers per core. */
  long getDefaultHeartbeatTimeoutMillis() {
    return CoordinatorOptions.DEFAULT_HEARTBEAT_TIMEOUT_MILLIS * Math.max(1, getOversubscription());
  }

  ClusterSettings withFallback(ClusterSettings fallback) {
    return new ClusterSettings(
        workerCount > 0 ? workerCount : fallback.workerCount,
        coordinatorCount > 0 ? coordinatorCount : fallback.coordinatorCount,
        storage != null ? storage : fallback.storage,
        resources.withFallback(fallback.resources),
        heartbeatTimeoutMillis > 0 ? heartbeatTimeoutMillis : fallback.heartbeatTimeoutMillis,
        usesTls || fallback.usesTls);
  }
}
