package org.lorvik.engine.http;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.lorvik.client.ClusterFile;
import org.lorvik.client.Json;
import org.lorvik.engine.coordinator.CoordinatorService;
import org.lorvik.engine.coordinator.NotLeaderException;
import org.lorvik.storage.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts HTTP requests, authenticates every one, and encodes results and errors as JSON. */
public final class HttpApiServer implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(HttpApiServer.class);

  static {
    // Headers and body are separate writes, which Nagle's algorithm would delay by 40 ms.
    System.setProperty("sun.net.httpserver.nodelay", "true");
  }

  private final HttpServer server;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final ApiRoutes routes;
  private final byte[] expectedAuthorization;

  private HttpApiServer(HttpServer server, ApiRoutes routes, String secret) {
    this.server = server;
    this.routes = routes;
    this.expectedAuthorization = ("Bearer " + ClusterFile.deriveToken(secret)).getBytes(UTF_8);
  }

  /** Serves {@code service} on {@code address}. Jars are stored under {@code storageLocation}. */
  public static HttpApiServer start(
      InetSocketAddress address,
      String secret,
      CoordinatorService service,
      Storage storage,
      String storageLocation)
      throws IOException {
    var routes = new ApiRoutes(service, new JarStore(storage, storageLocation));
    var api = new HttpApiServer(HttpServer.create(address, 0), routes, secret);
    api.server.setExecutor(api.executor);
    api.server.createContext("/", api::handleExchange);
    api.server.start();
    return api;
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      int status = HTTP_OK;
      Object result;
      try {
        checkAuthorization(exchange);
        result = routes.routeRequest(exchange);
      } catch (IOException | InterruptedException | RuntimeException exception) {
        status =
            switch (exception) {
              case HttpStatusException failure -> failure.getStatus();
              case NotLeaderException _, InterruptedException _ -> HTTP_UNAVAILABLE;
              case IllegalArgumentException _ -> HTTP_BAD_REQUEST;
              default -> HTTP_INTERNAL_ERROR;
            };
        if (status == HTTP_INTERNAL_ERROR) {
          logger.error("Request {} failed", exchange.getRequestURI(), exception);
        }
        result =
            Map.of(
                "error", Objects.requireNonNullElse(exception.getMessage(), exception.toString()));
      }
      byte[] body = (Json.GSON.toJson(result) + "\n").getBytes(UTF_8);
      exchange.getResponseHeaders().set("Content-Type", "application/json");
      exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private void checkAuthorization(HttpExchange exchange) {
    String header = exchange.getRequestHeaders().getFirst("Authorization");
    if (header == null || !MessageDigest.isEqual(expectedAuthorization, header.getBytes(UTF_8))) {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
      throw new HttpStatusException(HTTP_UNAUTHORIZED, "the bearer token is missing or wrong");
    }
  }
}
