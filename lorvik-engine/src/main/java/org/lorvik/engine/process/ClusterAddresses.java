package org.lorvik.engine.process;

import java.util.List;

/** The coordinators of a cluster. Every process is given the same list. */
public record ClusterAddresses(List<CoordinatorAddress> coordinators) {
  public ClusterAddresses {
    coordinators = List.copyOf(coordinators);
    List<String> ids = coordinators.stream().map(CoordinatorAddress::id).toList();
    if (!List.of(1, 3, 5).contains(ids.size()) || ids.stream().distinct().count() < ids.size()) {
      throw new IllegalArgumentException(
          "a cluster has 1, 3 or 5 coordinators with distinct ids, but the ids are " + ids);
    }
  }

  /** Returns the coordinator with this id, or throws {@link IllegalArgumentException}. */
  public CoordinatorAddress getCoordinator(String id) {
    return coordinators.stream()
        .filter(coordinator -> coordinator.id().equals(id))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("coordinator " + id + " is not in " + coordinators));
  }
}
