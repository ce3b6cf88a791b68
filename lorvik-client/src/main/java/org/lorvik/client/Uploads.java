package org.lorvik.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/** Sends bodies that may exceed the socket buffers. HttpURLConnection has no write timeout. */
final class Uploads {
  private Uploads() {}

  /** Fails after {@code timeout} without progress of {@code body} and without a response. */
  static HttpResponse<String> sendBody(
      HttpClient.Builder clientBuilder,
      HttpRequest.Builder request,
      String method,
      byte[] body,
      Duration timeout)
      throws IOException, InterruptedException {
    HttpClient client = clientBuilder.build();
    try {
      AtomicLong progressNanos = new AtomicLong(System.nanoTime());
      var publisher = BodyPublishers.ofInputStream(() -> openBody(body, progressNanos));
      request.method(method, BodyPublishers.fromPublisher(publisher, body.length));
      var response = client.sendAsync(request.build(), BodyHandlers.ofString());
      while (true) {
        long startNanos = progressNanos.get();
        try {
          return response.get(startNanos + timeout.toNanos() - System.nanoTime(), NANOSECONDS);
        } catch (TimeoutException exception) {
          if (progressNanos.get() == startNanos) {
            throw new SocketTimeoutException(
                "the upload made no progress for " + timeout.toSeconds() + " s");
          }
        }
      }
    } catch (ExecutionException exception) {
      throw new IOException(exception.getCause());
    } finally {
      client.shutdownNow();
    }
  }

  private static InputStream openBody(byte[] body, AtomicLong progressNanos) {
    return new ByteArrayInputStream(body) {
      @Override
      public synchronized int read(byte[] bytes, int offset, int length) {
        progressNanos.set(System.nanoTime());
        return super.read(bytes, offset, length);
      }
    };
  }
}
