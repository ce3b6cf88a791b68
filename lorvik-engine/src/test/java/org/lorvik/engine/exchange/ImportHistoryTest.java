package org.lorvik.engine.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.memory.NativeBuffer;

class ImportHistoryTest {
  /** A partition that stays on its worker through a move keeps its modes, but gets a new inbox. */
  @Test
  void changesAreUnknownUntilTwoConsecutiveDifferences() {
    try (var executor = ParallelExecutor.create(1);
        var imports = new ImportList(NativeBuffer.allocate(Integer.BYTES), new long[] {0}, 6, 1);
        var stage = new ImportStage(new ImportList[] {imports}, 1, executor);
        var history = new ImportHistory(stage, 1)) {
      for (int gap = 0; gap < 2; gap++) {
        history.beginSuperstep(false);
        history.finishSuperstep();
        assertThat(history.findChangedImports(0)).isNull();
        assertThat(applyDifference(history, 5)).isNull();
        assertThat(applyDifference(history, -5)).isEmpty();
        assertThat(applyDifference(history, 0)).containsExactly(0);
      }
    }
  }

  private static int @Nullable [] applyDifference(ImportHistory history, long difference) {
    history.beginSuperstep(true);
    try (NativeBuffer differences = NativeBuffer.allocateLongs(1, difference)) {
      history.applyDifferences(0, differences.getAddress());
    }
    history.finishSuperstep();
    return history.findChangedImports(0);
  }
}
