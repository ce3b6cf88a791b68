package org.lorvik.engine.coordinator;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.stream.IntStream;
import org.lorvik.engine.proto.Stage;

/** The waiting tasks of a stage, and the workers that probably have their input on a local disk. */
final class TaskQueue {
  private final SequencedSet<Integer> taskIndexes = new LinkedHashSet<>();
  private final Map<Integer, Long> incarnationsByKey = new HashMap<>();
  private List<Integer> affinityKeys = List.of();

  /** Replaces the waiting tasks by all tasks of {@code stage}. */
  void startStage(Stage stage) {
    affinityKeys = stage.getAffinityKeysList();
    taskIndexes.clear();
    IntStream.range(0, stage.getTaskCount()).forEach(taskIndexes::add);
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
    if (hasKey(taskIndex)) {
      incarnationsByKey.put(affinityKeys.get(taskIndex), incarnation);
    }
  }

  /** Removes the first task, or with {@code requiresAffinity} the first that prefers the worker. */
  Optional<Integer> takeTask(long incarnation, boolean requiresAffinity) {
    Optional<Integer> taskIndex =
        taskIndexes.stream()
            .filter(
                index ->
                    !requiresAffinity
                        || (hasKey(index)
                            && incarnationsByKey.getOrDefault(affinityKeys.get(index), 0L)
                                == incarnation))
            .findFirst();
    taskIndex.ifPresent(taskIndexes::remove);
    return taskIndex;
  }

  private boolean hasKey(int taskIndex) {
    return taskIndex >= 0 && taskIndex < affinityKeys.size();
  }
}
