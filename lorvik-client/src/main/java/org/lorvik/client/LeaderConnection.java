package org.lorvik.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import org.lorvik.client.ClusterFile.Coordinator;

/** Sends idempotent requests to the current leader, and retries them through a failover. */
final class LeaderConnection {
  private static final Duration INITIAL_READ_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  /** A larger body may not fit the socket buffers, so that writing it blocks. */
  private static final int MAX_BUFFERED_BODY_BYTES = 32 << 10;

  /** {@code serverWait} is how long the server may hold the request before it answers. */
  record Request(String method, String path, byte[] body, Duration serverWait) {
    static Request withoutBody(String method, String path) {
      return new Request(method, path, new byte[0], Duration.ZERO);
    }
  }

  /** {@code status} is an HTTP status, or NO_RESPONSE with the cause in {@code body}. */
  private record Response(Coordinator coordinator, int status, String body) {
    static final int NO_RESPONSE = -1;

    boolean isFromLeader() {
      return status > 0
          && status != HttpURLConnection.HTTP_UNAVAILABLE
          && status != HttpURLConnection.HTTP_UNAUTHORIZED;
    }

    String describeFailure() {
      String cause = status > 0 ? getErrorMessage() : body;
      return "%s at %s:%d: %s"
          .formatted(coordinator.id(), coordinator.host(), coordinator.httpPort(), cause);
    }

    String getErrorMessage() {
      try {
        if (JsonParser.parseString(body) instanceof JsonObject json && json.has("error")) {
          return json.get("error").getAsString();
        }
        return "HTTP status " + status;
      } catch (JsonParseException exception) {
        return "HTTP status " + status + " from a server that is not a coordinator";
      }
    }
  }

  private final ClusterFile cluster;
  private final @Nullable SSLContext tlsContext;
  private final @Nullable SSLSocketFactory socketFactory;
  private final String authorization;
  private final Runnable outageCheck;
  private volatile @Nullable Coordinator leader;

  LeaderConnection(ClusterFile cluster, Runnable outageCheck) {
    this.outageCheck = outageCheck;
    this.cluster = cluster;
    this.tlsContext = cluster.tls() ? cluster.deriveHttpTls().context() : null;
    this.socketFactory = tlsContext == null ? null : tlsContext.getSocketFactory();
    this.authorization = "Bearer " + ClusterFile.deriveToken(cluster.secret());
    this.leader = cluster.coordinators().size() == 1 ? cluster.coordinators().getFirst() : null;
  }

