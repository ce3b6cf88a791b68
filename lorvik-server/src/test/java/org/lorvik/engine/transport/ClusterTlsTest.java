package org.lorvik.engine.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lorvik.engine.process.RuntimeFixtures.SECRET;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class ClusterTlsTest {
  @Test
  void plainFramesExemptOnlyFrameConnections() {
    for (Transport.Protocol protocol : Transport.Protocol.values()) {
      assertThat(new ClusterSecret("secret", true).getTls(protocol)).isNotNull();
      assertThat(new ClusterSecret("secret", true, true).getTls(protocol) == null)
          .isEqualTo(protocol == Transport.Protocol.FRAMES);
    }
  }

  private static final String PAYLOAD = "a confidential payload";

  private final StringBuilder wireText = new StringBuilder();

  @Test
  void encryptsBetweenHoldersOfSameSecret() {
    EmbeddedChannel server = createChannel(SECRET, true);
    sendPayload(createChannel(SECRET, false), server);

    assertThat(server.<ByteBuf>readInbound().toString(ISO_8859_1)).isEqualTo(PAYLOAD);
    assertThat(wireText).isNotEmpty().doesNotContain(PAYLOAD);
  }

  @Test
  void refusesCertificateOfOtherSecret() {
    assertThatThrownBy(
            () -> sendPayload(createChannel(SECRET, false), createChannel("other", true)))
        .hasMessageContaining("SSLHandshakeException");
  }

  private static EmbeddedChannel createChannel(String secret, boolean isServer) {
    EmbeddedChannel channel = new EmbeddedChannel();
    ClusterTls tls =
        requireNonNull(new ClusterSecret(secret, true).getTls(Transport.Protocol.CONTROL));
    channel.pipeline().addLast(tls.createHandler(channel, isServer, 0));
    return channel;
  }

  private void sendPayload(EmbeddedChannel client, EmbeddedChannel server) {
    var _ = client.writeAndFlush(Unpooled.copiedBuffer(PAYLOAD, ISO_8859_1));
    while (!client.outboundMessages().isEmpty()) {
      transferBytes(client, server);
      transferBytes(server, client);
    }
  }

  private void transferBytes(EmbeddedChannel source, EmbeddedChannel target) {
    for (ByteBuf bytes = source.readOutbound(); bytes != null; bytes = source.readOutbound()) {
      wireText.append(bytes.toString(ISO_8859_1));
      target.writeInbound(bytes);
    }
  }
}
