package org.lorvik.storage.s3;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;

/**
 * Aborts a request whose body the server has stopped reading. A socket's timeout covers only reads,
 * and the SDK's attempt timeout would also end an upload that is merely slow.
 */
final class WriteTimeoutHttpClient implements SdkHttpClient {
  private static final int CHECKS_PER_TIMEOUT = 25;

  private final SdkHttpClient client;
  private final Duration timeout;
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("s3-write-timeout").daemon().factory());

  WriteTimeoutHttpClient(SdkHttpClient client, Duration timeout) {
    this.client = client;
    this.timeout = timeout;
    timer.setRemoveOnCancelPolicy(true);
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    return request
        .contentStreamProvider()
        .<ExecutableHttpRequest>map(body -> new MonitoredRequest(request, body))
        .orElseGet(() -> client.prepareRequest(request));
  }

  @Override
  public String clientName() {
    return client.clientName();
  }

  @Override
  public void close() {
    timer.shutdownNow();
    client.close();
  }

  private final class MonitoredRequest implements ExecutableHttpRequest {
    private final ExecutableHttpRequest request;
    private volatile long progressNanos;
    private volatile boolean isWriting;
    private volatile boolean hasTimedOut;

    MonitoredRequest(HttpExecuteRequest original, ContentStreamProvider body) {
      request =
          client.prepareRequest(
              HttpExecuteRequest.builder()
                  .request(original.httpRequest())
                  .metricCollector(original.metricCollector().orElse(null))
                  .contentStreamProvider(() -> new MonitoredBody(body.newStream()))
                  .build());
    }

    @Override
    public HttpExecuteResponse call() throws IOException {
      long periodNanos = timeout.toNanos() / CHECKS_PER_TIMEOUT;
      Future<?> checks =
          timer.scheduleWithFixedDelay(this::checkProgress, periodNanos, periodNanos, NANOSECONDS);
      try {
        return request.call();
      } catch (IOException exception) {
        if (!hasTimedOut) {
          throw exception;
        }
        var failure =
            new SocketTimeoutException("Write timed out after " + timeout.toSeconds() + " s");
        failure.addSuppressed(exception);
        throw failure;
      } finally {
        checks.cancel(false);
      }
    }

    @Override
    public void abort() {
      request.abort();
    }

    private void checkProgress() {
      if (isWriting && System.nanoTime() - progressNanos >= timeout.toNanos()) {
        hasTimedOut = true;
        abort();
      }
    }

    /** The HTTP client reads the next bytes once it has written the previous ones. */
    private final class MonitoredBody extends FilterInputStream {
      MonitoredBody(InputStream body) {
        super(body);
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        progressNanos = System.nanoTime();
        isWriting = true;
        return super.read(bytes, offset, length);
      }

      @Override
      public void close() throws IOException {
        // The HTTP client still has to flush its buffer, so the checks continue. The extension
        // leaves the wait for the response to the socket's timeout.
        progressNanos = System.nanoTime() + timeout.toNanos();
        super.close();
      }
    }
  }
}
