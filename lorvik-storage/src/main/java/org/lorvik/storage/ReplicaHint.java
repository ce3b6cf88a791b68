package org.lorvik.storage;

import java.util.List;
import java.util.Set;

/**
 * Spreads the replicas of files that many hosts write at once. A backend may ignore it.
 *
 * @param replicaHosts the preferred hosts of this file's replicas, starting with its writer's
 * @param writerHosts all hosts among which the hints of those files choose
 */
public record ReplicaHint(List<String> replicaHosts, Set<String> writerHosts) {
  public static final ReplicaHint NONE = new ReplicaHint(List.of(), Set.of());
}
