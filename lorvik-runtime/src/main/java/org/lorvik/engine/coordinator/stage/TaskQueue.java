package org.lorvik.engine.coordinator.stage;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.lorvik.engine.proto.HostList;
import org.lorvik.engine.proto.Stage;
import org.lorvik.engine.proto.WorkerInfo;

/** The waiting tasks of a stage, and the workers that probably have their input on a local disk. */
final class TaskQueue {
  /**
   * The rate at which a worker whose cores are busy serves a file
   * (journal/import-at-300-machines.md).
   */
  private static final long TRANSFER_BYTES_PER_MILLISECOND = 32_000;

  private final SequencedSet<Integer> taskIndexes = new LinkedHashSet<>();
  private final Map<Integer, Long> incarnationsByKey = new HashMap<>();
  private List<Integer> affinityKeys = List.of();
  private List<HostList> inputHosts = List.of();

  // By task of a stage that follows the placement: the incarnation of its future owner, or 0.
  private long[] owners = new long[0];
  private long transferMillis;

  /** Replaces the waiting tasks by all tasks of {@code stage}. */
  void startStage(Stage stage) {
    affinityKeys = stage.getAffinityKeysList();
    inputHosts = stage.getInputHostsList();
    owners = new long[stage.getFollowsPlacement() ? stage.getTaskCount() : 0];
    transferMillis = stage.getLocalInputBytes() / TRANSFER_BYTES_PER_MILLISECOND;
    taskIndexes.clear();
    IntStream.range(0, stage.getTaskCount()).forEach(taskIndexes::add);
  }

  /**
   * Divides the stage's tasks among {@code workers} by their threads, as a first placement does.
   */
  void assignOwners(List<WorkerInfo> workers) {
    if (owners.length > 0 && owners[0] == 0) {
      long[] threads =
          workers.stream()
              .flatMapToLong(
                  worker ->
                      LongStream.generate(worker::getIncarnation).limit(worker.getThreadCount()))
              .toArray();
      Arrays.setAll(
          owners, task -> threads[(int) ((2L * task + 1) * threads.length / (2L * owners.length))]);
    }
  }

  boolean isEmpty() {
    return taskIndexes.isEmpty();
  }

  void addFirstTask(int taskIndex) {
    taskIndexes.addFirst(taskIndex);
  }

  void addLastTask(int taskIndex) {
    taskIndexes.addLast(taskIndex);
  }

  void removeTask(int taskIndex) {
    taskIndexes.remove(taskIndex);
  }

  void recordCompletion(int taskIndex, long incarnation) {
    // A negative key prefers the worker of its complement, and leaves that unchanged.
    if (hasKey(taskIndex) && affinityKeys.get(taskIndex) >= 0) {
      incarnationsByKey.put(affinityKeys.get(taskIndex), incarnation);
    }
  }

  /** Removes the first task that prefers the worker. */
  Optional<Integer> takePreferringTask(WorkerInfo worker) {
    Optional<Integer> taskIndex =
        taskIndexes.stream().filter(index -> prefersWorker(index, worker)).findFirst();
    taskIndex.ifPresent(taskIndexes::remove);
    return taskIndex;
  }

  /**
   * Removes the first task that prefers no incarnation, or else the last task of the worker that
   * most tasks prefer, which is probably the slowest. A worker keeps the tasks that it will
   * probably start before their input could be transferred.
   *
   * @param threadMillisByIncarnation for each busy worker, the estimated time until one more thread
   *     is free
   */
  Optional<Integer> stealTask(Map<Long, Long> threadMillisByIncarnation) {
    Map<Long, Integer> taskCounts = new HashMap<>();
    Optional<Integer> selected = Optional.empty();
    int maxTaskCount = 0;
    for (int taskIndex : taskIndexes) {
      long incarnation = getPreferredIncarnation(taskIndex);
      if (incarnation == 0) {
        selected = Optional.of(taskIndex);
        break;
      }
      int taskCount = taskCounts.merge(incarnation, 1, Integer::sum);
      long waitMillis =
          taskCount * threadMillisByIncarnation.getOrDefault(incarnation, transferMillis);
      if (taskCount > maxTaskCount && waitMillis >= transferMillis) {
        maxTaskCount = taskCount;
        selected = Optional.of(taskIndex);
      }
    }
    selected.ifPresent(taskIndexes::remove);
    return selected;
  }

  /**
   * Returns the estimated time for which {@code worker} reads a task's input from another's disk.
   */
  long getTransferMillis(int taskIndex, WorkerInfo worker) {
    return prefersWorker(taskIndex, worker) ? 0 : transferMillis;
  }

  private boolean prefersWorker(int taskIndex, WorkerInfo worker) {
    if (taskIndex >= 0 && taskIndex < inputHosts.size()) {
      return inputHosts.get(taskIndex).getHostsList().contains(worker.getHost());
    }
    return getPreferredIncarnation(taskIndex) == worker.getIncarnation();
  }

  /** Returns 0 if the task prefers none. */
  private long getPreferredIncarnation(int taskIndex) {
    if (taskIndex >= 0 && taskIndex < owners.length) {
      return owners[taskIndex];
    }
    if (!hasKey(taskIndex)) {
      return 0;
    }
    int key = affinityKeys.get(taskIndex);
    return incarnationsByKey.getOrDefault(Math.max(key, ~key), 0L);
  }

  private boolean hasKey(int taskIndex) {
    return taskIndex >= 0 && taskIndex < affinityKeys.size();
  }
}
