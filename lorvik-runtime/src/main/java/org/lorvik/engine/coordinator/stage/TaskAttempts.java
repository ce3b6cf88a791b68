package org.lorvik.engine.coordinator.stage;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.coordinator.context.JobMessages;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.membership.WorkerRegistry;
import org.lorvik.engine.proto.RunTask;
import org.lorvik.engine.proto.TaskOutput;
import org.lorvik.engine.proto.WorkerInfo;

/** The attempts that occupy workers' threads. A cancelled one does so until it ends. */
final class TaskAttempts {
  /**
   * One run of a task.
   *
   * @param restoredOutput the output of an earlier stage that it writes again, or null
   */
  record Attempt(
      RunTask task,
      WorkerInfo worker,
      long connectionId,
      long startMillis,
      @Nullable TaskOutput restoredOutput) {
    /** Returns whether this is an attempt of the current stage's task {@code taskIndex}. */
    boolean runsTask(int taskIndex) {
      return restoredOutput == null && task.getTaskIndex() == taskIndex;
    }
  }

  private final LeaderContext context;
  private final WorkerRegistry membership;
  private final JobMessages messages;
  private final Map<String, Attempt> activeByName = new LinkedHashMap<>();
  private final Map<String, Attempt> cancelledByName = new HashMap<>();

  TaskAttempts(LeaderContext context, WorkerRegistry membership, JobMessages messages) {
    this.context = context;
    this.membership = membership;
    this.messages = messages;
  }

  boolean isEmpty() {
    return activeByName.isEmpty() && cancelledByName.isEmpty();
  }

  boolean hasRunningAttempt() {
    return streamAll().anyMatch(this::isRunning);
  }

  /** Returns the attempts that are not cancelled. */
  Stream<Attempt> streamActive() {
    return activeByName.values().stream();
  }

  boolean isTaskActive(int taskIndex) {
    return streamActive().anyMatch(attempt -> attempt.runsTask(taskIndex));
  }

  Map<Long, Integer> countByIncarnation() {
    Map<Long, Integer> counts = new HashMap<>();
    streamAll()
        .forEach(attempt -> counts.merge(attempt.worker().getIncarnation(), 1, Integer::sum));
    return counts;
  }

  /** Returns for each busy worker the age of its oldest attempt, divided by its thread count. */
  Map<Long, Long> estimateThreadMillis() {
    long nowMillis = context.getNowMillis();
    return streamAll()
        .collect(
            Collectors.toMap(
                attempt -> attempt.worker().getIncarnation(),
                attempt -> (nowMillis - attempt.startMillis()) / attempt.worker().getThreadCount(),
                Math::max));
  }

  void startAttempt(
      WorkerInfo worker, RunTask.Builder builder, @Nullable TaskOutput restoredOutput) {
    RunTask task = builder.setAttemptName(Long.toHexString(context.nextRandomLong())).build();
    long connectionId = membership.getConnectionId(worker.getIncarnation());
    activeByName.put(
        task.getAttemptName(),
        new Attempt(task, worker, connectionId, context.getNowMillis(), restoredOutput));
    membership.sendMessage(
        worker.getIncarnation(), messages.createMessage().setRunTask(task).build());
  }

  /** Removes an attempt that has ended, and returns it unless it is cancelled or unknown. */
  @Nullable Attempt finishAttempt(String name) {
    cancelledByName.remove(name);
    return activeByName.remove(name);
  }

  /** Returns the attempts that it cancels. */
  List<Attempt> cancelAttempts(Predicate<Attempt> isSelected) {
    List<Attempt> selected = removeActive(isSelected);
    for (Attempt attempt : selected) {
      String name = attempt.task().getAttemptName();
      cancelledByName.put(name, attempt);
      membership.sendMessage(
          attempt.worker().getIncarnation(),
          messages.createMessage().setCancelAttempt(name).build());
    }
    return selected;
  }

  /**
   * Makes the workers report the blocked calls of this job's attempts again. The message ends any
   * other job's epoch, so it goes only to the workers that {@code isAllocated} accepts.
   */
  void announceResumption(Predicate<WorkerInfo> isAllocated) {
    streamAll()
        .map(Attempt::worker)
        .filter(isAllocated)
        .map(WorkerInfo::getIncarnation)
        .distinct()
        .sorted()
        .forEach(
            incarnation ->
                membership.sendMessage(
                    incarnation, messages.createMessage().setResumeTasks(true).build()));
  }

  /** Removes the attempts whose connection has ended, and returns those that were not cancelled. */
  List<Attempt> removeLostAttempts() {
    cancelledByName.values().removeIf(attempt -> !isRunning(attempt));
    return removeActive(attempt -> !isRunning(attempt));
  }

  private List<Attempt> removeActive(Predicate<Attempt> isSelected) {
    List<Attempt> selected = streamActive().filter(isSelected).toList();
    selected.forEach(attempt -> activeByName.remove(attempt.task().getAttemptName()));
    return selected;
  }

  private Stream<Attempt> streamAll() {
    return Stream.concat(streamActive(), cancelledByName.values().stream());
  }

  private boolean isRunning(Attempt attempt) {
    return membership.getConnectionId(attempt.worker().getIncarnation()) == attempt.connectionId();
  }
}
