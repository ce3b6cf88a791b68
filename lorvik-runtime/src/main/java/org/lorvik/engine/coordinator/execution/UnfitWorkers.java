package org.lorvik.engine.coordinator.execution;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.lorvik.engine.coordinator.failover.JobFailureHandler;
import org.lorvik.engine.coordinator.membership.WorkerRegistry;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;
import org.lorvik.engine.coordinator.resource.JobMemory;
import org.lorvik.engine.program.InstanceHeap;
import org.lorvik.engine.proto.WorkerInfo;

/**
 * Selects the workers that a blocked job should exchange for others, and those that would be no
 * better. The owner of a shard that is not abandoned is never selected.
 */
record UnfitWorkers(ReplicatedJob job, WorkerRegistry membership, JobFailureHandler failures) {
  Set<Long> selectByInput() {
    return selectWorkers(failures::hasFailedPlanning);
  }

  Set<Long> selectByCapacity() {
    Set<Long> owners = job.getOwners();
    List<WorkerInfo> candidates =
        membership.getUsableWorkers(job).stream()
            .filter(worker -> !owners.contains(worker.getIncarnation()))
            .toList();
    JobMemory memory = failures.getMemory();
    // A shortage shows that the estimate of the job's size, which caps each limit, is too low.
    Optional<WorkerInfo> fullWorker = candidates.stream().filter(memory::isReplaceable).findFirst();
    if (fullWorker.isPresent()) {
      return selectWorkers(worker -> !memory.isLarger(worker, fullWorker.get()));
    }
    long minBytes = candidates.stream().mapToLong(this::getCapacityBytes).min().orElse(-1);
    return selectWorkers(
        worker ->
            (double) getCapacityBytes(worker) <= JobMemory.MIN_CAPACITY_FACTOR * (double) minBytes);
  }

  private Set<Long> selectWorkers(Predicate<WorkerInfo> isUnfit) {
    Set<Long> owners = job.getOwners();
    return membership.getLiveWorkers().stream()
        .filter(isUnfit)
        .map(WorkerInfo::getIncarnation)
        .filter(worker -> !owners.contains(worker))
        .collect(Collectors.toSet());
  }

  private long getCapacityBytes(WorkerInfo worker) {
    if (!job.hasGraph()) {
      return worker.getMemoryBytes();
    }
    return InstanceHeap.fitsWorker(job.getGraph().getProgramHeap(), worker)
        ? failures.getMemory().getLimitBytes(worker)
        : 0;
  }
}
