package org.lorvik.engine.coordinator.stage;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.lorvik.engine.proto.Stage;
import org.lorvik.engine.proto.TaskOutput;

/** The results of a stage's tasks, and the workers that hold the local files that they refer to. */
final class StageResults {
  private final Map<Integer, TaskOutput> outputsByTask = new TreeMap<>();

  int getCount() {
    return outputsByTask.size();
  }

  /** Returns the results in task order. */
  List<ByteString> listResults() {
    return outputsByTask.values().stream().map(TaskOutput::getResult).toList();
  }

  /** Returns the incarnation that has each task's files, in task order. */
  List<Long> listHolders() {
    return outputsByTask.values().stream().map(TaskOutput::getHolder).toList();
  }

  void addResult(TaskOutput output) {
    outputsByTask.put(output.getTaskIndex(), output);
  }

  /** Removes the results whose files are lost, and returns their tasks. */
  List<Integer> removeLostResults(LongPredicate isLive) {
    List<Integer> taskIndexes =
        outputsByTask.values().stream()
            .filter(output -> !output.getLocalRoot().isEmpty() && !isLive.test(output.getHolder()))
            .map(TaskOutput::getTaskIndex)
            .toList();
    taskIndexes.forEach(outputsByTask::remove);
    return taskIndexes;
  }

  void clearResults() {
    outputsByTask.clear();
  }

  /** Returns {@code next} with the stage that recovers its temporary files. */
  static Stage linkStage(Stage finished, Stage next) {
    Stage.Builder stage =
        next.toBuilder()
            .setRestartCount(finished.getRestartCount())
            .setChainNumber(finished.getChainNumber() + (next.getReadsTemporaryFiles() ? 0 : 1));
    if (next.getReadsTemporaryFiles()) {
      stage
          .addAllHolderIncarnations(finished.getHolderIncarnationsList())
          .setRestartStage(getRestartStage(finished));
    }
    return stage.build();
  }

  /** Returns {@code first} as the successor of {@code failed}, whose input it must read again. */
  static Stage linkRestart(Stage failed, Stage first) {
    Stage.Builder stage =
        first.toBuilder()
            .setRestartCount(failed.getRestartCount() + 1)
            .setChainNumber(failed.getChainNumber() + 1);
    if (failed.hasPinnedInputs() || first.getTaskCount() == 0) {
      copyPins(failed, stage);
    }
    if (first.getTaskCount() == 0) {
      // A job that cannot read its input again continues from the finished graph in this state.
      stage
          .setState(failed.getState())
          .clearSourceTopics()
          .addAllSourceTopics(failed.getSourceTopicsList());
    }
    return stage.build();
  }

  /** Copies the versions of the job's input. An earlier release has them only in its states. */
  static void copyPins(Stage source, Stage.Builder target) {
    if (source.hasPinnedInputs()) {
      target.setPinnedInputs(source.getPinnedInputs());
    } else {
      target.setState(source.getState());
      if (source.hasRestartStage()) {
        target.setRestartStage(source.getRestartStage());
      }
    }
  }

  static Stage getRestartStage(Stage stage) {
    return stage.getReadsTemporaryFiles() ? stage.getRestartStage() : stage;
  }
}
