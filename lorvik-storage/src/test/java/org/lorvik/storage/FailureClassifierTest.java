package org.lorvik.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.UnknownHostException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.s3.model.S3Exception;

class FailureClassifierTest {
  private long nowNanos;
  private final FailureClassifier classifier = new FailureClassifier(() -> nowNanos);

  @Test
  void outageIsNeverPermanent() {
    for (Exception failure :
        List.of(
            new IOException("No space left on device"),
            new FileSystemException("/a", null, "Stale file handle"),
            new IllegalArgumentException(new UnknownHostException("namenode")),
            S3Exception.builder().statusCode(503).build())) {
      assertThat(repeatFailure(failure, 1000, Duration.ofSeconds(1))).isFalse();
    }
  }

  @Test
  void clientDefectOrRejectionIsPermanentAfter30Seconds() {
    for (Exception failure :
        List.of(
            new NullPointerException(),
            new FileSystemException("/a", null, "Not a directory"),
            new RejectedRequestException(S3Exception.builder().statusCode(400).build()))) {
      assertThat(repeatFailure(failure, 30, Duration.ofSeconds(1))).isFalse();
      assertThat(repeatFailure(failure, 1, Duration.ofSeconds(1))).isTrue();
    }
  }

  @Test
  void burstOrRareClientDefectIsTransient() {
    assertThat(repeatFailure(new IllegalStateException(), 1000, Duration.ofMillis(1))).isFalse();
    assertThat(repeatFailure(new IllegalStateException(), 1000, Duration.ofHours(1))).isFalse();
  }

  @Test
  void wrongConfigurationIsPermanentAtOnce() {
    assertThat(classifier.recordFailure(new IOException(new PermanentStorageException("region"))))
        .isTrue();
  }

  /** Returns whether any repetition was permanent. */
  private boolean repeatFailure(Exception failure, int count, Duration interval) {
    boolean isPermanent = false;
    for (int index = 0; index < count; index++) {
      nowNanos += interval.toNanos();
      isPermanent |= classifier.recordFailure(failure);
    }
    return isPermanent;
  }
}
