package org.lorvik.engine.coordinator.failover;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.lorvik.engine.coordinator.context.ActiveJob;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.context.Timeouts;
import org.lorvik.engine.coordinator.failover.Decision.Defer;
import org.lorvik.engine.coordinator.failover.Decision.Diagnose;
import org.lorvik.engine.coordinator.failover.Decision.Evict;
import org.lorvik.engine.coordinator.failover.Decision.Fail;
import org.lorvik.engine.coordinator.failover.Decision.Pause;
import org.lorvik.engine.coordinator.failover.Decision.Retry;
import org.lorvik.engine.coordinator.health.FailureReport.FileVerified;
import org.lorvik.engine.coordinator.health.FailureReport.WorkFailed;
import org.lorvik.engine.coordinator.health.FailureReport.WorkReport;
import org.lorvik.engine.coordinator.membership.WorkerRegistry;
import org.lorvik.engine.coordinator.metadata.ClusterState;
import org.lorvik.engine.coordinator.metadata.JobError;
import org.lorvik.engine.proto.ErrorCode;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.WorkerInfo;

/** Classifies the failures that stop an owner until the next epoch. */
final class OwnerFailurePolicy {
  private static final Retry NEW_EPOCH = new Retry(Timeouts.EPOCH_RETRY_DELAY_MILLIS);

  private final ActiveJob job;
  private final LeaderContext context;
  private final ClusterState cluster;
  private final WorkerRegistry workers;
  private final AttributionPolicy attribution;
  private final Map<String, Long> jarFailureMillisById = new HashMap<>();
  // The number of completed supersteps when a worker last found an edge file damaged.
  private int edgeDamageRecordCount = -1;

  OwnerFailurePolicy(
      ActiveJob job,
      LeaderContext context,
      ClusterState cluster,
      WorkerRegistry workers,
      AttributionPolicy attribution) {
    this.job = job;
    this.context = context;
    this.cluster = cluster;
    this.workers = workers;
    this.attribution = attribution;
  }

  List<Decision> decideResponse(WorkReport report, int recordCount) {
    WorkerInfo worker = report.worker();
    Failure failure = report.failure();
    String message = failure.getMessage();
    if (failure.getIsJarCopy() && !recordJarFailure(worker)) {
      String reason = "worker " + worker.getId() + " " + message;
      return List.of(new Pause(new JobError(ErrorCode.JAR_COPY_FAILED, reason)), NEW_EPOCH);
    }
    Evict eviction = Evict.forWorkerFault(worker.getIncarnation(), message);
    Fail jobFailure = new Fail(JobError.fromFailure(failure));
    return switch (failure.getKind()) {
      case WORKER_FAULT -> List.of(eviction);
      case DAMAGED_EDGES -> {
        if (!(report instanceof FileVerified file)) {
          yield report instanceof WorkFailed
              ? List.of(Diagnose.VERIFY_FILE)
              : attributeDamage(report, jobFailure, eviction);
        } else if (file.isDamaged()) {
          yield List.of(jobFailure);
        }
        // The first reader is evicted, and the job fails if the recovery finds damage too.
        boolean isRepeated = edgeDamageRecordCount == recordCount;
        edgeDamageRecordCount = recordCount;
        yield isRepeated ? attributeDamage(report, jobFailure, eviction) : List.of(eviction);
      }
      case UNUSABLE_SAVE -> List.of(new Decision.DiscardSave(failure.getSavedShardId(), message));
      case LOST_PEER_CHECKPOINT ->
          List.of(new Retry(Retry.Scope.WITHOUT_PEER_CHECKPOINT, /* delayMillis= */ 0, message));
      case DAMAGED_CHECKPOINT ->
          attribution.attributeFailure(
              report,
              new Retry(Retry.Scope.WITHOUT_LAST_CHECKPOINT, /* delayMillis= */ 0, message),
              NEW_EPOCH);
      default -> attribution.attributeFailure(report, jobFailure, NEW_EPOCH);
    };
  }

  /** Only a new incarnation can read an edge file again. */
  private List<Decision> attributeDamage(WorkReport report, Fail jobFailure, Evict eviction) {
    return attribution.attributeFailure(
        report, jobFailure, new Defer(NEW_EPOCH.delayMillis(), eviction), NEW_EPOCH);
  }

  /**
   * Records that {@code worker} cannot copy the jar. Returns whether another worker may be able to,
   * and an eviction costs no other job a healthy partition's completed supersteps.
   */
  private boolean recordJarFailure(WorkerInfo worker) {
    long nowMillis = context.getNowMillis();
    jarFailureMillisById.put(worker.getId(), nowMillis);
    jarFailureMillisById
        .values()
        .removeIf(millis -> nowMillis - millis > Timeouts.JAR_FAILURE_EXPIRY_MILLIS);
    return workers.getObtainableWorkers(job.getReplicated()).stream()
            .anyMatch(other -> !jarFailureMillisById.containsKey(other.getId()))
        && cluster.getStartedJobs().stream()
            .filter(other -> !other.equals(job.getReplicated()))
            .filter(other -> other.getCommittedSuperstep() >= 0)
            .noneMatch(other -> other.hasHealthyShardsOn(worker.getIncarnation()));
  }
}
