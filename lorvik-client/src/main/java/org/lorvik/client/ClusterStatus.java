package org.lorvik.client;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The processes of a cluster as the leader sees them, at its Unix time {@code timeMs}. */
public record ClusterStatus(List<Coordinator> coordinators, List<Worker> workers, long timeMs) {
  /**
   * {@code role} is {@code leader} or {@code follower}. {@code pid} and {@code version} are null if
   * they are unknown.
   */
  public record Coordinator(
      String id, @Nullable Long pid, String role, boolean alive, @Nullable String version) {}

  /**
   * A live worker, the last incarnation of a lost one, or one that the leader refuses with the
   * cause {@code refusal}. {@code job} is the id of the job that has the worker, if any. A 0.1.0
   * leader reports no {@code version}.
   */
  public record Worker(
      String id,
      long pid,
      boolean alive,
      boolean draining,
      String host,
      int port,
      @Nullable String failureDomain,
      String dataDirectory,
      int threadCount,
      long memoryBytes,
      Map<String, Long> metrics,
      List<Integer> partitions,
      @Nullable String job,
      @Nullable String version,
      @Nullable String refusal) {}
}
