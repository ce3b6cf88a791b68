package org.lorvik.engine.coordinator.failover;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongToIntFunction;
import org.lorvik.engine.coordinator.failover.Decision.Block;
import org.lorvik.engine.coordinator.failover.Decision.ClusterDecision;
import org.lorvik.engine.coordinator.failover.Decision.Evict;
import org.lorvik.engine.coordinator.failover.Decision.ProbeLinks;
import org.lorvik.engine.coordinator.failover.Decision.StepDown;
import org.lorvik.engine.coordinator.failover.Decision.Unblock;
import org.lorvik.engine.coordinator.health.FailureReport.JoinerUnreachable;
import org.lorvik.engine.coordinator.health.FailureReport.LeaderLinkFailed;
import org.lorvik.engine.coordinator.health.FailureReport.LinkEndpointFlapping;
import org.lorvik.engine.coordinator.health.FailureReport.LinkReport;
import org.lorvik.engine.coordinator.health.FailureReport.LinksFailed;
import org.lorvik.engine.coordinator.health.FailureReport.LinksRepaired;
import org.lorvik.engine.coordinator.health.FailureReport.PrepareTimedOut;
import org.lorvik.engine.coordinator.health.Link;
import org.lorvik.engine.coordinator.membership.Blocklist;
import org.lorvik.engine.coordinator.membership.WorkerRegistry;
import org.lorvik.engine.coordinator.metadata.ClusterState;
import org.lorvik.engine.proto.WorkerInfo;

/** Excludes as few workers as it can, so that no failing link remains in use. */
record LinkFaultPolicy(ClusterState cluster, WorkerRegistry workers) {
  static final String EVICTION_CAUSE = "other workers cannot exchange frames with it";

  List<ClusterDecision> decideResponse(LinkReport report) {
    List<ClusterDecision> decisions = new ArrayList<>();
    switch (report) {
      case LinksFailed failed -> coverLinks(failed, decisions);
      case LinkEndpointFlapping(Link link, long endpoint) ->
          excludeWorker(Evict.forWorkerFault(endpoint, describeFault(link)), decisions);
      case LeaderLinkFailed(WorkerInfo worker, String description, long affectedCount) -> {
        // If most workers have the fault, the leader's own network is the likelier cause.
        boolean affectsMajority = 2 * affectedCount > workers.getLiveCount();
        if (!affectsMajority || !cluster.ownsShards(worker.getIncarnation())) {
          excludeWorker(Evict.forWorkerFault(worker.getIncarnation(), description), decisions);
        }
        if (affectsMajority && affectedCount > 1) {
          decisions.add(new StepDown(description, /* isIsolated= */ false));
        }
      }
      case PrepareTimedOut(List<String> workerIds) ->
          workers.getLiveWorkers().stream()
              .filter(worker -> workerIds.contains(worker.getId()))
              .forEach(worker -> decisions.add(new ProbeLinks(worker.getIncarnation())));
      case JoinerUnreachable(WorkerInfo worker, int ownerCount, long suspectCount) -> {
        // Until the owners' own fault is resolved, it is unknown which side of a partition stays.
        if (suspectCount < ownerCount) {
          decisions.add(new Block(worker.getId(), "it cannot reach " + ownerCount + " owners"));
        }
      }
      case LinksRepaired(String workerId) ->
          decisions.add(new Unblock(workerId, Blocklist.Reason.LINK_FAULT));
    }
    return decisions;
  }

  /**
   * Computes a greedy vertex cover of all failing links, and excludes its members that have a
   * persistent one. The recent links count so that all of these are on one side of a partition. The
   * links between owners come first, so that the idle workers on the remaining side stay.
   */
  private void coverLinks(LinksFailed report, List<ClusterDecision> decisions) {
    Set<Link> uncovered = new LinkedHashSet<>(report.links());
    Set<Long> healthyOwners = new HashSet<>(cluster.getWorkers().keySet());
    healthyOwners.removeIf(
        incarnation -> !cluster.ownsHealthyShards(incarnation) || isBlocked(incarnation));
    while (!uncovered.isEmpty()) {
      Set<Link> ownerLinks = new LinkedHashSet<>(uncovered);
      ownerLinks.removeIf(
          link -> !healthyOwners.contains(link.source()) || !healthyOwners.contains(link.target()));
      long incarnation =
          selectEndpoint(ownerLinks.isEmpty() ? uncovered : ownerLinks, this::getEvictionCost);
      uncovered.stream()
          .filter(link -> link.hasEndpoint(incarnation) && report.persistentLinks().contains(link))
          .findFirst()
          .ifPresent(
              link ->
                  excludeWorker(Evict.forLinkFault(incarnation, describeFault(link)), decisions));
      uncovered.removeIf(link -> link.hasEndpoint(incarnation));
    }
  }

  private boolean isBlocked(long incarnation) {
    return workers.isLive(incarnation)
        && workers
            .getBlocklist()
            .containsWorker(workers.getWorker(incarnation).getId(), Blocklist.Reason.LINK_FAULT);
  }

  /** A blocked worker costs nothing more, so that the reports during its save select it again. */
  private int getEvictionCost(long incarnation) {
    if (isBlocked(incarnation)) {
      return 0;
    }
    return cluster.ownsHealthyShards(incarnation) ? 2 : cluster.ownsShards(incarnation) ? 1 : 0;
  }

  /** Prefers the least {@code evictionCost}, then the endpoint on most links, then a target. */
  static long selectEndpoint(Set<Link> links, LongToIntFunction evictionCost) {
    Map<Long, Integer> linkCounts = new LinkedHashMap<>();
    links.forEach(link -> linkCounts.merge(link.target(), 1, Integer::sum));
    for (Link link : links) {
      // A pair counts once, whether one or both of its workers have reported it.
      if (!links.contains(link.reverseDirection())) {
        linkCounts.merge(link.source(), 1, Integer::sum);
      }
    }
    return Collections.max(
            linkCounts.entrySet(),
            Comparator.comparingInt(
                    (Map.Entry<Long, Integer> entry) -> -evictionCost.applyAsInt(entry.getKey()))
                .thenComparing(Map.Entry.comparingByValue()))
        .getKey();
  }

  /** Blocks a live worker, and evicts it if a job waits for its partitions. */
  private void excludeWorker(Evict eviction, List<ClusterDecision> decisions) {
    decisions.add(new Block(workers.getWorker(eviction.incarnation()).getId(), eviction.cause()));
    if (cluster.ownsShards(eviction.incarnation())) {
      decisions.add(eviction);
    }
  }

  private String describeFault(Link link) {
    return "%s: %s cannot reach %s"
        .formatted(
            EVICTION_CAUSE,
            workers.getWorker(link.source()).getId(),
            workers.getWorker(link.target()).getId());
  }
}
