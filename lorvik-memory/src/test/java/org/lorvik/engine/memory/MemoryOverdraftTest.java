package org.lorvik.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lorvik.engine.job.MemoryLimitException;

class MemoryOverdraftTest {
  private static final long MIB = 1 << 20;

  private final long initialBytes = NativeAllocator.getAllocatedBytes();
  private final List<MemoryLimitException> reports = new ArrayList<>();
  private BufferPool pool = new BufferPool();
  @TempDir private Path directory;

  @AfterEach
  void checkNoLeak() {
    MemoryOverdraft.setEnabled(null);
    NativeAllocator.setLimitBytes(Long.MAX_VALUE);
    pool.freeUnusedBuffers();
    assertThat(NativeAllocator.getAllocatedBytes()).isEqualTo(initialBytes);
  }

  @Test
  void reportsLongLivedBuffersOnlyIfTheyAloneExceedLimit() {
    enableOverdraft("spill");
    try (var _ = pool.acquireBuffer(2 * MIB);
        var _ = NativeBuffer.allocate(3 * MIB)) {
      assertThat(reports).isEmpty();
      try (var _ = NativeBuffer.allocate(3 * MIB)) {
        assertThat(reports).isNotEmpty();
        assertThat(NativeAllocator.getAllocatedBytes()).isLessThan(NativeAllocator.getLimitBytes());
      }
    }
  }

  @Test
  void refusesOptionalWorkWithoutReport() {
    enableOverdraft("spill");
    assertThatThrownBy(() -> OptionalAllocations.runWork(() -> pool.acquireBuffer(16 * MIB)))
        .isInstanceOf(MemoryLimitException.class);
    assertThatThrownBy(() -> OptionalAllocations.runWork(() -> NativeBuffer.allocate(16 * MIB)))
        .isInstanceOf(MemoryLimitException.class);
    assertThat(reports).isEmpty();
  }

  @Test
  void extendsSpillFileUpToBound() {
    enableOverdraft("spill");
    try (var _ = pool.acquireBuffer(16 * MIB)) {
      assertThat(reports).hasSize(1);
      assertThat(NativeAllocator.getAllocatedBytes()).isEqualTo(initialBytes);
    }
    assertThatThrownBy(() -> pool.acquireBuffer(1024 * MIB))
        .isInstanceOf(MemoryLimitException.class);
  }

  @Test
  void usesMemoryIfDiskRefusesSpillFile() {
    enableOverdraft("missing/spill");
    try (var _ = NativeBuffer.allocate(5 * MIB);
        var _ = pool.acquireBuffer(MIB)) {
      assertThat(reports).isNotEmpty();
    }
  }

  private void enableOverdraft(String spillName) {
    pool = new BufferPool(directory.resolve(spillName), 8 * MIB);
    NativeAllocator.setLimitBytes(initialBytes + 4 * MIB);
    MemoryOverdraft.setEnabled(new MemoryOverdraft(pool, reports::add));
  }
}
