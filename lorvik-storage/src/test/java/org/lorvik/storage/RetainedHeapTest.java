package org.lorvik.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RetainedHeapTest {
  @Test
  void scalesReservationsUntilEachProgramIsReleasedOnce() {
    RetainedHeap heap = new RetainedHeap(1000);
    Runnable firstRelease = heap.retainBytes(250);
    Runnable secondRelease = heap.retainBytes(500);
    assertThat(heap.scaleReservation(10)).isEqualTo(40);

    firstRelease.run();
    firstRelease.run();
    assertThat(heap.scaleReservation(10)).isEqualTo(20);

    secondRelease.run();
    assertThat(heap.scaleReservation(10)).isEqualTo(10);
  }
}
