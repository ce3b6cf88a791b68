package org.lorvik.engine.coordinator.scheduler;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.coordinator.context.ActiveJob;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.context.Timeouts;
import org.lorvik.engine.coordinator.execution.JobDriver;
import org.lorvik.engine.coordinator.failover.FailureHandler;
import org.lorvik.engine.coordinator.membership.WorkerRegistry;
import org.lorvik.engine.coordinator.metadata.ClusterState;
import org.lorvik.engine.coordinator.metadata.JobError;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;
import org.lorvik.engine.coordinator.rebalance.HostSpeeds;
import org.lorvik.engine.coordinator.scheduler.WorkerAllocator.Grant;
import org.lorvik.engine.proto.AllocateWorkers;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.CoordinatorMessage;
import org.lorvik.engine.proto.ErrorCode;
import org.lorvik.engine.proto.WorkerInfo;

/**
 * Drives the started jobs, and commits which of them has which workers, one change at a time. A job
 * that must yield takes a checkpoint and unloads its partitions. If it cannot, they stay on their
 * workers, and it resumes as after a leader change. See journal/job-scheduling.md.
 */
public final class JobScheduler {
  private final LeaderContext context;
  private final ClusterState cluster;
  private final WorkerRegistry membership;
  private final FailureHandler failures;
  private final HostSpeeds hostSpeeds;
  private final JobQueue queue;
  private final LocationValidator validator;
  private final RestoredJobFinisher restoredJobs;
  private final Map<Long, JobDriver> driversByNumber = new TreeMap<>();
  // While a change is proposed: the active jobs that it does not affect. Only those advance.
  private @Nullable Set<ReplicatedJob> unaffectedJobs;
  private long scheduledVersion = -1;
  private long scheduledMillis;

  public JobScheduler(
      LeaderContext context,
      ClusterState cluster,
      WorkerRegistry membership,
      FailureHandler failures) {
    this.context = context;
    this.cluster = cluster;
    this.membership = membership;
    this.failures = failures;
    this.hostSpeeds = new HostSpeeds(context::getNowMillis);
    this.queue = new JobQueue(context, cluster, membership, this::findDriver);
    this.validator = new LocationValidator(context, cluster, failures);
    this.restoredJobs = new RestoredJobFinisher(context, cluster);
  }

  public @Nullable JobDriver findDriver(long jobNumber) {
    return driversByNumber.get(jobNumber);
  }

  /** Returns the driver of {@code job}, if that has started and not ended. */
  public @Nullable JobDriver findDriver(ReplicatedJob job) {
    return job.hasEnded() ? null : findDriver(job.getNumber());
  }

  /** Returns what a job without an error has been waiting for, or "". */
  public String describeWait(ReplicatedJob job) {
    JobDriver driver = findDriver(job);
    return driver != null ? driver.describeWait() : job.hasEnded() ? "" : queue.describeWait(job);
  }

  public void handleSizeError(long jobNumber, String reason) {
    JobDriver driver = findDriver(jobNumber);
    if (driver != null) {
      driver.handleSizeError(reason);
    }
  }

  /** Calls {@link JobDriver#holdJob} for every started job, and returns whether all are saved. */
  public boolean holdJobs() {
    return driversByNumber.values().stream()
        .map(JobDriver::holdJob)
        .reduce(true, Boolean::logicalAnd);
  }

  public void closeMasters() {
    driversByNumber.values().forEach(JobDriver::closeMaster);
  }

  public void advanceJobs() {
    removeEndedJobs();
    if (cluster.getInstanceId().isEmpty()) {
      return;
    }
    if (unaffectedJobs == null && isSchedulingDue()) {
      cluster.getStartedJobs().forEach(this::createDriverIfAbsent);
      driversByNumber.values().forEach(JobDriver::startTimeouts);
      boolean hasHungAttempts =
          driversByNumber.values().stream().anyMatch(JobDriver::hasHungAttempts);
      driversByNumber.values().forEach(driver -> driver.setOtherJobsTasks(hasHungAttempts));
      scheduleJobs();
      validator.checkNextJob();
      restoredJobs.checkSuspendedJobs();
    }
    for (JobDriver driver : List.copyOf(driversByNumber.values())) {
      if (unaffectedJobs == null || unaffectedJobs.contains(driver.getJob().getReplicated())) {
        driver.advanceJob();
      }
    }
  }

  /** A pass takes time in proportion to the workers, so it cannot follow each of their messages. */
  private boolean isSchedulingDue() {
    long version = membership.getVersion() + cluster.getAppliedCommandCount();
    if (version == scheduledVersion
        && context.getNowMillis() - scheduledMillis < Timeouts.TICK_MILLIS / 2) {
      return false;
    }
    scheduledVersion = version;
    scheduledMillis = context.getNowMillis();
    return true;
  }

