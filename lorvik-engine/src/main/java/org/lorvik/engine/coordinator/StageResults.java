package org.lorvik.engine.coordinator;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.lorvik.engine.proto.Stage;
import org.lorvik.engine.proto.TaskResult;

/** The results of a stage's tasks, and the workers that hold the local files that they refer to. */
final class StageResults {
  private final Map<Integer, ByteString> resultsByTask = new TreeMap<>();
  private final Map<Integer, Long> holdersByTask = new TreeMap<>();

  int getCount() {
    return resultsByTask.size();
  }

  /** Returns the results in task order. */
  List<ByteString> listResults() {
    return List.copyOf(resultsByTask.values());
  }

  /** Adds the result of a task or of the planning step. */
  void addResult(int taskIndex, long incarnation, TaskResult result) {
    if (!result.hasPlan()) {
      resultsByTask.put(taskIndex, result.getResult());
    }
    if (result.getHasLocalFiles()) {
      holdersByTask.put(taskIndex, incarnation);
    }
  }

  /** Removes the results whose files are lost, and returns their tasks. */
  List<Integer> removeLostResults(LongPredicate isLive) {
    List<Integer> taskIndexes =
        holdersByTask.entrySet().stream()
            .filter(entry -> !isLive.test(entry.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    taskIndexes.forEach(resultsByTask::remove);
    taskIndexes.forEach(holdersByTask::remove);
    return taskIndexes;
  }

  void clearResults() {
    resultsByTask.clear();
    holdersByTask.clear();
  }

  /**
   * Returns {@code next} with the workers that it depends on, and the stage that recovers their
   * files.
   */
  Stage linkStage(Stage finished, Stage next) {
    Stage.Builder stage = next.toBuilder().setRestartCount(finished.getRestartCount());
    if (next.getReadsTemporaryFiles()) {
      Set<Long> holders = new TreeSet<>(finished.getHolderIncarnationsList());
      holders.addAll(holdersByTask.values());
      stage.addAllHolderIncarnations(holders).setRestartStage(getRestartStage(finished));
    }
    return stage.build();
  }

  static Stage getRestartStage(Stage stage) {
    return stage.getReadsTemporaryFiles() ? stage.getRestartStage() : stage;
  }
}
