package org.lorvik.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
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
    BufferPool.setProcessPool(null);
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
  void reportsDamageInSealedSpilledBufferAndItsSlice() {
    AtomicInteger damageCount = new AtomicInteger();
    pool = new BufferPool(directory.resolve("spill"), 8 * MIB, damageCount::incrementAndGet);
    NativeAllocator.setLimitBytes(initialBytes + 1);
    try (NativeBuffer buffer = pool.acquireBuffer(MIB).sealContent();
        NativeBuffer slice = buffer.createSlice(4096, 16)) {
      buffer.verifyContent();
      NativeMemory.setByte(slice.getAddress(), 15, (byte) 1);
      assertThatIllegalStateException().isThrownBy(buffer::getSegment);
      assertThatIllegalStateException().isThrownBy(slice::unsealContent);
      assertThat(damageCount).hasValue(2);
    }
  }

  @Test
  void freesUnusedBuffersWithoutOverdraft() {
    BufferPool.setProcessPool(pool);
    NativeAllocator.setLimitBytes(initialBytes + 4 * MIB);
    pool.acquireBuffer(2 * MIB).close();
    try (var _ = NativeBuffer.allocate(3 * MIB)) {
      assertThat(NativeAllocator.getAllocatedBytes()).isEqualTo(initialBytes + 3 * MIB);
    }
  }

  @Test
  void distinguishesLongLivedBuffersThatFitSpillFile() {
    enableOverdraft("spill");
    List<MemoryLimitException> spillReports = new ArrayList<>();
    MemoryOverdraft.setEnabled(new MemoryOverdraft(pool, reports::add, spillReports::add));
    try (var _ = NativeBuffer.allocate(3 * MIB);
        var _ = NativeBuffer.allocate(3 * MIB)) {
      assertThat(spillReports).hasSize(1);
      assertThat(reports).isEmpty();
      NativeBuffer.allocate(8 * MIB).close();
      assertThat(reports).hasSize(1);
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

  @Test
  void concurrentRequestsSpillWithoutReport() throws InterruptedException {
    int threadCount = 4;
    AtomicInteger reportCount = new AtomicInteger();
    pool = new BufferPool(directory.resolve("spill"), 64 * MIB, () -> {});
    long blockBytes = BufferPool.roundCapacity(initialBytes + MIB);
    NativeAllocator.setLimitBytes(initialBytes + blockBytes * 7 / 5);
    MemoryOverdraft.setEnabled(
        new MemoryOverdraft(
            pool, _ -> reportCount.incrementAndGet(), _ -> reportCount.incrementAndGet()));
    List<Callable<NativeBuffer>> requests =
        Collections.nCopies(threadCount, () -> pool.acquireBuffer(blockBytes));

    try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
      for (int round = 0; round < 5000; round++) {
        // The memory suffices for one request, after that has freed this unused buffer.
        pool.freeUnusedMemory();
        pool.acquireBuffer(blockBytes / 2).close();
        threads.invokeAll(requests).forEach(buffer -> buffer.resultNow().close());
      }
    }

    assertThat(reportCount).hasValue(0);
  }

  @Test
  void concurrentLongLivedBuffersSpillWithoutRefusal() throws InterruptedException {
    int threadCount = 4;
    AtomicInteger refusalCount = new AtomicInteger();
    pool = new BufferPool(directory.resolve("spill"), MIB, () -> {});
    NativeAllocator.setLimitBytes(initialBytes + 1024);
    MemoryOverdraft.setEnabled(
        new MemoryOverdraft(pool, _ -> refusalCount.incrementAndGet(), _ -> {}));
    Runnable allocations =
        () -> {
          for (int round = 0; round < 100_000; round++) {
            NativeBuffer.allocate(1024).close();
          }
        };

    try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
      assertThat(
              threads.invokeAll(Collections.nCopies(threadCount, Executors.callable(allocations))))
          .allMatch(result -> result.state() == Future.State.SUCCESS);
    }

    assertThat(refusalCount).hasValue(0);
  }

  private void enableOverdraft(String spillName) {
    pool = new BufferPool(directory.resolve(spillName), 8 * MIB, () -> {});
    NativeAllocator.setLimitBytes(initialBytes + 4 * MIB);
    MemoryOverdraft.setEnabled(new MemoryOverdraft(pool, reports::add, reports::add));
  }
}
