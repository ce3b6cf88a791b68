package org.lorvik.engine.channel.gather;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.graph.SlicedRows;
import org.lorvik.engine.graph.SlicedRowsEncoder;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

class UnpackedStepsTest {
  private static final long LIMIT_BYTES = 1 << 20;

  private final BufferManager manager = new BufferManager();
  private final UnpackedSteps cache = new UnpackedSteps(manager);
  private final List<NativeBuffer> buffers = new ArrayList<>();

  @AfterEach
  void closeBuffers() {
    cache.close();
    buffers.forEach(NativeBuffer::close);
  }

  @Test
  void existsOnlyInSpareMemory() {
    manager.setLimitBytes(LIMIT_BYTES);
    manager.setEvictsEagerly(false);
    SlicedRows rows = encodeRow(3, 40_000);
    assertThat(readLastIndex(rows)).isEqualTo(40_000);

    try (var _ = manager.allocateBuffer(LIMIT_BYTES * 6 / 10)) {
      assertThat(readLastIndex(rows)).isEqualTo(40_000);
      try (var _ = manager.allocateBuffer(LIMIT_BYTES * 2 / 10)) {
        assertThat(readLastIndex(rows)).isZero();
      }
      assertThat(readLastIndex(rows)).isZero();
    }

    assertThat(manager.getUsedBytes()).isZero();
    assertThat(readLastIndex(rows)).isEqualTo(40_000);
  }

  @Test
  void unpacksIndexesOfAtMost24Bits() {
    assertThat(readLastIndex(encodeRow(3, 1 << 24))).isZero();
    assertThat(readLastIndex(encodeRow(3, (1 << 24) - 1))).isEqualTo((1 << 24) - 1);
  }

  /** Returns the first lane's index in the second step, or 0 if the steps are not cached. */
  private int readLastIndex(SlicedRows rows) {
    try (var _ = manager.openWorkingSet()) {
      long steps = cache.pinSteps(rows);
      long mask = rows.isWide() ? UnpackedSteps.MAX_WIDE_INDEX : Character.MAX_VALUE;
      long offset = UnpackedSteps.getStepBytes(rows.isWide());
      return steps == 0 ? 0 : (int) (NativeMemory.getLongAtOffset(steps, offset) & mask);
    }
  }

  private SlicedRows encodeRow(int firstIndex, int secondIndex) {
    long offsets = allocateZeros(2 * Integer.BYTES);
    NativeMemory.setInt(offsets, 1, 2);
    long indexes = allocateZeros(2 * Integer.BYTES);
    NativeMemory.setInt(indexes, 0, firstIndex);
    NativeMemory.setInt(indexes, 1, secondIndex);
    SlicedRowsEncoder.encodeRows(
        BufferManager.getProcessManager(),
        new SlicedRowsEncoder.Rows(1, offsets, indexes, 0),
        this::allocateZeros);
    return new SlicedRows(buffers.getLast().getAddress(), /* isWeighted= */ false);
  }

  private long allocateZeros(long size) {
    buffers.add(NativeBuffer.allocate(size));
    buffers.getLast().getSegment().fill((byte) 0);
    return buffers.getLast().getAddress();
  }
}
