package org.lorvik.engine.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.lorvik.engine.transport.ClusterSecret.DIGEST_BYTES;
import static org.lorvik.engine.transport.ClusterSecret.NONCE_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.util.concurrent.Future;
import java.security.MessageDigest;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Mutual challenge and response, in three messages of fixed length.
 *
 * <ol>
 *   <li>server: magic number, server nonce
 *   <li>client: magic number, client nonce, client proof
 *   <li>server: server proof, or zeros before it closes the connection
 * </ol>
 *
 * A proof is the HMAC of the sender's role, the port's protocol, the TLS setting and both nonces,
 * so it is valid for no other connection, direction or kind of port. With TLS, its own mutual
 * handshake follows.
 */
final class Handshake extends ByteToMessageDecoder {
  /** "LVK" and the protocol version. */
  static final int MAGIC = 0x4c564b01;

  private final ClusterSecret secret;
  private Transport.Protocol protocol;
  private final boolean isServer;
  private final long timeoutMillis;
  private Runnable onAuthenticated;
  private final Map<Transport.Protocol, Runnable> additionalProtocols =
      new EnumMap<>(Transport.Protocol.class);
  private final byte[] localNonce;
  private byte @Nullable [] expectedServerProof;
  private @Nullable Future<?> timeout;

  Handshake(
      ClusterSecret secret,
      Transport.Protocol protocol,
      boolean isServer,
      long timeoutMillis,
      Runnable onAuthenticated) {
    this.secret = secret;
    this.protocol = protocol;
    this.isServer = isServer;
    this.timeoutMillis = timeoutMillis;
    this.onAuthenticated = onAuthenticated;
    this.localNonce = secret.createNonce();
  }

  /**
   * Makes a server also accept a client of {@code clientProtocol}, and run {@code action} for it.
   */
  void acceptProtocol(Transport.Protocol clientProtocol, Runnable action) {
    additionalProtocols.put(clientProtocol, action);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    timeout =
        context
            .executor()
            .schedule(() -> Transport.closeChannel(context.channel()), timeoutMillis, MILLISECONDS);
    if (isServer) {
      sendBytes(context, Unpooled.copyInt(MAGIC).writeBytes(localNonce));
    }
    context.fireChannelActive();
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (!context.channel().isActive()) {
      input.skipBytes(input.readableBytes());
    } else if (isServer) {
      verifyClient(context, input);
    } else if (expectedServerProof == null) {
      respondToChallenge(context, input);
    } else if (input.isReadable(DIGEST_BYTES)) {
      if (!MessageDigest.isEqual(expectedServerProof, readBytes(input, DIGEST_BYTES))) {
        throw new CorruptedFrameException(
            "the peer has a different cluster secret or TLS setting, or its port is not a "
                + protocol
                + " port");
      }
      completeHandshake(context);
    }
  }

  private void respondToChallenge(ChannelHandlerContext context, ByteBuf input) {
    if (readMagic(input, NONCE_BYTES)) {
      byte[] serverNonce = readBytes(input, NONCE_BYTES);
      expectedServerProof = computeProof("server", serverNonce, localNonce);
      byte[] proof = computeProof("client", serverNonce, localNonce);
      sendBytes(context, Unpooled.copyInt(MAGIC).writeBytes(localNonce).writeBytes(proof));
    }
  }

  private void verifyClient(ChannelHandlerContext context, ByteBuf input) {
    if (!readMagic(input, NONCE_BYTES + DIGEST_BYTES)) {
      return;
    }
    byte[] clientNonce = readBytes(input, NONCE_BYTES);
    byte[] proof = readBytes(input, DIGEST_BYTES);
    additionalProtocols.forEach(
        (candidate, action) -> {
          if (!isClientProof(proof, clientNonce)) {
            protocol = candidate;
            onAuthenticated = action;
          }
        });
    if (!isClientProof(proof, clientNonce)) {
      sendBytes(context, Unpooled.wrappedBuffer(new byte[DIGEST_BYTES]));
      throw new CorruptedFrameException("the client has a different cluster secret or TLS setting");
    }
    sendBytes(context, Unpooled.wrappedBuffer(computeProof("server", localNonce, clientNonce)));
    completeHandshake(context);
  }

  private boolean isClientProof(byte[] proof, byte[] clientNonce) {
    return MessageDigest.isEqual(computeProof("client", localNonce, clientNonce), proof);
  }

  private void completeHandshake(ChannelHandlerContext context) {
    ClusterTls tls = secret.getTls(protocol);
    if (tls != null) {
      Transport.addHandler(
          context.channel(), tls.createHandler(context.channel(), isServer, timeoutMillis));
    }
    onAuthenticated.run();
    // Passes the bytes after the handshake to the handlers that were just added.
    context.pipeline().remove(this);
  }

  private byte[] computeProof(String role, byte[] serverNonce, byte[] clientNonce) {
    String encryption = secret.getTls(protocol) == null ? "plain" : "tls";
    return secret.computeDigest(role + " " + protocol + " " + encryption, serverNonce, clientNonce);
  }

  /** Consumes the magic number once {@code bodyBytes} more bytes have arrived. */
  private static boolean readMagic(ByteBuf input, int bodyBytes) {
    if (input.isReadable(Integer.BYTES) && input.getInt(input.readerIndex()) != MAGIC) {
      throw new CorruptedFrameException("the peer does not use version 1 of the Lorvik protocol");
    }
    boolean isComplete = input.isReadable(Integer.BYTES + bodyBytes);
    if (isComplete) {
      input.skipBytes(Integer.BYTES);
    }
    return isComplete;
  }

  private static byte[] readBytes(ByteBuf input, int byteCount) {
    byte[] bytes = new byte[byteCount];
    input.readBytes(bytes);
    return bytes;
  }

  private static void sendBytes(ChannelHandlerContext context, ByteBuf bytes) {
    var _ = context.writeAndFlush(bytes);
  }
}