  /** Returns the body of the leader's answer. Throws if there is none within {@code timeout}. */
  String sendRequest(Request request, Duration timeout) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      // Timeouts grow with the elapsed time, so that a slow leader is eventually awaited.
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      Duration extension = elapsed.dividedBy(2);
      List<Response> failures = new ArrayList<>();
      Coordinator target = leader;
      boolean isProbed = target == null;
      if (target == null) {
        target = findLeader(getProbeTimeout(elapsed, timeout), failures);
      }
      if (target != null) {
        Duration readTimeout = INITIAL_READ_TIMEOUT.plus(extension);
        Response response =
            request.body().length > MAX_BUFFERED_BODY_BYTES
                ? uploadBody(target, request, readTimeout)
                : exchangeRequest(target, request, readTimeout);
        if (response.isFromLeader()) {
          leader = target;
          if (response.status() != HttpURLConnection.HTTP_OK) {
            throw new LorvikException(response.getErrorMessage());
          }
          return response.body();
        }
        leader = null;
        failures = List.of(response);
      }
      if (isProbed) {
        outageCheck.run();
        checkRetryable(failures, /* hasLeader= */ target != null, elapsed, timeout);
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  /** Grows with {@code elapsed}, but exceeds the rest of {@code timeout} only by its minimum. */
  static Duration getProbeTimeout(Duration elapsed, Duration timeout) {
    Duration extended = PROBE_TIMEOUT.plus(elapsed.dividedBy(2));
    Duration remaining = timeout.minus(elapsed);
    return Collections.max(List.of(PROBE_TIMEOUT, Collections.min(List.of(extended, remaining))));
  }

  private void checkRetryable(
      List<Response> failures, boolean hasLeader, Duration elapsed, Duration timeout) {
    List<Integer> statuses = failures.stream().map(Response::status).toList();
    // One 401 may come from another cluster that has taken a dead member's port.
    boolean isRejected =
        statuses.contains(HttpURLConnection.HTTP_UNAUTHORIZED)
            && !statuses.contains(HttpURLConnection.HTTP_UNAVAILABLE);
    if (isRejected || elapsed.compareTo(timeout) >= 0) {
      String summary;
      if (isRejected) {
        summary = "authentication failed: the cluster file's secret is wrong";
      } else if (statuses.contains(HttpURLConnection.HTTP_UNAVAILABLE)) {
        summary =
            hasLeader
                ? "the leader cannot serve the request"
                : "the cluster has no leader; a majority of its coordinators must be running";
      } else {
        summary = "no coordinator answers; check that the cluster is running";
      }
      String message =
          failures.stream()
              .map(Response::describeFailure)
              .sorted()
              .collect(Collectors.joining("; ", summary + " (", ")"));
      throw isRejected
          ? new LorvikException(message)
          : new ClusterUnavailableException(message, hasLeader);
    }
  }

  /** Asks all members at once, so that a paused one does not delay the leader's answer. */
  private @Nullable Coordinator findLeader(Duration timeout, List<Response> failures)
      throws InterruptedException {
    BlockingQueue<Response> responses = new LinkedBlockingQueue<>();
    Request probe = Request.withoutBody("GET", "leader");
    for (Coordinator coordinator : cluster.coordinators()) {
      Thread.ofPlatform()
          .daemon()
          .start(() -> responses.add(exchangeRequest(coordinator, probe, timeout)));
    }
    while (failures.size() < cluster.coordinators().size()) {
      Response response = responses.take();
      if (response.status() == HttpURLConnection.HTTP_OK) {
        return response.coordinator();
      }
      failures.add(response);
    }
    return null;
  }

  // HttpURLConnection rather than HttpClient, which initializes TLS and so delays every command.
  private Response exchangeRequest(Coordinator coordinator, Request request, Duration timeout) {
    try {
      URI uri = createUri(coordinator, request);
      var connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
      if (socketFactory != null) {
        ((HttpsURLConnection) connection).setSSLSocketFactory(socketFactory);
      }
      connection.setRequestMethod(request.method());
      connection.setRequestProperty("Authorization", authorization);
      connection.setInstanceFollowRedirects(false);
      connection.setConnectTimeout((int) timeout.toMillis());
      connection.setReadTimeout((int) timeout.plus(request.serverWait()).toMillis());
      connection.setDoOutput(request.body().length > 0);
      connection.connect();
      if (connection.getDoOutput()) {
        try (OutputStream output = connection.getOutputStream()) {
          output.write(request.body());
        }
      }
      int status = connection.getResponseCode();
      try (InputStream input =
          status < 400 ? connection.getInputStream() : connection.getErrorStream()) {
        byte[] body = input == null ? new byte[0] : input.readAllBytes();
        if (body.length < connection.getContentLengthLong()) {
          return new Response(coordinator, Response.NO_RESPONSE, "the response is truncated");
        }
        return new Response(coordinator, status, new String(body, UTF_8));
      }
    } catch (IOException | URISyntaxException exception) {
      return convertFailure(coordinator, exception);
    }
  }

  private Response uploadBody(Coordinator coordinator, Request request, Duration timeout)
      throws InterruptedException {
    HttpClient.Builder client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .connectTimeout(timeout);
    if (tlsContext != null) {
      client.sslContext(tlsContext);
    }
    try {
      URI uri = createUri(coordinator, request);
      if (uri.getHost() == null) {
        // HttpClient refuses a host name with an underscore.
        String address = InetAddress.getByName(coordinator.host()).getHostAddress();
        uri =
            new URI(
                uri.getScheme(), null, address, coordinator.httpPort(), uri.getPath(), null, null);
      }
      var response =
          Uploads.sendBody(
              client,
              HttpRequest.newBuilder(uri).header("Authorization", authorization),
              request.method(),
              request.body(),
              timeout.plus(request.serverWait()));
      return new Response(coordinator, response.statusCode(), response.body());
    } catch (IOException | URISyntaxException exception) {
      return convertFailure(coordinator, exception);
    }
  }

  private URI createUri(Coordinator coordinator, Request request) throws URISyntaxException {
    return new URI(cluster.getUrl(coordinator) + "/api/v1/" + request.path());
  }

  private static Response convertFailure(Coordinator coordinator, Exception exception) {
    if (Stream.<Throwable>iterate(exception, Objects::nonNull, Throwable::getCause)
        .anyMatch(CertificateException.class::isInstance)) {
      return new Response(
          coordinator,
          HttpURLConnection.HTTP_UNAUTHORIZED,
          "{\"error\": \"its certificate does not match the secret and hosts\"}");
    }
    String cause =
        exception instanceof UnknownHostException ? "unknown host" : exception.getMessage();
    return new Response(coordinator, Response.NO_RESPONSE, String.valueOf(cause));
  }
}
