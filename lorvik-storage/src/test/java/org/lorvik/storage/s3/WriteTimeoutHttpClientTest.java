package org.lorvik.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WriteTimeoutHttpClientTest {
  private static final int BODY_SIZE = 64 << 20;

  @Test
  void abortsUploadThatServerDoesNotRead() throws IOException {
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(() -> uploadBody(listener.getLocalPort(), Duration.ofMillis(200)))
          .hasMessageContaining("Write timed out");
    }
  }

  @Test
  void completesSlowUploadThatTakesLongerThanTimeout() throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            while (exchange.getRequestBody().readNBytes(1 << 20).length > 0) {
              LockSupport.parkNanos(Duration.ofMillis(125).toNanos());
            }
            exchange.sendResponseHeaders(200, -1);
          }
        });
    server.start();
    try {
      assertThat(uploadBody(server.getAddress().getPort(), Duration.ofSeconds(6))).isEqualTo(200);
    } finally {
      server.stop(0);
    }
  }

  private static int uploadBody(int port, Duration timeout) throws IOException {
    var request =
        HttpExecuteRequest.builder()
            .request(
                SdkHttpRequest.builder()
                    .method(SdkHttpMethod.PUT)
                    .uri(URI.create("http://localhost:" + port))
                    .putHeader("Content-Length", Integer.toString(BODY_SIZE))
                    .build())
            .contentStreamProvider(ContentStreamProvider.fromByteArrayUnsafe(new byte[BODY_SIZE]));
    try (var client = new WriteTimeoutHttpClient(Apache5HttpClient.create(), timeout)) {
      return client.prepareRequest(request.build()).call().httpResponse().statusCode();
    }
  }
}
