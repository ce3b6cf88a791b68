package org.lorvik.engine.coordinator.stage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.proto.PinnedInputs;
import org.lorvik.engine.proto.Stage;
import org.lorvik.engine.proto.TaskOutput;

class StageResultsTest {
  private final StageResults results = new StageResults();

  @Test
  void onlyResultsWithFilesOnALostWorkerAreRemoved() {
    results.addResult(createOutput(0, 10, true));
    results.addResult(createOutput(1, 10, false));
    results.addResult(createOutput(2, 11, true));

    assertThat(results.removeLostResults(incarnation -> incarnation == 11)).containsExactly(0);
    assertThat(results.getCount()).isEqualTo(2);
  }

  @Test
  void stageKeepsItsRestartStageAndTheHoldersOfAnEarlierRelease() {
    Stage first = Stage.newBuilder().setName("first").setRestartCount(1).build();
    Stage reader = Stage.newBuilder().setReadsTemporaryFiles(true).build();
    Stage second =
        StageResults.linkStage(first, reader).toBuilder().addHolderIncarnations(10).build();
    Stage third = StageResults.linkStage(second, reader);

    assertThat(third.getHolderIncarnationsList()).containsExactly(10L);
    assertThat(StageResults.getRestartStage(third)).isEqualTo(first);
    assertThat(StageResults.linkStage(third, Stage.getDefaultInstance()))
        .isEqualTo(Stage.newBuilder().setRestartCount(1).setChainNumber(1).build());
  }

  @Test
  void restartOfAllStagesKeepsStateOfFailedStage() {
    Stage failed =
        Stage.newBuilder()
            .setTaskCount(2)
            .addSourceTopics("news")
            .setState(ByteString.copyFromUtf8("state"))
            .setPinnedInputs(PinnedInputs.newBuilder().setIsIncomplete(true))
            .build();

    assertThat(StageResults.linkRestart(failed, Stage.getDefaultInstance()))
        .isEqualTo(
            failed.toBuilder().clearTaskCount().setRestartCount(1).setChainNumber(1).build());
  }

  private static TaskOutput createOutput(int taskIndex, long holder, boolean hasLocalFiles) {
    return TaskOutput.newBuilder()
        .setTaskIndex(taskIndex)
        .setHolder(holder)
        .setLocalRoot(hasLocalFiles ? "root" : "")
        .build();
  }
}
