package org.lorvik.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.proto.Stage;
import org.lorvik.engine.proto.TaskResult;

class StageResultsTest {
  private final StageResults results = new StageResults();

  @Test
  void onlyResultsWithFilesOnALostWorkerAreRemoved() {
    results.addResult(0, 10, createResult(true));
    results.addResult(1, 10, createResult(false));
    results.addResult(2, 11, createResult(true));

    assertThat(results.removeLostResults(incarnation -> incarnation == 11)).containsExactly(0);
    assertThat(results.getCount()).isEqualTo(2);
  }

  @Test
  void stageDependsOnTheHoldersSinceItsRestartStage() {
    Stage first = Stage.newBuilder().setName("first").setRestartCount(1).build();
    Stage reader = Stage.newBuilder().setReadsTemporaryFiles(true).build();
    results.addResult(0, 10, createResult(true));
    Stage second = results.linkStage(first, reader);
    results.clearResults();
    results.addResult(0, 11, createResult(true));

    Stage third = results.linkStage(second, reader);

    assertThat(third.getHolderIncarnationsList()).containsExactly(10L, 11L);
    assertThat(StageResults.getRestartStage(third)).isEqualTo(first);
    assertThat(results.linkStage(third, Stage.getDefaultInstance()))
        .isEqualTo(Stage.newBuilder().setRestartCount(1).build());
  }

  private static TaskResult createResult(boolean hasLocalFiles) {
    return TaskResult.newBuilder()
        .setResult(ByteString.EMPTY)
        .setHasLocalFiles(hasLocalFiles)
        .build();
  }
}
