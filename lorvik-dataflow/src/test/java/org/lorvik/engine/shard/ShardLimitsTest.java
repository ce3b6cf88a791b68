package org.lorvik.engine.shard;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.graph.SectionTable;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.proto.SectionColumn;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.storage.InMemoryStorage;

class ShardLimitsTest {
  @Test
  void countsBeyond31BitsAreRefused() {
    int maxCount = Integer.MAX_VALUE - 1;

    checkGhosts(maxCount - 5, 5);
    assertThatThrownBy(() -> checkGhosts(maxCount, maxCount))
        .isInstanceOf(JobFailedException.class)
        .hasMessageContaining("partitions 1 to 2 with 4294967292 ghost values");
  }

  private static void checkGhosts(int firstCount, int secondCount) {
    SectionColumn column =
        SectionColumn.newBuilder()
            .setKind(SectionKind.GHOSTS)
            .addAllElementCounts(List.of(9, firstCount, secondCount, 9))
            .build();
    InMemoryStorage storage = new InMemoryStorage();
    ShardLimits.checkCount(
        new SectionTable(
            storage,
            storage::readImmutableRange,
            BufferManager.getProcessManager(),
            "mem:/graph",
            List.of(column)),
        SectionKind.GHOSTS,
        "ghost values",
        ShardAssignment.newBuilder().setFirstPartition(1).setPartitionCount(2).build());
  }
}
