package org.lorvik.engine.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.checkpoint.TimedReads.ReadTimeoutException;

class TimedReadsTest {
  private static final long TIMEOUT_MILLIS = 120_000;

  private final TimedReads reads = new TimedReads();
  private final Semaphore releases = new Semaphore(0);

  @Test
  void abandonedReadKeepsItsDestinationUntilItReturns() throws Exception {
    Semaphore gate = new Semaphore(0);
    assertThatThrownBy(
            () -> reads.runRead("file:/hung", 1, gate::acquireUninterruptibly, releases::release))
        .isInstanceOf(ReadTimeoutException.class);
    assertThat(releases.availablePermits()).isZero();

    assertThatThrownBy(
            () -> reads.runRead("file:/hung", TIMEOUT_MILLIS, () -> {}, releases::release))
        .isInstanceOf(ReadTimeoutException.class);
    reads.runRead("file:/healthy", TIMEOUT_MILLIS, () -> {}, releases::release);
    assertThat(releases.drainPermits()).isEqualTo(2);

    gate.release();
    assertThat(releases.tryAcquire(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)).isTrue();
  }

  @Test
  void rethrowsFailureAfterReleasingDestination() {
    IOException failure = new IOException("Input/output error");
    assertThatThrownBy(
            () ->
                reads.runRead(
                    "file:/damaged",
                    TIMEOUT_MILLIS,
                    () -> {
                      throw failure;
                    },
                    releases::release))
        .isSameAs(failure);
    assertThat(releases.availablePermits()).isOne();
  }
}
