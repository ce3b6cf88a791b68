package org.lorvik.engine.process;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a coordinator process.
 *
 * @param id this member's id in {@code addresses}
 * @param dataDirectory a local directory for the Raft log and snapshots
 * @param storageLocation the cluster's durable storage, which every process can reach
 * @param clusterId the cluster file's id, or null to derive it from {@code secret}
 * @param probesHosts whether a worker on a dead host is evicted before the heartbeat timeout
 * @param probesProcesses whether a silent worker is evicted later if its process is busy
 * @param masterJavaCommand starts the JVM of a jar's master computation, given a main class
 */
public record CoordinatorOptions(
    String id,
    ClusterAddresses addresses,
    String bindHost,
    Path dataDirectory,
    String storageLocation,
    String secret,
    @Nullable String clusterId,
    long heartbeatTimeoutMillis,
    boolean probesHosts,
    boolean probesProcesses,
    List<String> masterJavaCommand) {
  public static final long DEFAULT_HEARTBEAT_TIMEOUT_MILLIS = 4000;

  /** Omits the secret. */
  @Override
  public String toString() {
    return "coordinator " + id + " in " + dataDirectory;
  }
}
