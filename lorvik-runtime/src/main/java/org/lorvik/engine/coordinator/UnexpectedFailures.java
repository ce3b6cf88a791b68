package org.lorvik.engine.coordinator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.WorkerInfo;

/** Takes an exception of an unknown type for one worker's fault, until another confirms it. */
final class UnexpectedFailures {
  // A job that fits on no other worker would otherwise evict the same one forever.
  private static final int MAX_EVICTION_COUNT = 2;

  private record Progress(String stageName, int committedSuperstep) {}

  private final ActiveJob job;
  private final Membership membership;
  private final Map<Progress, List<String>> evictedIdsByProgress = new HashMap<>();

  UnexpectedFailures(ActiveJob job, Membership membership) {
    this.job = job;
    this.membership = membership;
  }

  /** Returns false, and keeps {@code worker}, if the job has failed at this progress before. */
  boolean evictSuspect(WorkerInfo worker, Failure failure) {
    List<String> evictedIds =
        evictedIdsByProgress.computeIfAbsent(
            new Progress(
                job.getData().getStage().getName(), job.getReplicated().getCommittedSuperstep()),
            _ -> new ArrayList<>());
    if (evictedIds.size() == MAX_EVICTION_COUNT
        || !evictedIds.stream().allMatch(worker.getId()::equals)) {
      return false;
    }
    evictedIds.add(worker.getId());
    if (membership.getUsableWorkers().size() > 1) {
      membership.quarantineWorker(worker.getIncarnation(), failure.getMessage());
    } else {
      membership.evictWorker(worker.getIncarnation(), failure.getMessage(), /* hasExited= */ false);
    }
    return true;
  }
}
