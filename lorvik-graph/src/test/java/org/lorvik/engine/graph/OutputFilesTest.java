package org.lorvik.engine.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OutputFilesTest {
  @Test
  void fileHoldsTheRootOfThePartitionCountButAtMostSixteen() {
    assertThat(OutputFiles.computeFirstRanges(LongStream.rangeClosed(0, 10).toArray()))
        .containsExactly(0, 3, 6, 9, 10);
    assertThat(OutputFiles.computeFirstRanges(LongStream.rangeClosed(0, 32_768).toArray()))
        .hasSize(2049);
  }

  @Test
  void onlyOnePartitionCanExceedTheRowLimit() {
    long[] firstIndexes = {0, 500_000, 1_000_000, 1_100_000, 4_000_000, 4_000_000, 4_000_001};
    assertThat(OutputFiles.computeFirstRanges(firstIndexes)).containsExactly(0, 2, 3, 5, 6);
  }

  @Test
  void emptyPartitionStartsNoFile() {
    assertThat(OutputFiles.computeFirstRanges(new long[] {0, 0, 0, 5, 5})).containsExactly(2, 4);
    assertThat(OutputFiles.computeFirstRanges(new long[] {0, 0})).containsExactly(1);
  }
}
