package org.lorvik.engine.shard;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.graph.SectionTable;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.proto.SectionColumn;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.storage.InMemoryStorage;

class ShardLimitsTest {
  @Test
  void countsBeyond31BitsAreRefused() {
    int maxCount = Integer.MAX_VALUE - 1;

    checkImports(maxCount - 5, 5);
    assertThatThrownBy(() -> checkImports(maxCount, maxCount))
        .isInstanceOf(JobFailedException.class)
        .hasMessageContaining("partitions 1 to 2 with 4294967292 imports");
  }

  private static void checkImports(int firstCount, int secondCount) {
    SectionColumn column =
        SectionColumn.newBuilder()
            .setKind(SectionKind.IMPORTS)
            .addAllElementCounts(List.of(9, firstCount, secondCount, 9))
            .build();
    ShardLimits.checkCount(
        new SectionTable(new InMemoryStorage(), "mem:/graph", List.of(column)),
        SectionKind.IMPORTS,
        "imports",
        ShardAssignment.newBuilder().setFirstPartition(1).setPartitionCount(2).build());
  }
}
