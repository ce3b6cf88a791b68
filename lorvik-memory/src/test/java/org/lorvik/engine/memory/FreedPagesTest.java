package org.lorvik.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class FreedPagesTest {
  private static final long LIMIT_BYTES = 3200;

  private final FreedPages pages = new FreedPages();

  @Test
  void keepsPagesThatFitBesideBuffers() {
    pages.addFreedBytes(1200);
    assertThat(pages.pollRelease(2000, LIMIT_BYTES)).isFalse();
    assertThat(pages.pollRelease(2001, LIMIT_BYTES)).isTrue();
    assertThat(pages.pollRelease(LIMIT_BYTES, LIMIT_BYTES)).isFalse();
  }

  @Test
  void boundsRetainedBytesBelowLargeLimit() {
    long limitBytes = 1L << 40;
    pages.addFreedBytes(4L << 30);
    assertThat(pages.isFull()).isFalse();
    assertThat(pages.pollRelease(0, limitBytes)).isFalse();
    pages.addFreedBytes(1);
    assertThat(pages.isFull()).isTrue();
    assertThat(pages.pollRelease(0, limitBytes)).isTrue();
    assertThat(pages.isFull()).isFalse();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void smallManagerReleasesPagesAtLimit() {
    BufferManager manager = new BufferManager();
    manager.setLimitBytes(16 << 20);
    NativeAllocator.releaseFreePages(0);
    manager.allocateBuffer(4 << 20).close();
    assertThat(NativeAllocator.getFreedBytes()).isEqualTo(4 << 20);
    NativeAllocator.releaseFreePages();
    assertThat(NativeAllocator.getFreedBytes()).isEqualTo(4 << 20);

    try (var _ = manager.allocateBuffer(15 << 20)) {
      assertThat(NativeAllocator.getFreedBytes()).isZero();
    }
  }

  @Test
  void batchesReleasesAtLimit() {
    pages.addFreedBytes(100);
    assertThat(pages.pollRelease(LIMIT_BYTES, LIMIT_BYTES)).isFalse();
    pages.addFreedBytes(1);
    assertThat(pages.pollRelease(LIMIT_BYTES, LIMIT_BYTES)).isTrue();
  }
}
