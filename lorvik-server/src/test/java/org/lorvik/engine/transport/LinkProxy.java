package org.lorvik.engine.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;
import org.lorvik.engine.proto.WorkerInfo;

/** A loopback TCP proxy before a worker. Its connections end when either endpoint closes. */
final class LinkProxy implements AutoCloseable {
  /** Decides whether to forward the chunk that ends at {@code offset}. May block or throw. */
  interface Filter {
    boolean shouldForward(int connectionIndex, long offset)
        throws IOException, InterruptedException;
  }

  final WorkerInfo info;
  final AtomicInteger connectionCount = new AtomicInteger();
  private final ServerSocket listener;

  LinkProxy(String host, TestWorker receiver, Filter frameFilter, Filter acknowledgementFilter)
      throws IOException {
    listener = new ServerSocket(0, 50, InetAddress.getAllByName(host)[0]);
    info = receiver.info.toBuilder().setHost(host).setPort(listener.getLocalPort()).build();
    Thread.startVirtualThread(
        () -> acceptConnections(receiver, frameFilter, acknowledgementFilter));
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections(
      TestWorker receiver, Filter frameFilter, Filter acknowledgementFilter) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(receiver.info.getHost(), receiver.info.getPort());
        int index = connectionCount.getAndIncrement();
        Thread.startVirtualThread(() -> forwardBytes(client, server, index, frameFilter));
        Thread.startVirtualThread(() -> forwardBytes(server, client, index, acknowledgementFilter));
      }
    } catch (IOException _) {
      // The listener has closed.
    }
  }

  private static void forwardBytes(Socket source, Socket target, int index, Filter filter) {
    try (source;
        target) {
      byte[] buffer = new byte[8192];
      long offset = 0;
      for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
        offset += count;
        if (filter.shouldForward(index, offset)) {
          target.getOutputStream().write(buffer, 0, count);
        }
      }
    } catch (IOException | InterruptedException _) {
      // Both sockets close, as after a reset.
    }
  }
}
