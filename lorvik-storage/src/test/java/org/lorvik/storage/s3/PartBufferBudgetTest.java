package org.lorvik.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class PartBufferBudgetTest {
  private static final int PART_BYTES = 100;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private PartBufferBudget budget = new PartBufferBudget(PART_BYTES, Duration.ZERO);

  @Test
  void uploadWaitsForRunningRequestHoweverSlow() throws Exception {
    PartBufferBudget.Reservation first = startUpload();
    FutureTask<PartBufferBudget.Reservation> second = startConcurrentUpload();
    assertThatThrownBy(() -> second.get(500, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    first.releaseBytes();
    assertThat(second).succeedsWithin(TIMEOUT);
  }

  @Test
  void uploadDoesNotWaitForIdleUpload() throws Exception {
    PartBufferBudget.Reservation first = startUpload();
    FutureTask<PartBufferBudget.Reservation> second = startConcurrentUpload();
    first.endWrite();
    assertThat(second).succeedsWithin(TIMEOUT);
  }

  @Test
  void threadDoesNotWaitForItsOwnUpload() throws Exception {
    budget = new PartBufferBudget(PART_BYTES, Duration.ofDays(1));
    startUpload().endWrite();
    assertThat(startUpload()).isNotNull();
  }

  @Test
  void interruptedUploadLeavesTheQueue() throws Exception {
    PartBufferBudget.Reservation first = startConcurrentUpload().get();
    Thread.currentThread().interrupt();
    assertThatThrownBy(this::startUpload).isInstanceOf(InterruptedIOException.class);
    assertThat(Thread.interrupted()).isTrue();
    first.releaseBytes();
    assertThat(startConcurrentUpload()).succeedsWithin(TIMEOUT);
  }

  private FutureTask<PartBufferBudget.Reservation> startConcurrentUpload() {
    FutureTask<PartBufferBudget.Reservation> upload = new FutureTask<>(this::startUpload);
    Thread.ofPlatform().daemon().start(upload);
    return upload;
  }

  private PartBufferBudget.Reservation startUpload() throws InterruptedIOException {
    PartBufferBudget.Reservation reservation = budget.createReservation();
    reservation.startWrite();
    reservation.reserveBytes(PART_BYTES);
    return reservation;
  }
}
