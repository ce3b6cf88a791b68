package org.lorvik.engine.coordinator.scheduler;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import org.lorvik.engine.coordinator.execution.WaitCause;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;

/**
 * Finds the next change of the workers' allocation, as a pure function. An active job keeps all its
 * workers or becomes inactive, except that it exchanges unfit and blocked ones. No job starts or
 * grows while one of a higher rank waits for workers.
 */
final class WorkerAllocator {
  /** {@code entry} gets {@code incarnations}, once each of {@code victims} has yielded its own. */
  record Grant(QueueEntry entry, Set<Long> incarnations, List<QueueEntry> victims) {}

  private final List<QueueEntry> queue;
  private final List<Long> liveWorkers;
  private final LongPredicate isDraining;
  private final Set<Long> blockedWorkers;
  private final Map<QueueEntry, Set<Long>> workersByEntry = new LinkedHashMap<>();

  /**
   * Takes a snapshot of the cluster.
   *
   * @param queue the entries in rank order
   * @param liveWorkers the incarnations, the preferred ones first
   * @param blockedWorkers the incarnations that a job gets only in addition to a usable one
   * @param workersByJob the live workers of each active job
   */
  WorkerAllocator(
      List<QueueEntry> queue,
      List<Long> liveWorkers,
      LongPredicate isDraining,
      Set<Long> blockedWorkers,
      Map<ReplicatedJob, Set<Long>> workersByJob) {
    this.queue = queue;
    this.liveWorkers = liveWorkers;
    this.isDraining = isDraining;
    this.blockedWorkers = blockedWorkers;
    for (QueueEntry entry : queue.reversed()) {
      if (entry.isActive()) {
        workersByEntry.put(entry, workersByJob.getOrDefault(entry.job(), Set.of()));
      }
    }
  }

  Optional<Grant> findGrant() {
    for (QueueEntry entry : queue) {
      if (entry.isActive()) {
        Optional<Grant> growth =
            planGrant(entry)
                .filter(grant -> !grant.incarnations().equals(workersByEntry.get(entry)))
                .filter(_ -> !entry.job().hasOutcome());
        if (growth.isPresent()) {
          return growth;
        }
      } else if (entry.isUrgent() || entry.cause() == WaitCause.NONE) {
        return planGrant(entry);
      }
    }
    // Only a started job shows why it cannot run.
    return workersByEntry.isEmpty()
        ? queue.stream().findFirst().flatMap(this::planGrant)
        : Optional.empty();
  }

  private Optional<Grant> planGrant(QueueEntry entry) {
    ReplicatedJob job = entry.job();
    Set<Long> selected = new LinkedHashSet<>(getWorkers(entry));
    selected.removeAll(entry.unfitWorkers());
    if (entry.canReleaseBlockedWorkers()) {
      selected.removeAll(blockedWorkers);
    }
    Set<Long> owners = job.getOwners();
    liveWorkers.stream().filter(owners::contains).forEach(selected::add);
    List<QueueEntry> others = new ArrayList<>(workersByEntry.keySet());
    others.remove(entry);
    List<QueueEntry> victims = new ArrayList<>();
    for (QueueEntry other : others) {
      if (getWorkers(other).stream().anyMatch(selected::contains)) {
        if (!entry.canDisplace(other) && !entry.canInterrupt(other)) {
          return Optional.empty();
        }
        victims.add(other);
      }
    }
    others.removeAll(victims);
    addFreeWorkers(entry, selected, others);
    for (QueueEntry other : List.copyOf(others)) {
      if (needsWorkersOf(entry, selected, other)) {
        victims.add(other);
        others.remove(other);
        addFreeWorkers(entry, selected, others);
      }
    }
    // The job keeps the unfit and blocked workers that have no replacement.
    for (long worker : getWorkers(entry)) {
      if (countMissingWorkers(job, selected) > 0 || isDraining.test(worker)) {
        selected.add(worker);
      }
    }
    if (others.isEmpty() && !job.hasWorkerLimit()) {
      selected.addAll(liveWorkers);
    } else if (selected.stream().anyMatch(this::acceptsWork)) {
      // Blocked workers fill the remaining slots, for the minimum and as a last resort for memory.
      addWorkers(
          selected,
          others,
          worker -> blockedWorkers.contains(worker) && !entry.unfitWorkers().contains(worker),
          countMissingWorkers(job, selected));
      // Draining workers count towards the minimum, as they do for a job that has all workers.
      addWorkers(selected, others, isDraining, job.getMinWorkerCount() - selected.size());
    }
    boolean mayLackWorkers =
        entry.needsDrain() || workersByEntry.isEmpty() || (entry.isActive() && victims.isEmpty());
    return mayLackWorkers || selected.size() >= job.getMinWorkerCount()
        ? Optional.of(new Grant(entry, selected, victims))
        : Optional.empty();
  }

  private boolean needsWorkersOf(QueueEntry entry, Set<Long> selected, QueueEntry other) {
    boolean hasUsableWorker =
        getWorkers(other).stream().anyMatch(worker -> isUsable(entry, worker));
    boolean lacksMinimum = selected.size() < entry.job().getMinWorkerCount();
    if (entry.isUrgent()
        && entry.canInterrupt(other)
        && ((hasUsableWorker
                && selected.stream().noneMatch(this::acceptsWork)
                && countMissingWorkers(entry.job(), selected) > 0)
            || (entry.needsCheckpoint() && lacksMinimum))) {
      return true;
    }
    return entry.canDisplace(other)
        && countMissingWorkers(entry.job(), selected) > 0
        && (hasUsableWorker || lacksMinimum || !entry.isActive());
  }

  private boolean isUsable(QueueEntry entry, long worker) {
    return acceptsWork(worker) && !entry.unfitWorkers().contains(worker);
  }

  private boolean acceptsWork(long worker) {
    return !isDraining.test(worker) && !blockedWorkers.contains(worker);
  }

  /** Adds usable workers that none of {@code others} has, up to the job's limit. */
  private void addFreeWorkers(QueueEntry entry, Set<Long> selected, List<QueueEntry> others) {
    addWorkers(
        selected,
        others,
        worker -> isUsable(entry, worker),
        countMissingWorkers(entry.job(), selected));
  }

  private void addWorkers(
      Set<Long> selected, List<QueueEntry> others, LongPredicate isCandidate, long maxCount) {
    liveWorkers.stream()
        .filter(worker -> isCandidate.test(worker) && !selected.contains(worker))
        .filter(worker -> others.stream().noneMatch(other -> getWorkers(other).contains(worker)))
        .limit(Math.max(0, maxCount))
        .toList()
        .forEach(selected::add);
  }

  /** A draining worker does not count, so that its partitions can move to a replacement. */
  private long countMissingWorkers(ReplicatedJob job, Collection<Long> selected) {
    return job.getMaxWorkerCount()
        - selected.stream().filter(worker -> !isDraining.test(worker)).count();
  }

  private Set<Long> getWorkers(QueueEntry entry) {
    return workersByEntry.getOrDefault(entry, Set.of());
  }
}
