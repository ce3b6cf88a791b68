package org.lorvik.engine.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import javax.net.SocketFactory;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.client.ClusterFile;

/** Sends bad input to the HTTP port, with and without TLS. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class HttpSecurityTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String TOKEN = ClusterFile.deriveToken(FakeCoordinators.SECRET);

  @AutoClose private final FakeCoordinators coordinators;
  private final SocketFactory sockets;

  HttpSecurityTest(boolean usesTls) throws IOException {
    coordinators = new FakeCoordinators(usesTls);
    sockets =
        usesTls
            ? coordinators.cluster.deriveHttpTls().context().getSocketFactory()
            : SocketFactory.getDefault();
  }

  @Test
  void acceptsOnlyClientWithTheSecret() throws Exception {
    assertThat(coordinators.createClient(FakeCoordinators.SECRET, TIMEOUT).listJobs()).isEmpty();
    assertThatThrownBy(() -> coordinators.createClient("other", TIMEOUT).listJobs())
        .hasMessageContaining("secret is wrong");
  }

  @Test
  void readTokenAllowsOnlyGet() throws Exception {
    String token = ClusterFile.deriveReadToken(FakeCoordinators.SECRET);
    assertThat(sendText(sockets, formatRequest("GET /api/v1/jobs", token, ""))).contains(" 200 ");
    for (String line :
        new String[] {
          "POST /api/v1/jobs",
          "POST /api/v1/jobs/j/cancel",
          "POST /api/v1/workers/w/drain",
          "PUT /api/v1/jars/0"
        }) {
      assertThat(sendText(sockets, formatRequest(line, token, ""))).as(line).contains(" 403 ");
    }
    assertThat(sendText(sockets, formatRequest("GET /api/v1/jobs?token=" + token, "", "")))
        .contains(" 401 ");
  }

  @Test
  void answersPlainTextOnlyWithoutTls() throws Exception {
    String response =
        sendText(SocketFactory.getDefault(), formatRequest("GET /api/v1/jobs", TOKEN, ""));
    assertThat(response.startsWith("HTTP/1.1 200")).isEqualTo(!coordinators.cluster.tls());
  }

  @Test
  void badRequestClosesOnlyItsOwnConnection() throws Exception {
    String goodRequest = formatRequest("GET /api/v1/leader", TOKEN, "");
    try (Socket other = connectSocket(sockets)) {
      other.getOutputStream().write(goodRequest.substring(0, 30).getBytes(ISO_8859_1));
      assertThat(sendText(sockets, "\0\1\2\r\n\r\n")).contains(" 400 ");
      assertThat(
              sendText(
                  sockets, formatRequest("POST /api/v1/jobs", TOKEN, "Content-Length: -5\r\n")))
          .contains(" 400 ");
      assertThat(
              sendText(
                  sockets,
                  formatRequest(
                      "GET /api/v1/leader", TOKEN, "Padding: " + "x".repeat(1 << 20) + "\r\n")))
          .doesNotContain(" 200 ");

      other.getOutputStream().write(goodRequest.substring(30).getBytes(ISO_8859_1));
      assertThat(new String(other.getInputStream().readAllBytes(), ISO_8859_1)).contains(" 200 ");
    }
  }

  private static String formatRequest(String line, String token, String headers) {
    return line
        + " HTTP/1.1\r\nConnection: close\r\nAuthorization: Bearer "
        + token
        + "\r\n"
        + headers
        + "\r\n";
  }

  /** Returns what arrives until the server closes the connection, or "" if it resets it. */
  private String sendText(SocketFactory factory, String text) throws IOException {
    try (Socket socket = connectSocket(factory)) {
      socket.getOutputStream().write(text.getBytes(ISO_8859_1));
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    } catch (SocketException | SSLException exception) {
      return "";
    }
  }

  private Socket connectSocket(SocketFactory factory) throws IOException {
    Socket socket =
        factory.createSocket(
            "127.0.0.1", coordinators.cluster.coordinators().getFirst().httpPort());
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    return socket;
  }
}
