package org.lorvik.engine.process;

import java.util.List;
import org.lorvik.client.ClusterFile;

/**
 * How the processes of a cluster reach each other. Every process is given the same value.
 *
 * @param usesTls encrypts the frame, control and Raft connections.
 * @param usesPlainFrames exempts the frame connections from TLS, which saves half or more of their
 *     CPU time. It is off by default, because an altered frame can corrupt a worker's memory. Turn
 *     it on if nobody can alter the traffic between workers (journal/default-encryption.md).
 */
public record ClusterAddresses(
    List<ClusterFile.Coordinator> coordinators, boolean usesTls, boolean usesPlainFrames) {
  public ClusterAddresses {
    coordinators = List.copyOf(coordinators);
    List<String> ids = coordinators.stream().map(ClusterFile.Coordinator::id).toList();
    if (!List.of(1, 3, 5).contains(ids.size()) || ids.stream().distinct().count() < ids.size()) {
      throw new IllegalArgumentException(
          "a cluster has 1, 3 or 5 coordinators with distinct ids, but the ids are " + ids);
    }
  }

  public static ClusterAddresses fromFile(ClusterFile file) {
    return new ClusterAddresses(file.coordinators(), file.tls(), file.plainFrames());
  }

  /** Returns the coordinator with this id, or throws {@link IllegalArgumentException}. */
  public ClusterFile.Coordinator getCoordinator(String id) {
    return coordinators.stream()
        .filter(coordinator -> coordinator.id().equals(id))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("coordinator " + id + " is not in " + coordinators));
  }
}
