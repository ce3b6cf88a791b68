package org.lorvik.engine.worker;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The jobs that have state on a worker. Only the active one has an open epoch. */
final class WorkerJobs {
  private final Map<Long, WorkerJob> jobsByNumber = new TreeMap<>();
  // The closed jobs whose work has not stopped.
  private final Set<WorkerJob> stoppingJobs = new LinkedHashSet<>();
  private long activeJobNumber;
  // Every job up to this number has ended, except for unfinishedJobNumbers.
  private long lastEndedJobNumber;
  private Set<Long> unfinishedJobNumbers = Set.of();

  boolean isEmpty() {
    return jobsByNumber.isEmpty();
  }

  int getJobCount() {
    return jobsByNumber.size();
  }

  /** Returns whether a job that has not ended may be waiting for an I/O call. */
  boolean hasPendingWork() {
    return jobsByNumber.values().stream().anyMatch(WorkerJob::hasPendingWork);
  }

  boolean hasEnded(long jobNumber) {
    return jobNumber <= lastEndedJobNumber && !unfinishedJobNumbers.contains(jobNumber);
  }

  long getEndedCount() {
    return lastEndedJobNumber - unfinishedJobNumbers.size();
  }

  @Nullable WorkerJob findJob(long jobNumber) {
    return jobsByNumber.get(jobNumber);
  }

  @Nullable WorkerJob findActiveJob() {
    return findJob(activeJobNumber);
  }

  long getLogBytes() {
    return jobsByNumber.values().stream().mapToLong(WorkerJob::getLogBytes).sum();
  }

  void cancelTasks() {
    jobsByNumber.values().forEach(WorkerJob::cancelTasks);
  }

  /** Makes a job the active one. The previous one keeps its shards and its log. */
  void activateJob(long jobNumber, Function<Long, WorkerJob> createJob) {
    WorkerJob previous = findActiveJob();
    if (previous != null && jobNumber != activeJobNumber) {
      previous.deactivateJob();
    }
    activeJobNumber = jobNumber;
    jobsByNumber.computeIfAbsent(jobNumber, createJob).activateJob();
  }

  /**
   * Drops the jobs up to {@code lastNumber}, except for {@code exceptions}, and calls back once job
   * {@code lastNumber} writes nothing more.
   */
  void endJobs(long lastNumber, List<Long> exceptions, Runnable onStopped) {
    unfinishedJobNumbers =
        Stream.concat(
                exceptions.stream().filter(number -> !hasEnded(number)),
                unfinishedJobNumbers.stream().filter(number -> number > lastNumber))
            .collect(Collectors.toSet());
    lastEndedJobNumber = Math.max(lastEndedJobNumber, lastNumber);
    WorkerJob lastJob = jobsByNumber.remove(lastNumber);
    removeJobs(this::hasEnded).forEach(job -> stopJob(job, () -> {}));
    if (lastJob == null) {
      onStopped.run();
    } else {
      stopJob(lastJob, onStopped);
    }
  }

  /** Replaces the compute threads if an inactive or ended job occupies them. */
  void isolateInactiveJobs() {
    jobsByNumber.values().forEach(WorkerJob::isolateComputeWork);
    stoppingJobs.forEach(WorkerJob::isolateComputeWork);
  }

  /** Drops the state of the selected jobs, without marking them as ended. */
  void closeJobs(LongPredicate isSelected) {
    removeJobs(isSelected).forEach(job -> stopJob(job, () -> {}));
  }

  /** Drops the state of each job that has some from its given epoch or an earlier one. */
  void resetJobs(Map<Long, Long> epochsByJobNumber) {
    closeJobs(
        number ->
            Objects.requireNonNull(findJob(number)).getFirstEpoch()
                <= epochsByJobNumber.getOrDefault(number, 0L));
  }

  private List<WorkerJob> removeJobs(LongPredicate isSelected) {
    List<WorkerJob> selectedJobs =
        jobsByNumber.values().stream().filter(job -> isSelected.test(job.getJobNumber())).toList();
    jobsByNumber.values().removeAll(selectedJobs);
    return selectedJobs;
  }

  private void stopJob(WorkerJob job, Runnable onStopped) {
    stoppingJobs.add(job);
    job.closeJob(
        () -> {
          stoppingJobs.remove(job);
          onStopped.run();
        });
  }
}
