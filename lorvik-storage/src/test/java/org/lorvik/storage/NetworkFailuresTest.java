package org.lorvik.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NetworkFailuresTest {
  private final IOException timeout = new IOException(new SocketTimeoutException());
  private long nowMillis;
  private final NetworkFailures failures = new NetworkFailures(() -> nowMillis);

  @Test
  void countsFailuresUntilSameKindOfRequestSucceeds() {
    for (nowMillis = 0; nowMillis < 25_000; nowMillis += 1000) {
      failures.recordFailure(createCall("bucket"), "write", timeout);
      failures.recordSuccess(createCall("bucket"), "write");
      failures.recordSuccess(createCall("bucket"), "access");
      failures.recordSuccess(createCall("other"), "commit");
    }
    assertThat(failures.listFailingCalls(List.of()))
        .extracting(BlockingCall::getFailureCount)
        .containsExactly(3);

    failures.recordSuccess(createCall("bucket"), "commit");

    assertThat(failures.listFailingCalls(List.of())).isEmpty();
  }

  @Test
  void seriesExpiresUnlessItsRetryIsRunning() throws IOException {
    BlockingCall retry = createCall("bucket");
    retry.runBackend("write", () -> {});
    failures.recordFailure(createCall("bucket"), "write", timeout);

    nowMillis += 60_000;
    assertThat(failures.listFailingCalls(List.of(retry))).hasSize(1);
    nowMillis += 60_000;
    assertThat(failures.listFailingCalls(List.of())).isEmpty();
  }

  @Test
  void ignoresErrorResponse() {
    failures.recordFailure(createCall("bucket"), "write", new IOException("SlowDown"));

    assertThat(failures.listFailingCalls(List.of())).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "There are 3 datanode(s) running and 3 node(s) are excluded in this operation., 1",
    "There are 0 datanode(s) running and 0 node(s) are excluded in this operation., 0",
    "All datanodes [DatanodeInfoWithStorage[10.0.0.1:9866]] are bad. Aborting..., 1",
    "Unable to create new block., 1"
  })
  void countsUnreachableDataNodesOfWriter(String message, int expectedCallCount) {
    failures.recordFailure(
        createCall("bucket"), "commit", new IOException(new IOException(message)));
    assertThat(failures.listFailingCalls(List.of())).hasSize(expectedCallCount);
  }

  private static BlockingCall createCall(String bucket) {
    try (var call =
        BlockingCall.startCall(BlockingCall.Operation.WRITE, "s3://" + bucket + "/file", 0)) {
      return call;
    }
  }
}
