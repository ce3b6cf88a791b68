package org.lorvik.engine.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.NamedParameterSpec;
import javax.net.ssl.SSLException;

/**
 * Mutual TLS 1.3 without certificates to distribute: every process derives the same Ed25519 key and
 * self-signed certificate from the cluster secret, and trusts only that certificate.
 */
final class ClusterTls {
  private static final String KEY_ALGORITHM = "Ed25519";
  private static final int DER_INTEGER = 0x02;
  private static final int DER_BIT_STRING = 0x03;
  private static final int DER_OBJECT_ID = 0x06;
  private static final int DER_UTF8_STRING = 0x0c;
  private static final int DER_UTC_TIME = 0x17;
  private static final int DER_GENERALIZED_TIME = 0x18;
  private static final int DER_SEQUENCE = 0x30;
  private static final int DER_SET = 0x31;

  private final SslContext serverContext;
  private final SslContext clientContext;

  ClusterTls(byte[] keySeed) {
    try {
      KeyPair keys = deriveKeys(keySeed);
      X509Certificate certificate = createCertificate(keys);
      serverContext =
          SslContextBuilder.forServer(keys.getPrivate(), certificate)
              .clientAuth(ClientAuth.REQUIRE)
              .trustManager(certificate)
              .protocols("TLSv1.3")
              .build();
      clientContext =
          SslContextBuilder.forClient()
              .keyManager(keys.getPrivate(), certificate)
              .endpointIdentificationAlgorithm(null)
              .trustManager(certificate)
              .protocols("TLSv1.3")
              .build();
    } catch (GeneralSecurityException | SSLException exception) {
      throw new IllegalStateException("cannot configure TLS", exception);
    }
  }

  ChannelHandler createHandler(Channel channel, boolean isServer) {
    return (isServer ? serverContext : clientContext).newHandler(channel.alloc());
  }

  /** An Ed25519 private key is 32 random bytes. Only the generator computes its public key. */
  private static KeyPair deriveKeys(byte[] seed) throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance(KEY_ALGORITHM);
    generator.initialize(
        NamedParameterSpec.ED25519,
        new SecureRandom() {
          @Override
          public void nextBytes(byte[] bytes) {
            System.arraycopy(seed, 0, bytes, 0, bytes.length);
          }
        });
    return generator.generateKeyPair();
  }

  /** Encodes a version 1 certificate of RFC 5280, for which the JDK has no public API. */
  private static X509Certificate createCertificate(KeyPair keys) throws GeneralSecurityException {
    byte[] ed25519 = encodeDer(DER_SEQUENCE, encodeDer(DER_OBJECT_ID, new byte[] {43, 101, 112}));
    byte[] commonName =
        encodeDer(
            DER_SEQUENCE,
            encodeDer(DER_OBJECT_ID, new byte[] {85, 4, 3}),
            encodeDer(DER_UTF8_STRING, "lorvik".getBytes(US_ASCII)));
    byte[] name = encodeDer(DER_SEQUENCE, encodeDer(DER_SET, commonName));
    byte[] validity =
        encodeDer(
            DER_SEQUENCE,
            encodeDer(DER_UTC_TIME, "700101000000Z".getBytes(US_ASCII)),
            encodeDer(DER_GENERALIZED_TIME, "99991231235959Z".getBytes(US_ASCII)));
    byte[] serialNumber = encodeDer(DER_INTEGER, new byte[] {1});
    byte[] publicKey = keys.getPublic().getEncoded();
    byte[] content =
        encodeDer(DER_SEQUENCE, serialNumber, ed25519, name, validity, name, publicKey);

    Signature signer = Signature.getInstance(KEY_ALGORITHM);
    signer.initSign(keys.getPrivate());
    signer.update(content);
    byte[] signature = encodeDer(DER_BIT_STRING, new byte[] {0}, signer.sign());
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(
                new ByteArrayInputStream(encodeDer(DER_SEQUENCE, content, ed25519, signature)));
  }

  /** Encodes a value of fewer than 256 bytes. */
  private static byte[] encodeDer(int tag, byte[]... parts) {
    ByteArrayOutputStream value = new ByteArrayOutputStream();
    for (byte[] part : parts) {
      value.writeBytes(part);
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(tag);
    if (value.size() >= 0x80) {
      output.write(0x81);
    }
    output.write(value.size());
    output.writeBytes(value.toByteArray());
    return output.toByteArray();
  }
}
