package org.lorvik.engine.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import org.lorvik.client.tls.DerivedIdentity;

/**
 * Mutual TLS 1.3 without certificates to distribute: every process derives the same P-256 key and
 * self-signed certificate from the cluster secret, and trusts only that certificate.
 */
final class ClusterTls {
  private final SslContext serverContext;
  private final SslContext clientContext;

  ClusterTls(byte[] keySeed) {
    try {
      DerivedIdentity identity = DerivedIdentity.deriveIdentity(keySeed, List.of());
      X509Certificate certificate = identity.certificate();
      serverContext =
          SslContextBuilder.forServer(identity.privateKey(), certificate)
              .clientAuth(ClientAuth.REQUIRE)
              .trustManager(certificate)
              .protocols("TLSv1.3")
              .build();
      clientContext =
          SslContextBuilder.forClient()
              .keyManager(identity.privateKey(), certificate)
              .endpointIdentificationAlgorithm(null)
              .trustManager(certificate)
              .protocols("TLSv1.3")
              .build();
    } catch (GeneralSecurityException | IOException exception) {
      throw new IllegalStateException("cannot configure TLS", exception);
    }
  }

  ChannelHandler createHandler(Channel channel, boolean isServer, long handshakeTimeoutMillis) {
    SslHandler handler = (isServer ? serverContext : clientContext).newHandler(channel.alloc());
    // Netty's default of 10 s would ignore a longer heartbeat timeout.
    handler.setHandshakeTimeoutMillis(
        Math.max(handler.getHandshakeTimeoutMillis(), handshakeTimeoutMillis));
    return handler;
  }
}
