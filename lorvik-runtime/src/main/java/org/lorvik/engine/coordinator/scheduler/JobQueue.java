package org.lorvik.engine.coordinator.scheduler;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.execution.JobDriver;
import org.lorvik.engine.coordinator.execution.WaitCause;
import org.lorvik.engine.coordinator.execution.WorkerShortage;
import org.lorvik.engine.coordinator.membership.WorkerRegistry;
import org.lorvik.engine.coordinator.metadata.ClusterState;
import org.lorvik.engine.coordinator.metadata.JobError;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;

/**
 * Ranks the unfinished jobs. A job starts only after its <i>prerequisites</i>: the earlier jobs
 * whose locations conflict with its own. They inherit its priority.
 */
final class JobQueue {
  private final ClusterState cluster;
  private final WorkerRegistry membership;
  private final LongFunction<@Nullable JobDriver> findDriver;
  private final JobDependencies dependencies;
  private Map<Long, Set<Long>> prerequisitesByNumber = Map.of();

  JobQueue(
      LeaderContext context,
      ClusterState cluster,
      WorkerRegistry membership,
      LongFunction<@Nullable JobDriver> findDriver) {
    this.cluster = cluster;
    this.membership = membership;
    this.findDriver = findDriver;
    this.dependencies = new JobDependencies(context);
  }

  /** Returns the active jobs and those that may become active, in rank order. */
  List<QueueEntry> rankJobs() {
    List<ReplicatedJob> jobs = List.copyOf(cluster.getUnfinishedJobs());
    prerequisitesByNumber = canJobPass(jobs) ? dependencies.getPrerequisites(jobs) : Map.of();
    Map<Long, Integer> inheritedPriorities = new HashMap<>();
    List<QueueEntry> entries = new ArrayList<>();
    for (ReplicatedJob job : jobs.reversed()) {
      int priority = inheritedPriorities.merge(job.getNumber(), job.getPriority(), Math::max);
      Set<Long> prerequisites = prerequisitesByNumber.get(job.getNumber());
      if (prerequisites != null && !job.isSuspended()) {
        prerequisites.forEach(number -> inheritedPriorities.merge(number, priority, Math::max));
      }
      JobDriver driver = findDriver.apply(job.getNumber());
      if (driver != null) {
        QueueEntry entry = describeStartedJob(driver, priority);
        if (entry.isActive() || entry.isUrgent() || !(job.isSuspended() || job.hasOutcome())) {
          entries.add(entry);
        }
      } else if (!job.isSuspended()
          && (job.equals(jobs.getFirst()) || Set.of().equals(prerequisites))) {
        entries.add(describeQueuedJob(job, priority));
      }
    }
    entries.sort(QueueEntry.RANK_ORDER);
    return entries;
  }

  /** Returns what keeps a job in the queue, or "" if it only waits for its turn. */
  String describeWait(ReplicatedJob job) {
    WorkerShortage shortage = new WorkerShortage(job, membership);
    Set<Long> numbers = prerequisitesByNumber.getOrDefault(job.getNumber(), Set.of());
    // A list of all jobs calls this for each, and few have prerequisites.
    List<ReplicatedJob> candidates = numbers.isEmpty() ? List.of() : cluster.getUnfinishedJobs();
    return candidates.stream()
        .filter(other -> numbers.contains(other.getNumber()))
        .findFirst()
        .map(
            other ->
                "waiting for %s, because one of the two jobs may use the other's output"
                    .formatted(other.getId()))
        .or(() -> shortage.describeCause(shortage.findCause(() -> true)).map(JobError::message))
        .orElse("");
  }

  /** A plain queue behind a running job needs no access to storage. */
  private boolean canJobPass(List<ReplicatedJob> jobs) {
    if (jobs.size() < 2 || jobs.stream().allMatch(cluster::hasStarted)) {
      return false;
    }
    ReplicatedJob exclusiveJob = cluster.getAllocations().findExclusiveJob();
    JobDriver driver = exclusiveJob == null ? null : findDriver.apply(exclusiveJob.getNumber());
    return driver == null
        || driver.isBlocked()
        || driver.allowsBackfill()
        || jobs.stream().anyMatch(ReplicatedJob::isSuspended)
        || jobs.stream().anyMatch(job -> job.getPriority() != jobs.getFirst().getPriority());
  }

  private QueueEntry describeStartedJob(JobDriver driver, int priority) {
    ReplicatedJob job = driver.getJob().getReplicated();
    WaitCause cause = driver.findWaitCause();
    return new QueueEntry(
        job,
        priority,
        driver.isActive(),
        cluster.getAllocations().isInterrupted(job),
        driver.needsWorkersForDrain(),
        driver.needsWorkersForCheckpoint(),
        cause,
        driver.findUnfitWorkers(cause),
        driver.shouldExchangeBlockedWorkers(cause),
        driver.allowsBackfill(),
        driver.hasYieldBackoffEnded(),
        driver.findDiskFailureMillis());
  }

  private QueueEntry describeQueuedJob(ReplicatedJob job, int priority) {
    return new QueueEntry(
        job,
        priority,
        /* isActive= */ false,
        /* isInterrupted= */ false,
        /* needsDrain= */ false,
        /* needsCheckpoint= */ false,
        new WorkerShortage(job, membership).findCause(() -> true),
        /* unfitWorkers= */ Set.of(),
        /* canReleaseBlockedWorkers= */ true,
        /* allowsBackfill= */ false,
        /* mayPreempt= */ true,
        /* diskFailureMillis= */ null);
  }
}
