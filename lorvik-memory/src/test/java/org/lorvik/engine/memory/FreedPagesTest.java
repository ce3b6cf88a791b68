package org.lorvik.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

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
  void batchesReleasesAtLimit() {
    pages.addFreedBytes(100);
    assertThat(pages.pollRelease(LIMIT_BYTES, LIMIT_BYTES)).isFalse();
    pages.addFreedBytes(1);
    assertThat(pages.pollRelease(LIMIT_BYTES, LIMIT_BYTES)).isTrue();
  }
}