  private void createDriverIfAbsent(ReplicatedJob job) {
    driversByNumber.computeIfAbsent(
        job.getNumber(),
        _ ->
            new JobDriver(
                new ActiveJob(context, job), context, cluster, membership, failures, hostSpeeds));
  }

  private void scheduleJobs() {
    List<QueueEntry> entries = queue.rankJobs();
    ReplicatedJob exclusiveJob = cluster.getAllocations().findExclusiveJob();
    if (entries.size() == 1 && exclusiveJob != null && !exclusiveJob.isSuspended()) {
      // The usual case needs no list of the workers, although each finished task causes a pass.
      setWaitErrors(entries, /* grant= */ Optional.empty());
      return;
    }
    Map<ReplicatedJob, Set<Long>> workersByJob = new LinkedHashMap<>();
    for (ReplicatedJob job : cluster.getAllocations().listActiveJobs()) {
      workersByJob.put(job, collectIncarnations(membership.getLiveWorkers(job)));
    }
    Optional<Grant> grant =
        new WorkerAllocator(
                entries,
                listPreferredWorkers(),
                cluster::isDraining,
                membership.getBlockedWorkers(),
                workersByJob)
            .findGrant();
    setWaitErrors(entries, grant);
    List<QueueEntry> suspendedEntries =
        entries.stream()
            .filter(entry -> entry.isActive() && entry.job().isSuspended() && !entry.isUrgent())
            .filter(entry -> getDriver(entry).canYieldWorkers(/* isInterrupted= */ false))
            .toList();
    if (!suspendedEntries.isEmpty()) {
      proposeAllocation(workersByJob, suspendedEntries, /* grant= */ null, entries);
    } else if (grant.isPresent()) {
      proposeGrant(workersByJob, grant.get(), entries);
    } else if (findExclusiveJob(workersByJob)
        .filter(cluster.getAllocations()::hasWorkerList)
        .isPresent()) {
      proposeAllocation(workersByJob, List.of(), /* grant= */ null, entries);
    }
  }

  /** Does nothing until every job that loses workers can yield them. */
  private void proposeGrant(
      Map<ReplicatedJob, Set<Long>> workersByJob, Grant grant, List<QueueEntry> entries) {
    if (!grant.victims().stream().allMatch(victim -> canYieldTo(victim, grant))) {
      return;
    }
    Set<Long> releasedWorkers =
        new HashSet<>(workersByJob.getOrDefault(grant.entry().job(), Set.of()));
    releasedWorkers.removeAll(grant.incarnations());
    if (!releasedWorkers.isEmpty()) {
      JobDriver driver = getDriver(grant.entry());
      boolean canRelease =
          membership.getBlockedWorkers().containsAll(releasedWorkers)
              ? driver.canReleaseBlockedWorkers()
              : driver.canYieldWorkers(/* isInterrupted= */ false);
      if (!canRelease) {
        return;
      }
      driver.releaseWorkers();
    }
    proposeAllocation(workersByJob, grant.victims(), grant, entries);
  }

  private boolean canYieldTo(QueueEntry victim, Grant grant) {
    return getDriver(victim).canYieldWorkers(grant.entry().canInterrupt(victim));
  }

  /** Prefers usable workers, then those without another job's partitions, then large ones. */
  private List<Long> listPreferredWorkers() {
    Set<Long> usableWorkers = collectIncarnations(membership.getUsableWorkers());
    Set<Long> owners = new HashSet<>();
    cluster.getUnfinishedJobs().forEach(job -> owners.addAll(job.getOwners()));
    return membership.getLiveWorkers().stream()
        .sorted(
            Comparator.comparing(
                    (WorkerInfo worker) -> !usableWorkers.contains(worker.getIncarnation()))
                .thenComparing(worker -> owners.contains(worker.getIncarnation()))
                .thenComparing(WorkerInfo::getMemoryBytes, Comparator.reverseOrder()))
        .map(WorkerInfo::getIncarnation)
        .toList();
  }

  private void setWaitErrors(List<QueueEntry> entries, Optional<Grant> grant) {
    for (JobDriver driver : driversByNumber.values()) {
      driver.setWaitError(findWaitError(driver, entries, grant));
    }
  }

  /** Returns why an inactive job waits, or why an active one must yield. */
  private Optional<JobError> findWaitError(
      JobDriver driver, List<QueueEntry> entries, Optional<Grant> grant) {
    ReplicatedJob job = driver.getJob().getReplicated();
    Optional<QueueEntry> entry = entries.stream().filter(each -> each.job().equals(job)).findAny();
    if (job.isSuspended() && (driver.isActive() || entry.isEmpty())) {
      return Optional.of(JobError.SUSPENSION);
    }
    Optional<QueueEntry> other =
        driver.isActive()
            ? grant
                .filter(each -> entry.filter(each.victims()::contains).isPresent())
                .map(Grant::entry)
            : entries.stream().filter(QueueEntry::isActive).findFirst();
    return entry.flatMap(waiting -> other.map(running -> describeWait(waiting, running)));
  }

