package org.lorvik.engine.coordinator.stage;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.lorvik.engine.proto.HostList;
import org.lorvik.engine.proto.Stage;
import org.lorvik.engine.proto.WorkerInfo;

/** The waiting tasks of a stage, and the workers that probably have their input on a local disk. */
final class TaskQueue {
  /**
   * The rate at which a worker whose cores are busy serves a file (journal/stage-scheduling.md).
   */
  private static final long TRANSFER_BYTES_PER_MILLISECOND = 64_000;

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
   * Divides the stage's tasks among {@code workers} by their threads and their speeds per thread,
   * as a first placement does.
   */
  void assignOwners(List<WorkerInfo> workers, ToDoubleFunction<WorkerInfo> threadSpeeds) {
    if (owners.length == 0 || owners[0] != 0) {
      return;
    }
    double[] shareEnds =
        workers.stream()
            .mapToDouble(worker -> worker.getThreadCount() * threadSpeeds.applyAsDouble(worker))
            .toArray();
    for (int worker = 1; worker < shareEnds.length; worker++) {
      shareEnds[worker] += shareEnds[worker - 1];
    }
    for (int task = 0, worker = 0; task < owners.length; task++) {
      while (shareEnds[worker] <= (task + 0.5) * shareEnds[shareEnds.length - 1] / owners.length) {
        worker++;
      }
      owners[task] = workers.get(worker).getIncarnation();
    }
  }

  boolean isEmpty() {
    return taskIndexes.isEmpty();
  }

  int getTaskCount() {
    return taskIndexes.size();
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

  /** Removes the first task that prefers the worker, unless others would complete it earlier. */
  Optional<Integer> takePreferringTask(WorkerInfo worker, StageForecast forecast) {
    if (forecast.delaysStage(worker.getIncarnation(), transferMillis)) {
      return Optional.empty();
    }
    Optional<Integer> taskIndex =
        taskIndexes.stream().filter(index -> prefersWorker(index, worker)).findFirst();
    taskIndex.ifPresent(taskIndexes::remove);
    return taskIndex;
  }

  /**
   * Removes the first task that prefers no incarnation, or else the task that its preferred worker
   * would complete last. That worker keeps the tasks that it would complete before {@code worker}
   * has fetched their input and run them.
   */
  Optional<Integer> stealTask(WorkerInfo worker, StageForecast forecast) {
    Map<Long, Integer> taskCounts = new HashMap<>();
    Optional<Integer> selected = Optional.empty();
    double latestMillis = forecast.getTaskMillis(worker.getIncarnation()) + transferMillis;
    for (int taskIndex : taskIndexes) {
      long incarnation = getPreferredIncarnation(taskIndex);
      if (incarnation == 0) {
        selected = Optional.of(taskIndex);
        break;
      }
      int position = taskCounts.merge(incarnation, 1, Integer::sum) - 1;
      double completionMillis = forecast.predictCompletionMillis(incarnation, position);
      if (completionMillis >= latestMillis) {
        latestMillis = completionMillis;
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
    if (hasInputHosts(taskIndex)) {
      return inputHosts.get(taskIndex).getHostsList().contains(worker.getHost());
    }
    return getPreferredIncarnation(taskIndex) == worker.getIncarnation();
  }

  /** Returns 0 if the task prefers none. */
  private long getPreferredIncarnation(int taskIndex) {
    if (taskIndex >= 0 && taskIndex < owners.length) {
      return owners[taskIndex];
    }
    if (!hasKey(taskIndex) || hasInputHosts(taskIndex)) {
      return 0;
    }
    int key = affinityKeys.get(taskIndex);
    return incarnationsByKey.getOrDefault(Math.max(key, ~key), 0L);
  }

  private boolean hasInputHosts(int taskIndex) {
    return taskIndex >= 0 && taskIndex < inputHosts.size();
  }

  private boolean hasKey(int taskIndex) {
    return taskIndex >= 0 && taskIndex < affinityKeys.size();
  }
}
