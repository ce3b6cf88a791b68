package org.lorvik.engine.transport;

import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ConnectTimeoutException;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.protocol.HostProber;

/** Probes with a TCP handshake, which a kernel completes without running the listening process. */
record TcpHostProber(Transport transport, Executor eventThread) implements HostProber {
  @Override
  public void probeHost(WorkerInfo worker, long timeoutMillis, Consumer<Boolean> onResult) {
    if (transport.isClosed()) {
      return;
    }
    ChannelFuture connecting =
        Transport.connectSocket(
            transport.getControlEventLoop(),
            InetSocketAddress.createUnresolved(worker.getHost(), worker.getPort()),
            Math.toIntExact(timeoutMillis),
            new ChannelInboundHandlerAdapter());
    connecting.addListener(
        _ -> {
          Throwable cause = connecting.cause();
          if (cause == null) {
            Transport.closeChannel(connecting.channel());
          }
          if (cause == null || WorkerProbe.isRefusal(cause)) {
            eventThread.execute(() -> onResult.accept(true));
          } else if (cause instanceof ConnectTimeoutException
              || cause instanceof NoRouteToHostException) {
            eventThread.execute(() -> onResult.accept(false));
          }
        });
  }
}