  private JobError describeWait(QueueEntry waiting, QueueEntry running) {
    String id = running.job().getId();
    if (running.priority() > waiting.priority()) {
      return new JobError(
          ErrorCode.PREEMPTED,
          "preempted by %s, which runs with priority %d".formatted(id, running.priority()));
    }
    return new JobError(
        ErrorCode.WAITING_FOR_JOB,
        "waiting for "
            + id
            + (waiting.isActive() || waiting.isInterrupted()
                ? " to move or save its partitions"
                : ", which got the workers while this job was paused"));
  }

  /** Proposes that the jobs of {@code yieldingEntries} become inactive, and {@code grant}. */
  private void proposeAllocation(
      Map<ReplicatedJob, Set<Long>> workersByJob,
      List<QueueEntry> yieldingEntries,
      @Nullable Grant grant,
      List<QueueEntry> entries) {
    Command.Builder command = Command.newBuilder();
    Set<Long> lentWorkers = new HashSet<>();
    for (QueueEntry entry : entries.stream().filter(QueueEntry::isInterrupted).toList()) {
      command.addInterruptedJobIds(entry.job().getId());
      lentWorkers.addAll(entry.job().getOwners());
    }
    for (QueueEntry entry : yieldingEntries) {
      getDriver(entry).yieldWorkers();
      Set<Long> workers = Objects.requireNonNull(workersByJob.remove(entry.job()));
      // A job that has only borrowed the workers does not get them back.
      if (grant != null && grant.entry().isUrgent() && Collections.disjoint(workers, lentWorkers)) {
        command.addInterruptedJobIds(entry.job().getId());
      }
    }
    Set<ReplicatedJob> keptJobs = new HashSet<>(workersByJob.keySet());
    if (grant != null) {
      keptJobs.remove(grant.entry().job());
      workersByJob.put(grant.entry().job(), grant.incarnations());
    }
    Optional<ReplicatedJob> exclusiveJob = findExclusiveJob(workersByJob);
    exclusiveJob.ifPresentOrElse(
        job -> command.setJobId(job.getId()).setActivateJob(true),
        () -> command.setAllocateWorkers(convertAllocations(workersByJob)));
    // A job that becomes exclusive also gets the evicted workers of other jobs, when they rejoin.
    Optional<JobDriver> growingDriver =
        exclusiveJob
            .or(() -> Optional.ofNullable(grant).map(each -> each.entry().job()))
            .filter(cluster.getAllocations()::isActive)
            .map(this::findDriver);
    unaffectedJobs = keptJobs;
    context.proposeCommand(
        command,
        () -> {
          unaffectedJobs = null;
          scheduledVersion = -1;
          growingDriver.ifPresent(JobDriver::handleNewWorkers);
        });
  }

  /** Returns the only job if it has every worker and no limit. Joiners then need no command. */
  private Optional<ReplicatedJob> findExclusiveJob(Map<ReplicatedJob, Set<Long>> workersByJob) {
    return workersByJob.entrySet().stream()
        .filter(entry -> entry.getValue().size() == membership.getLiveCount())
        .map(Map.Entry::getKey)
        .filter(job -> workersByJob.size() == 1 && !job.hasWorkerLimit() && !job.hasOutcome())
        .findAny();
  }

  private static AllocateWorkers convertAllocations(Map<ReplicatedJob, Set<Long>> workersByJob) {
    AllocateWorkers.Builder allocations = AllocateWorkers.newBuilder();
    workersByJob.forEach(
        (job, workers) ->
            allocations.addAllocationsBuilder().setJobId(job.getId()).addAllIncarnations(workers));
    return allocations.build();
  }

  private static Set<Long> collectIncarnations(Collection<WorkerInfo> workers) {
    return workers.stream()
        .map(WorkerInfo::getIncarnation)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private JobDriver getDriver(QueueEntry entry) {
    return Objects.requireNonNull(findDriver(entry.job().getNumber()));
  }

  private void removeEndedJobs() {
    for (JobDriver driver : List.copyOf(driversByNumber.values())) {
      ActiveJob job = driver.getJob();
      if (job.getReplicated().hasEnded()) {
        // Workers that were disconnected when the job's outcome was decided learn of it here.
        CoordinatorMessage message = driver.createEndMessage();
        membership
            .getLiveWorkers()
            .forEach(worker -> membership.sendMessage(worker.getIncarnation(), message));
        driver.closeMaster();
        driversByNumber.remove(job.getReplicated().getNumber());
      }
    }
  }
}
