package org.lorvik.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lorvik.engine.job.MemoryLimitException;

class SpillFileTest {
  private record Block(long address, int length, long value) {}

  @Test
  void keepsBlocksApartAndReusesThem(@TempDir Path directory) {
    SpillFile file = new SpillFile(directory.resolve("spill"), 48 << 20);
    Random random = new Random(1);
    List<Block> blocks = new ArrayList<>();
    // The requests add up to several times the limit, and the used blocks to more than one region.
    for (int request = 0; request < 3000 || !blocks.isEmpty(); request++) {
      if (request < 3000) {
        int length = request == 0 ? 1 << 22 : 32 << random.nextInt(11);
        blocks.add(new Block(file.acquireBlock((long) length * Long.BYTES), length, request));
        BoundsChecker.addRange(blocks.getLast().address(), (long) length * Long.BYTES);
        NativeMemory.fillLongs(blocks.getLast().address(), length + 1, request);
      }
      if (request >= 3000 || blocks.size() > 100) {
        file.deleteIfUnused();
        Block block = blocks.remove(random.nextInt(blocks.size()));
        assertThat(NativeMemory.getLong(block.address(), 0)).isEqualTo(block.value());
        assertThat(NativeMemory.getLong(block.address(), block.length())).isEqualTo(block.value());
        BoundsChecker.removeRange(block.address());
        assertThat(file.recycleBlock(block.address(), (long) block.length() * Long.BYTES)).isTrue();
      }
    }
    assertThat(file.recycleBlock(8, 256)).isFalse();
    assertThatThrownBy(() -> file.acquireBlock(1 << 24))
        .isInstanceOf(MemoryLimitException.class)
        .hasMessageContaining("spill file", "its limit is");
    file.deleteIfUnused();
    assertThat(file.recycleBlock(file.acquireBlock(1 << 24), 1 << 24)).isTrue();
    file.deleteIfUnused();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void growsOnAnInterruptedThread(@TempDir Path directory) {
    SpillFile file = new SpillFile(directory.resolve("spill"), 1 << 20);
    Thread.currentThread().interrupt();
    try {
      assertThat(file.recycleBlock(file.acquireBlock(256), 256)).isTrue();
      assertThat(Thread.currentThread().isInterrupted()).isTrue();
    } finally {
      var _ = Thread.interrupted();
      file.deleteIfUnused();
    }
  }
}
