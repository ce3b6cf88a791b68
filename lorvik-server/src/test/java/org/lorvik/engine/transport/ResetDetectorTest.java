package org.lorvik.engine.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.engine.process.RuntimeFixtures.SECRET;
import static org.lorvik.engine.process.RuntimeFixtures.takeNext;

import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResetDetectorTest {
  @ParameterizedTest
  @CsvSource({"127.0.0.2, false, false", "127.0.0.2, true, true", "127.0.0.1, true, false"})
  void reportsOnlyResetFromAnotherAddress(String clientHost, boolean sendsReset, boolean expected)
      throws Exception {
    var results = new LinkedBlockingQueue<Boolean>();
    try (var transport = new Transport(new ClusterSecret(SECRET), 1)) {
      int port =
          transport.bindPort(
              new InetSocketAddress("127.0.0.1", 0),
              Transport.Protocol.CONTROL,
              channel -> {
                // Runs once the pipeline is complete.
                channel
                    .eventLoop()
                    .execute(
                        () -> {
                          ResetDetector detector = ResetDetector.observeChannel(channel);
                          channel.closeFuture().addListener(_ -> results.add(detector.isReset()));
                          results.add(channel.isActive());
                        });
                return () -> {};
              });
      try (var socket = new Socket()) {
        socket.bind(new InetSocketAddress(clientHost, 0));
        socket.connect(new InetSocketAddress("127.0.0.1", port));
        assertThat(takeNext(results)).isTrue();
        // Unread bytes would cause a reset too.
        socket.getInputStream().skipNBytes(Integer.BYTES + ClusterSecret.NONCE_BYTES);
        socket.setSoLinger(sendsReset, 0);
      }
      assertThat(takeNext(results)).isEqualTo(expected);
    }
  }
}
