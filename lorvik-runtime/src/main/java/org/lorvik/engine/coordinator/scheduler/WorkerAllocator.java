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
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;

/**
 * Finds the next change of the workers' allocation, as a pure function. An active job never loses
 * single workers: it keeps all, or becomes inactive. No job starts or grows while one of a higher
 * rank waits for workers.
 */
final class WorkerAllocator {
  /** {@code entry} gets {@code incarnations}, once each of {@code victims} has yielded its own. */
  record Grant(QueueEntry entry, Set<Long> incarnations, List<QueueEntry> victims) {}

  private final List<QueueEntry> queue;
  private final List<Long> liveWorkers;
  private final LongPredicate isDraining;
  private final Map<QueueEntry, Set<Long>> workersByEntry = new LinkedHashMap<>();

  /**
   * Takes a snapshot of the cluster.
   *
   * @param queue the entries in rank order
   * @param liveWorkers the incarnations, the preferred ones first
   * @param workersByJob the live workers of each active job
   */
  WorkerAllocator(
      List<QueueEntry> queue,
      List<Long> liveWorkers,
      LongPredicate isDraining,
      Map<ReplicatedJob, Set<Long>> workersByJob) {
    this.queue = queue;
    this.liveWorkers = liveWorkers;
    this.isDraining = isDraining;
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
      } else if (entry.isUrgent() || !entry.isBlocked()) {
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
    Set<Long> selected = new LinkedHashSet<>(workersByEntry.getOrDefault(entry, Set.of()));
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
    addFreeWorkers(job, selected, others);
    // One lost worker is not worth another job's reload, unless this job cannot proceed.
    if (!entry.isActive() || entry.isBlocked()) {
      for (QueueEntry other : List.copyOf(others)) {
        if (countMissingWorkers(job, selected) > 0 && entry.canDisplace(other)) {
          victims.add(other);
          others.remove(other);
          addFreeWorkers(job, selected, others);
        }
      }
    }
    if (others.isEmpty() && !job.hasWorkerLimit()) {
      selected.addAll(liveWorkers);
    }
    boolean mayLackWorkers =
        entry.isUrgent() || workersByEntry.isEmpty() || (entry.isActive() && victims.isEmpty());
    return mayLackWorkers || selected.size() >= job.getMinWorkerCount()
        ? Optional.of(new Grant(entry, selected, victims))
        : Optional.empty();
  }

  /** Adds workers that none of {@code others} has, up to the limit of {@code job}. */
  private void addFreeWorkers(ReplicatedJob job, Set<Long> selected, List<QueueEntry> others) {
    liveWorkers.stream()
        .filter(worker -> !isDraining.test(worker) && !selected.contains(worker))
        .filter(worker -> others.stream().noneMatch(other -> getWorkers(other).contains(worker)))
        .limit(Math.max(0, countMissingWorkers(job, selected)))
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
