package org.lorvik.engine.coordinator.scheduler;

import java.util.List;
import org.lorvik.engine.coordinator.execution.JobDriver;
import org.lorvik.engine.coordinator.membership.WorkerRegistry;
import org.lorvik.engine.coordinator.metadata.ClusterState;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;
import org.lorvik.engine.proto.WorkerInfo;

/** Releases each worker that has got SIGTERM, once no job gains from waiting. */
public record DrainManager(ClusterState cluster, WorkerRegistry workers, JobScheduler jobs) {
  /** Handles a request that the worker repeats until its release. */
  public void handleNotice(long incarnation, long noticeMillis) {
    workers.recordNotice(incarnation, noticeMillis);
    if (!canRelease(incarnation)) {
      return;
    }
    // Owners leave together, so that one recovery places all their partitions.
    List<Long> released =
        cluster.ownsShards(incarnation)
            ? workers.getLiveWorkers().stream()
                .map(WorkerInfo::getIncarnation)
                .filter(this::canRelease)
                .toList()
            : List.of(incarnation);
    released.forEach(workers::releaseWorker);
  }

  private boolean canRelease(long incarnation) {
    return workers.isLeaving(incarnation)
        && workers.isConnected(incarnation)
        && cluster.isDraining(incarnation)
        && cluster.getStartedJobs().stream().noneMatch(job -> needsWorker(job, incarnation));
  }

  private boolean needsWorker(ReplicatedJob job, long incarnation) {
    if (!job.hasGraph()) {
      // It may have tasks or temporary files there.
      return job.equals(cluster.getAllocations().findJobOfWorker(incarnation))
          && !workers.areAllDraining(job);
    }
    JobDriver driver = jobs.findDriver(job);
    return !job.hasOutcome()
        && !job.getShardsOf(incarnation).isEmpty()
        && (driver == null || driver.needsLeavingOwners());
  }
}
