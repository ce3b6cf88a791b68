package org.lorvik.engine.coordinator.failover;

import java.util.List;
import org.lorvik.engine.coordinator.context.ActiveJob;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.failover.Decision.Block;
import org.lorvik.engine.coordinator.failover.Decision.ClusterDecision;
import org.lorvik.engine.coordinator.failover.Decision.Defer;
import org.lorvik.engine.coordinator.failover.Decision.EndIsolation;
import org.lorvik.engine.coordinator.failover.Decision.Evict;
import org.lorvik.engine.coordinator.failover.Decision.ProbeLinks;
import org.lorvik.engine.coordinator.failover.Decision.StepDown;
import org.lorvik.engine.coordinator.failover.Decision.Unblock;
import org.lorvik.engine.coordinator.health.FailureReport.ClusterReport;
import org.lorvik.engine.coordinator.health.FailureReport.LinkReport;
import org.lorvik.engine.coordinator.health.FailureReport.LivenessReport;
import org.lorvik.engine.coordinator.health.FailureReport.ResourceReport;
import org.lorvik.engine.coordinator.health.HealthMonitor;
import org.lorvik.engine.coordinator.membership.Blocklist;
import org.lorvik.engine.coordinator.membership.WorkerRegistry;
import org.lorvik.engine.coordinator.metadata.ClusterState;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.protocol.CoordinatorNetwork;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes each report of the detectors to its policy, and applies that policy's decisions. */
public final class FailureHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailureHandler.class);

  private final LeaderContext context;
  private final ClusterState cluster;
  private final CoordinatorNetwork network;
  private final WorkerRegistry workers;
  private final LivenessPolicy livenessPolicy;
  private final LinkFaultPolicy linkPolicy;
  private final ResourceFaultPolicy resourcePolicy;
  private final EvictionGate evictionGate;
  private final HealthMonitor health;

  public FailureHandler(
      LeaderContext context,
      ClusterState cluster,
      CoordinatorNetwork network,
      WorkerRegistry workers,
      StepDownHistory history) {
    this.context = context;
    this.cluster = cluster;
    this.network = network;
    this.workers = workers;
    this.livenessPolicy =
        new LivenessPolicy(
            cluster, workers, network.getCoordinatorId(), network.getCoordinatorCount());
    this.linkPolicy = new LinkFaultPolicy(cluster, workers);
    this.resourcePolicy =
        new ResourceFaultPolicy(
            cluster, history, context::getNowMillis, workers.getHeartbeats().getTimeoutMillis());
    this.evictionGate = new EvictionGate(context, cluster, this::evictWorker);
    this.health = new HealthMonitor(context, cluster, network, workers, this::handleFailure);
  }

  public HealthMonitor getHealth() {
    return health;
  }

  EvictionGate getEvictionGate() {
    return evictionGate;
  }

  public JobFailureHandler createJobHandler(ActiveJob job) {
    return new JobFailureHandler(job, context, cluster, workers, this);
  }

  public void handleFailure(ClusterReport report) {
    decideResponse(report).forEach(this::applyDecision);
  }

  List<ClusterDecision> decideResponse(ClusterReport report) {
    return switch (report) {
      case LivenessReport liveness -> livenessPolicy.decideResponse(liveness);
      case LinkReport link -> linkPolicy.decideResponse(link);
      case ResourceReport resource -> resourcePolicy.decideResponse(resource);
    };
  }

  void applyDecision(ClusterDecision decision) {
    switch (decision) {
      case Evict eviction -> {
        blockWorker(eviction);
        evictionGate.requestEviction(eviction);
      }
      case Block(String workerId, String cause) -> {
        LOGGER.warn("worker {} gets no work until its links pass a probe: {}", workerId, cause);
        health.discardLinkResults(workerId);
        workers
            .getBlocklist()
            .blockWorker(workerId, Blocklist.Reason.LINK_FAULT, Blocklist.NO_EXPIRY);
      }
      case Unblock(String workerId, Blocklist.Reason reason) -> {
        if (reason == Blocklist.Reason.LINK_FAULT) {
          LOGGER.info("the links of worker {} work again", workerId);
          evictionGate.cancelEviction(workerId);
        }
        workers.getBlocklist().unblockWorker(workerId, reason);
      }
      case ProbeLinks(long incarnation) -> health.probeJoiner(incarnation);
      case StepDown(String cause, boolean isIsolated) -> {
        LOGGER.warn("{}; yielding to another coordinator, if there is one", cause);
        if (isIsolated) {
          context.proposeCommand(
              Command.newBuilder()
                  .setSetLeaderYielded(true)
                  .setYieldingCoordinatorId(network.getCoordinatorId()),
              network::yieldLeadership);
        } else {
          network.yieldLeadership();
        }
      }
      case EndIsolation _ ->
          context.proposeCommand(Command.newBuilder().setSetLeaderYielded(false), () -> {});
      case Defer(long delayMillis, ClusterDecision deferred) ->
          context.scheduleCallback(delayMillis, () -> applyDecision(deferred));
    }
  }

  private void blockWorker(Evict eviction) {
    if (eviction.blockMillis() > 0 && workers.isLive(eviction.incarnation())) {
      String workerId = workers.getWorker(eviction.incarnation()).getId();
      long expiryMillis = context.getNowMillis() + eviction.blockMillis();
      workers.getBlocklist().blockWorker(workerId, Blocklist.Reason.WORKER_FAULT, expiryMillis);
    }
  }

  private void evictWorker(Evict eviction) {
    if (!workers.isLive(eviction.incarnation())) {
      return;
    }
    WorkerInfo worker = workers.getWorker(eviction.incarnation());
    Evict.Liveness liveness = eviction.liveness();
    blockWorker(eviction);
    workers.evictWorker(
        eviction.incarnation(), eviction.cause(), liveness == Evict.Liveness.EXITED);
    if (liveness == Evict.Liveness.SILENT || liveness == Evict.Liveness.UNREACHABLE) {
      workers.getHeartbeats().extendTimeout(worker);
    }
    if (liveness == Evict.Liveness.UNREACHABLE) {
      health.getUnreachableHosts().addHost(worker.getHost());
    }
  }
}
