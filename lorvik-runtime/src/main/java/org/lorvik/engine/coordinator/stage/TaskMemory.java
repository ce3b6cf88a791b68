package org.lorvik.engine.coordinator.stage;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.lorvik.engine.coordinator.membership.WorkerRegistry;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;
import org.lorvik.engine.coordinator.resource.JobMemory;
import org.lorvik.engine.proto.WorkerInfo;

/**
 * Decides how much memory a stage's tasks get, and which workers have enough. A task may need as
 * much as the earlier tasks had that planned it or wrote its input.
 */
final class TaskMemory {
  // The rest of a worker's memory is for its JVM and for estimates that are too low.
  private static final double TASK_MEMORY_FRACTION = 0.7;

  private final ReplicatedJob job;
  private final WorkerRegistry membership;
  private final JobMemory memory;
  private final Set<Integer> tasksRunAlone = new HashSet<>();
  private long maxGrantedBytes;
  // Workers with at most this much memory per task get no further tasks.
  private long insufficientBytes = Long.MIN_VALUE;

  TaskMemory(ReplicatedJob job, WorkerRegistry membership, JobMemory memory) {
    this.job = job;
    this.membership = membership;
    this.memory = memory;
    this.maxGrantedBytes = job.getStage().getMaxTaskMemoryBytes();
  }

  long getMaxGrantedBytes() {
    return maxGrantedBytes;
  }

  /** Returns the usable workers that are not known to be too small. */
  List<WorkerInfo> listEligibleWorkers() {
    return membership.getUsableWorkers(job).stream()
        .filter(worker -> getTaskBytes(worker, /* otherJobsBytes= */ 0) > insufficientBytes)
        .toList();
  }

  /** Returns the memory of a task that may run on any of {@code workers}. */
  long grantMemory(List<WorkerInfo> workers) {
    long bytes =
        workers.stream()
            .mapToLong(worker -> getTaskBytes(worker, memory.getOtherJobsBytes(worker)))
            .min()
            .orElseThrow();
    maxGrantedBytes = Math.max(maxGrantedBytes, bytes);
    return bytes;
  }

  /**
   * Excludes {@code worker}, whose task lacked memory, and all that are no larger. Returns false
   * instead if the cluster has had no larger one.
   */
  boolean excludeWorker(WorkerInfo worker) {
    long bytes = getTaskBytes(worker, /* otherJobsBytes= */ 0);
    // The snapshot of an earlier release has no peak.
    boolean hasLargerWorker =
        Math.max(maxGrantedBytes, getTaskBytes(memory.getPeakThreadBytes())) > bytes;
    if (hasLargerWorker) {
      insufficientBytes = Math.max(insufficientBytes, bytes);
    }
    return hasLargerWorker;
  }

  /**
   * Makes every worker run one task at a time for the rest of the stage, since the partitions of
   * several threads did not fit together. Returns false if the task already ran alone.
   */
  boolean runTaskAlone(WorkerInfo worker, int taskIndex) {
    return worker.getThreadCount() > 1 && tasksRunAlone.add(taskIndex);
  }

  /** Returns how many tasks {@code worker} may run at once. */
  int getConcurrency(WorkerInfo worker) {
    return tasksRunAlone.isEmpty() ? worker.getThreadCount() : 1;
  }

  void startStage() {
    tasksRunAlone.clear();
  }

  String describeShortage() {
    return "not enough memory: the remaining tasks require a worker with more than %d bytes per thread; raise --worker-memory or lower --threads"
        .formatted((long) Math.ceil((double) insufficientBytes / TASK_MEMORY_FRACTION));
  }

  private static long getTaskBytes(WorkerInfo worker, long otherJobsBytes) {
    return getTaskBytes((worker.getMemoryBytes() - otherJobsBytes) / worker.getThreadCount());
  }

  private static long getTaskBytes(long bytesPerThread) {
    return (long) ((double) bytesPerThread * TASK_MEMORY_FRACTION);
  }
}
