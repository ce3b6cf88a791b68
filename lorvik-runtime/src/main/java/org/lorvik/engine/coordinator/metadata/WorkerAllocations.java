package org.lorvik.engine.coordinator.metadata;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.proto.Allocation;
import org.lorvik.engine.proto.ClusterSnapshot;
import org.lorvik.engine.proto.Command;

/**
 * Which jobs are <i>active</i>, and on which workers. Either one <i>exclusive</i> job has all
 * present and future workers, or each active job has a list of workers, and the lists are disjoint.
 */
public final class WorkerAllocations {
  private final Map<String, ReplicatedJob> jobsById;
  private final Map<ReplicatedJob, Set<Long>> incarnationsByJob = new LinkedHashMap<>();
  private final Set<ReplicatedJob> interruptedJobs = new LinkedHashSet<>();
  private @Nullable ReplicatedJob exclusiveJob;

  WorkerAllocations(Map<String, ReplicatedJob> jobsById, ClusterSnapshot snapshot) {
    this.jobsById = jobsById;
    replaceAllocations(
        snapshot.getActiveJobId(),
        snapshot.getAllocationsList(),
        snapshot.getInterruptedJobIdsList());
  }

  public @Nullable ReplicatedJob findExclusiveJob() {
    return exclusiveJob;
  }

  public List<ReplicatedJob> listActiveJobs() {
    return exclusiveJob == null ? List.copyOf(incarnationsByJob.keySet()) : List.of(exclusiveJob);
  }

  public boolean isActive(ReplicatedJob job) {
    return job.equals(exclusiveJob) || incarnationsByJob.containsKey(job);
  }

  /** Returns whether {@code job} has lent its workers for another job's drain or checkpoint. */
  public boolean isInterrupted(ReplicatedJob job) {
    return interruptedJobs.contains(job);
  }

  /** Returns whether {@code job} is active on a list of workers. */
  public boolean hasWorkerList(ReplicatedJob job) {
    return incarnationsByJob.containsKey(job);
  }

  /** Returns whether {@code job} has the worker, or is inactive and so may get any. */
  public boolean allowsWorker(ReplicatedJob job, long incarnation) {
    Set<Long> incarnations = incarnationsByJob.get(job);
    return incarnations == null || incarnations.contains(incarnation);
  }

  /** Returns the active job that has the worker. */
  public @Nullable ReplicatedJob findJobOfWorker(long incarnation) {
    return listActiveJobs().stream()
        .filter(job -> allowsWorker(job, incarnation))
        .findFirst()
        .orElse(null);
  }

  void writeSnapshot(ClusterSnapshot.Builder snapshot) {
    snapshot.setActiveJobId(exclusiveJob == null ? "" : exclusiveJob.getId());
    incarnationsByJob.forEach(
        (job, incarnations) ->
            snapshot
                .addAllocationsBuilder()
                .setJobId(job.getId())
                .addAllIncarnations(incarnations));
    interruptedJobs.forEach(job -> snapshot.addInterruptedJobIds(job.getId()));
  }

  /** Applies {@code activate_job} or {@code allocate_workers}. */
  void applyCommand(Command command) {
    replaceAllocations(
        command.getJobId(),
        command.getAllocateWorkers().getAllocationsList(),
        command.getInterruptedJobIdsList());
  }

  void removeWorker(long incarnation) {
    incarnationsByJob.values().forEach(incarnations -> incarnations.remove(incarnation));
  }

  /**
   * Removes the jobs that cannot be active. If none remains, activates the first of {@code
   * unfinishedJobs}, unless the leader's scheduler must choose.
   */
  void selectDefaultJob(List<ReplicatedJob> unfinishedJobs) {
    incarnationsByJob.keySet().removeIf(job -> job.hasEnded() || job.isSuspendedInQueue());
    if (exclusiveJob != null && (exclusiveJob.hasEnded() || exclusiveJob.isSuspendedInQueue())) {
      exclusiveJob = null;
    }
    if (listActiveJobs().isEmpty() && !unfinishedJobs.isEmpty()) {
      ReplicatedJob first = unfinishedJobs.getFirst();
      if (!first.isSuspended()
          && unfinishedJobs.stream().allMatch(job -> job.getPriority() <= first.getPriority())) {
        interruptedJobs.clear();
        if (first.hasWorkerLimit()) {
          // The leader adds the other workers.
          incarnationsByJob.put(first, new LinkedHashSet<>(first.getOwners()));
        } else {
          exclusiveJob = first;
        }
      }
    }
    interruptedJobs.removeIf(job -> job.hasEnded() || isActive(job));
  }

  private void replaceAllocations(
      String exclusiveJobId, List<Allocation> allocations, Collection<String> interruptedJobIds) {
    exclusiveJob = jobsById.get(exclusiveJobId);
    incarnationsByJob.clear();
    for (Allocation allocation : allocations) {
      ReplicatedJob job = jobsById.get(allocation.getJobId());
      if (job != null) {
        incarnationsByJob.put(job, new LinkedHashSet<>(allocation.getIncarnationsList()));
      }
    }
    interruptedJobs.clear();
    interruptedJobIds.stream()
        .filter(jobsById::containsKey)
        .map(jobsById::get)
        .forEach(interruptedJobs::add);
  }
}
