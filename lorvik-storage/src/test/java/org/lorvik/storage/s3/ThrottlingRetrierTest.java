package org.lorvik.storage.s3;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.services.s3.model.S3Exception;

class ThrottlingRetrierTest {
  @ParameterizedTest
  @CsvSource({"503, PT0.1S", "500, PT1H"})
  @Timeout(60)
  void reportsOtherErrorsAndThrottlingWithoutProgress(int status, Duration progressTimeout) {
    RuntimeException failure = S3Exception.builder().statusCode(status).build();

    assertThatThrownBy(
            () ->
                new ThrottlingRetrier(progressTimeout)
                    .runRequest(
                        () -> {
                          throw failure;
                        }))
        .isSameAs(failure);
  }
}
