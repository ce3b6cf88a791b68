package org.lorvik.engine.coordinator.failover;

import java.util.List;
import java.util.function.LongSupplier;
import org.lorvik.engine.coordinator.context.Timeouts;
import org.lorvik.engine.coordinator.failover.Decision.ClusterDecision;
import org.lorvik.engine.coordinator.failover.Decision.Evict;
import org.lorvik.engine.coordinator.failover.Decision.StepDown;
import org.lorvik.engine.coordinator.health.FailureReport.LeaderCallStalled;
import org.lorvik.engine.coordinator.health.FailureReport.ResourceReport;
import org.lorvik.engine.coordinator.health.FailureReport.WorkerCallStalled;
import org.lorvik.engine.coordinator.metadata.ClusterState;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;
import org.lorvik.engine.proto.WorkerInfo;

/** Replaces a process whose storage, disk or memory is unusable, although that of others works. */
record ResourceFaultPolicy(
    ClusterState cluster,
    StepDownHistory history,
    LongSupplier clockMillis,
    long heartbeatTimeoutMillis) {
  List<ClusterDecision> decideResponse(ResourceReport report) {
    return switch (report) {
      case WorkerCallStalled stall
          when stall.confirmedMillis()
                  >= Math.max(
                      Timeouts.STALL_GRACE_MILLIS,
                      Timeouts.STALL_GRACE_FACTOR * heartbeatTimeoutMillis)
              && canRunJobWithout(stall.worker(), stall.healthyCount()) ->
          List.of(
              Evict.forAccessFault(stall.worker().getIncarnation(), "it " + stall.description()));
      case LeaderCallStalled stall
          when stall.confirmedMillis() >= Timeouts.STALL_GRACE_MILLIS
              && history.tryRecordStepDown(
                  stall.job(), cluster.getUnfinishedJobs(), clockMillis.getAsLong()) -> {
        String cause =
            "a call to %s does not succeed, although it does on a worker"
                .formatted(stall.description());
        yield List.of(new StepDown(cause, /* isIsolated= */ false));
      }
      // It rejoins with all its memory once the call returns.

      case WorkerCallStalled _, LeaderCallStalled _ -> List.of();
    };
  }

  private boolean canRunJobWithout(WorkerInfo worker, int healthyCount) {
    ReplicatedJob job = cluster.getAllocations().findJobOfWorker(worker.getIncarnation());
    return job == null || healthyCount >= job.getMinWorkerCount();
  }
}
