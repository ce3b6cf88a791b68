package org.lorvik.engine.http;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A reverse proxy that can delay the body of {@code GET jobs} after it has sent the headers. */
final class SlowBodyProxy implements AutoCloseable {
  enum Mode {
    NORMAL,
    /** The body never ends. */
    STALLED,
    /** Bytes arrive continuously, for longer than the dashboard's timeout of 5 s. */
    SLOW
  }

  volatile Mode mode = Mode.NORMAL;

  private final String targetUrl;
  private final HttpServer server;
  private final HttpClient client = HttpClient.newHttpClient();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  SlowBodyProxy(String targetUrl) throws IOException {
    this.targetUrl = targetUrl;
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.setExecutor(executor);
    server.createContext("/", this::forwardRequest);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
    client.shutdownNow();
  }

  private void forwardRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      Mode bodyMode = exchange.getRequestURI().getPath().endsWith("/jobs") ? mode : Mode.NORMAL;
      var request = HttpRequest.newBuilder(URI.create(targetUrl + exchange.getRequestURI()));
      for (String value : exchange.getRequestHeaders().getOrDefault("Authorization", List.of())) {
        request.header("Authorization", value);
      }
      var response = client.send(request.build(), BodyHandlers.ofByteArray());
      exchange
          .getResponseHeaders()
          .put("Content-Type", response.headers().allValues("Content-Type"));
      exchange.sendResponseHeaders(response.statusCode(), 0);
      OutputStream body = exchange.getResponseBody();
      for (int index = 0; bodyMode != Mode.NORMAL && index < 60; index++) {
        body.write(' ');
        body.flush();
        Thread.sleep(bodyMode == Mode.STALLED ? Long.MAX_VALUE : 100);
      }
      // An empty list of coordinators prevents direct requests to them.
      boolean isCoordinatorList = exchange.getRequestURI().getPath().endsWith("/coordinators");
      body.write(isCoordinatorList ? new byte[] {'[', ']'} : response.body());
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }
}
