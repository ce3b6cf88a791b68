package org.lorvik.engine.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.net.InetSocketAddress;

/** Tells whether a connection ended with its peer's FIN, or possibly by a fault of the network. */
final class ResetDetector extends ChannelInboundHandlerAdapter {
  private final boolean isPeerRemote;
  private boolean hasFailed;
  private boolean isClosedByPeer;

  private ResetDetector(boolean isPeerRemote) {
    this.isPeerRemote = isPeerRemote;
  }

  static ResetDetector observeChannel(Channel channel) {
    var local = (InetSocketAddress) channel.localAddress();
    var remote = (InetSocketAddress) channel.remoteAddress();
    ResetDetector detector = new ResetDetector(!local.getAddress().equals(remote.getAddress()));
    // Otherwise Netty closes the channel at the end of its input, without an event.
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    Transport.addHandler(channel, detector);
    return detector;
  }

  boolean isPeerRemote() {
    return isPeerRemote;
  }

  boolean isClosedByPeer() {
    return isClosedByPeer;
  }

  boolean isReset() {
    return isPeerRemote && !isClosedByPeer;
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    hasFailed = true;
    context.fireExceptionCaught(cause);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      isClosedByPeer = !hasFailed;
      Transport.closeChannel(context.channel());
    }
  }
}
