package org.lorvik.storage.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A TCP proxy on loopback that rejects or ignores requests, and closes connections in mid-transfer.
 */
final class FaultyProxy implements AutoCloseable {
  private static final byte[] REJECTION =
      "HTTP/1.1 503 Service Unavailable\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
          .getBytes(ISO_8859_1);

  private static final byte[] EMBEDDED_ERROR =
      ("HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n"
              + "<Error><Code>InternalError</Code><Message>injected</Message></Error>")
          .getBytes(ISO_8859_1);

  /** For each upcoming error in a response with status 200, a text that its request contains. */
  final Queue<String> embeddedErrorRequests = new ConcurrentLinkedQueue<>();

  /** The number of upcoming requests to answer with status 503. */
  final AtomicInteger pendingRejectionCount = new AtomicInteger();

  /** The number of upcoming requests to leave unanswered. */
  final AtomicInteger pendingSilenceCount = new AtomicInteger();

  /** For each upcoming disconnection, the number of request bytes to forward before it. */
  final Queue<AtomicLong> requestByteLimits = new ConcurrentLinkedQueue<>();

  /** The same for response bytes. */
  final Queue<AtomicLong> responseByteLimits = new ConcurrentLinkedQueue<>();

  /** The request bytes that were forwarded while {@link #isRecording} was set. */
  final ByteArrayOutputStream recordedRequests = new ByteArrayOutputStream();

  volatile boolean isRecording;

  private final ServerSocket listener = new ServerSocket(0, 256, InetAddress.getLoopbackAddress());

  FaultyProxy(int serverPort) throws IOException {
    Thread.startVirtualThread(() -> acceptConnections(serverPort));
  }

  int getPort() {
    return listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections(int serverPort) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
        Thread.startVirtualThread(() -> forwardBytes(client, server, /* isRequest= */ true));
        Thread.startVirtualThread(() -> forwardBytes(server, client, /* isRequest= */ false));
      }
    } catch (IOException exception) {
      // The listener is closed.
    }
  }

  private void forwardBytes(Socket source, Socket target, boolean isRequest) {
    Queue<AtomicLong> limits = isRequest ? requestByteLimits : responseByteLimits;
    byte[] buffer = new byte[64 << 10];
    try (source;
        target) {
      target.setTcpNoDelay(true);
      InputStream input = source.getInputStream();
      for (int size = input.read(buffer); size >= 0; size = input.read(buffer)) {
        if (isRequest && pendingRejectionCount.getAndUpdate(n -> Math.max(0, n - 1)) > 0) {
          source.getOutputStream().write(REJECTION);
          return;
        }
        if (isRequest && pendingSilenceCount.getAndUpdate(n -> Math.max(0, n - 1)) > 0) {
          continue;
        }
        String text = embeddedErrorRequests.peek();
        if (isRequest && text != null && new String(buffer, 0, size, ISO_8859_1).contains(text)) {
          embeddedErrorRequests.remove();
          source.getOutputStream().write(EMBEDDED_ERROR);
          return;
        }
        AtomicLong limit = limits.peek();
        if (limit != null && limit.addAndGet(-size) < 0) {
          limits.remove(limit);
          return;
        }
        if (isRequest && isRecording) {
          recordedRequests.write(buffer, 0, size);
        }
        target.getOutputStream().write(buffer, 0, size);
      }
    } catch (IOException exception) {
      // One side closed the connection, which closes the other.
    }
  }
}
