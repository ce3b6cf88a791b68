package org.lorvik.engine.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.lorvik.engine.proto.WorkerInfo;

/** Sends {@link LinkProtocol#PROBE_COMMAND}s on a connection of its own. */
final class LinkProber extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int COMMAND_COUNT = (16 << 10) / FrameHeader.SIZE_BYTES;

  private boolean isAcknowledged;

  private LinkProber() {}

  /** Runs {@code onResult} once, unless the transport is closed. */
  static void startProbe(
      Transport transport, WorkerInfo peer, Executor eventThread, Consumer<Boolean> onResult) {
    if (transport.isClosed()) {
      return;
    }
    LinkProber prober = new LinkProber();
    int timeoutMillis = transport.getHandshakeTimeoutMillis();
    transport.openConnection(
        transport.selectEventLoop(),
        InetSocketAddress.createUnresolved(peer.getHost(), peer.getPort()),
        Transport.Protocol.FRAMES,
        timeoutMillis,
        timeoutMillis,
        channel -> prober.sendCommands(channel, peer.getIncarnation(), timeoutMillis),
        () -> eventThread.execute(() -> onResult.accept(prober.isAcknowledged)));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf acknowledgement) {
    isAcknowledged = true;
    Transport.closeChannel(context.channel());
  }

  private void sendCommands(Channel channel, long incarnation, int timeoutMillis) {
    Transport.addHandler(channel, this);
    for (int offset = COMMAND_COUNT - 1; offset >= 0; offset--) {
      var _ =
          channel.write(
              LinkProtocol.encodeCommand(
                  channel.alloc(), LinkProtocol.PROBE_COMMAND, incarnation, offset));
    }
    channel.flush();
    var _ =
        channel
            .eventLoop()
            .schedule(() -> Transport.closeChannel(channel), timeoutMillis, MILLISECONDS);
  }
}
