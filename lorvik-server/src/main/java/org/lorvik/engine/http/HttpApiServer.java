package org.lorvik.engine.http;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.lorvik.client.ClusterFile;
import org.lorvik.engine.coordinator.CoordinatorService;
import org.lorvik.engine.protocol.NotLeaderException;
import org.lorvik.storage.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts HTTP requests, authenticates all but probes and the dashboard's files, and encodes
 * errors.
 */
public final class HttpApiServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpApiServer.class);

  static {
    // Headers and body are separate writes, which Nagle's algorithm would delay by 40 ms.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    // In seconds. By default, an incomplete request keeps its connection indefinitely.
    System.setProperty("sun.net.httpserver.maxReqTime", "600");
  }

  private final HttpServer server;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final ApiRoutes routes;
  private final String token;
  private final String readToken;
  private final String securityPolicy;

  private HttpApiServer(HttpServer server, ApiRoutes routes, ClusterFile cluster) {
    this.server = server;
    this.routes = routes;
    this.token = ClusterFile.deriveToken(cluster.secret());
    this.readToken = ClusterFile.deriveReadToken(cluster.secret());
    this.securityPolicy = createSecurityPolicy(cluster);
  }

  static String createSecurityPolicy(ClusterFile cluster) {
    return "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; base-uri"
        + " 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for"
        + " 'script'; connect-src 'self' "
        + cluster.coordinators().stream()
            .map(cluster::getUrl)
            // The policy's grammar has no IPv6 literals, so only the port restricts such a source.
            .map(url -> url.replaceFirst("\\[.*]", "*"))
            .collect(Collectors.joining(" "));
  }

  /** Serves {@code service}, which is one of the coordinators of {@code cluster}. */
  public static HttpApiServer startServer(
      InetSocketAddress address, ClusterFile cluster, CoordinatorService service, Storage storage)
      throws IOException {
    HttpServer server;
    try {
      server = cluster.tls() ? HttpsServer.create(address, 0) : HttpServer.create(address, 0);
    } catch (IOException exception) {
      throw new IOException("cannot listen on " + address + ": " + exception, exception);
    }
    if (server instanceof HttpsServer secureServer) {
      secureServer.setHttpsConfigurator(new HttpsConfigurator(cluster.deriveHttpTls().context()));
    }
    var routes = new ApiRoutes(service, storage, cluster);
    var api = new HttpApiServer(server, routes, cluster);
    server.setExecutor(api.executor);
    server.createContext("/", api::handleExchange);
    server.start();
    api.executor.execute(api::deleteUnusedJars);
    return api;
  }

  /** Returns the routes under /api/v1/, such as {@code GET jobs/{id}}. */
  Set<String> listRoutes() {
    return routes.listRoutes();
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }

  private void deleteUnusedJars() {
    try {
      while (true) {
        Thread.sleep(JarStore.SWEEP_INTERVAL);
        try {
          routes.sweepJars();
        } catch (IOException | RuntimeException exception) {
          LOGGER.warn("cannot delete unused jars: {}", exception.toString());
        }
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      HttpResponse response;
      try {
        response = createResponse(exchange);
      } catch (IOException | InterruptedException | RuntimeException exception) {
        response = createErrorResponse(exchange, exception);
      }
      Headers headers = exchange.getResponseHeaders();
      headers.set("Content-Type", response.contentType());
      headers.set("X-Content-Type-Options", "nosniff");
      headers.set("Cache-Control", "no-store");
      headers.set("Content-Security-Policy", securityPolicy);
      // One coordinator's dashboard calls the others. No cookie exists that a page could reuse.
      headers.set("Access-Control-Allow-Origin", "*");
      boolean hasBody = !exchange.getRequestMethod().equals("HEAD");
      exchange.sendResponseHeaders(response.status(), hasBody ? response.body().length : -1);
      if (hasBody) {
        exchange.getResponseBody().write(response.body());
      }
    }
  }

  private HttpResponse createResponse(HttpExchange exchange)
      throws IOException, InterruptedException {
    String method = exchange.getRequestMethod();
    String path = exchange.getRequestURI().getRawPath();
    if (method.equals("OPTIONS")) {
      exchange.getResponseHeaders().set("Access-Control-Allow-Headers", "Authorization");
      exchange.getResponseHeaders().set("Access-Control-Max-Age", "3600");
      return HttpResponse.createJson(HTTP_OK, Map.of());
    }
    boolean isRead = method.equals("GET");
    Optional<HttpResponse> file = isRead ? DashboardFiles.findFile(path) : Optional.empty();
    if (file.isPresent()) {
      return file.get();
    }
    if (isRead && (path.equals("/healthz") || path.equals("/readyz"))) {
      if (path.equals("/readyz") && !routes.isReady()) {
        throw new HttpStatusException(
            HTTP_UNAVAILABLE,
            "this coordinator reaches no leader that can commit, or a coordinator has not caught"
                + " up");
      }
      return HttpResponse.createJson(HTTP_OK, Map.of());
    }
    checkAuthorization(exchange, isRead);
    return isRead && path.equals("/metrics")
        ? new HttpResponse(
            HTTP_OK, PrometheusMetrics.CONTENT_TYPE, routes.formatMetrics().getBytes(UTF_8))
        : HttpResponse.createJson(HTTP_OK, routes.routeRequest(exchange));
  }

  private static HttpResponse createErrorResponse(HttpExchange exchange, Exception exception) {
    int status =
        switch (exception) {
          case HttpStatusException failure -> failure.getStatus();
          case NotLeaderException _, InterruptedException _ -> HTTP_UNAVAILABLE;
          case IllegalArgumentException _ -> HTTP_BAD_REQUEST;
          default -> HTTP_INTERNAL_ERROR;
        };
    if (status == HTTP_INTERNAL_ERROR) {
      LOGGER.error("Request {} failed", exchange.getRequestURI(), exception);
    }
    return HttpResponse.createJson(
        status,
        Map.of("error", Objects.requireNonNullElse(exception.getMessage(), exception.toString())));
  }

  private void checkAuthorization(HttpExchange exchange, boolean isRead) {
    if (hasToken(exchange, readToken)) {
      if (!isRead) {
        throw new HttpStatusException(HTTP_FORBIDDEN, "the read-only token allows only GET");
      }
    } else if (!hasToken(exchange, token)) {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
      throw new HttpStatusException(HTTP_UNAUTHORIZED, "the bearer token is missing or wrong");
    }
  }

  private static boolean hasToken(HttpExchange exchange, String expectedToken) {
    String header = exchange.getRequestHeaders().getFirst("Authorization");
    return header != null
        && MessageDigest.isEqual(
            ("Bearer " + expectedToken).getBytes(UTF_8), header.getBytes(UTF_8));
  }
}
