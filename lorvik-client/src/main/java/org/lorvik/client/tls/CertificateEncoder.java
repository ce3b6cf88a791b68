package org.lorvik.client.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.net.InetAddress;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.lorvik.client.Sha256;

/** Encodes a self-signed certificate of RFC 5280, for which the JDK has no public API. */
final class CertificateEncoder {
  private static final int INTEGER = 0x02;
  private static final int BIT_STRING = 0x03;
  private static final int OCTET_STRING = 0x04;
  private static final int OBJECT_ID = 0x06;
  private static final int UTF8_STRING = 0x0c;
  private static final int UTC_TIME = 0x17;
  private static final int GENERALIZED_TIME = 0x18;
  private static final int SEQUENCE = 0x30;
  private static final int SET = 0x31;
  private static final int DNS_NAME = 0x82;
  private static final int IP_ADDRESS = 0x87;
  private static final int VERSION = 0xa0;
  private static final int EXTENSIONS = 0xa3;

  private static final byte[] COMMON_NAME = encodeObjectId("550403");
  private static final byte[] SUBJECT_ALTERNATIVE_NAME = encodeObjectId("551d11");
  private static final byte[] ECDSA_WITH_SHA256 =
      encodeValue(SEQUENCE, encodeObjectId("2a8648ce3d040302"));

  private CertificateEncoder() {}

  /** Returns the part of the certificate that is signed. It never expires. */
  static byte[] encodeContent(PublicKey key, List<String> hosts) {
    // Browsers refuse two different certificates that have the same issuer and serial number.
    String issuer = "lorvik-" + Sha256.computeHex(key.getEncoded()).substring(0, 16);
    byte[] commonName =
        encodeValue(SEQUENCE, COMMON_NAME, encodeValue(UTF8_STRING, issuer.getBytes(UTF_8)));
    byte[] name = encodeValue(SEQUENCE, encodeValue(SET, commonName));
    byte[] hostNames =
        encodeValue(
            SEQUENCE,
            Stream.concat(Stream.of("localhost"), hosts.stream())
                .distinct()
                .map(CertificateEncoder::encodeHost)
                .toArray(byte[][]::new));
    byte[] extension =
        encodeValue(SEQUENCE, SUBJECT_ALTERNATIVE_NAME, encodeValue(OCTET_STRING, hostNames));
    return encodeValue(
        SEQUENCE,
        encodeValue(VERSION, encodeValue(INTEGER, new byte[] {2})),
        encodeValue(INTEGER, HexFormat.of().parseHex("01" + Sha256.computeHex(hostNames), 0, 16)),
        ECDSA_WITH_SHA256,
        name,
        encodeValue(
            SEQUENCE,
            encodeValue(UTC_TIME, "700101000000Z".getBytes(UTF_8)),
            encodeValue(GENERALIZED_TIME, "99991231235959Z".getBytes(UTF_8))),
        name,
        key.getEncoded(),
        encodeValue(EXTENSIONS, encodeValue(SEQUENCE, extension)));
  }

  static X509Certificate createCertificate(byte[] content, byte[] signature)
      throws CertificateException {
    byte[] encoded =
        encodeValue(
            SEQUENCE, content, ECDSA_WITH_SHA256, encodeValue(BIT_STRING, new byte[1], signature));
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(encoded));
  }

  private static byte[] encodeHost(String host) {
    try {
      return encodeValue(IP_ADDRESS, InetAddress.ofLiteral(host).getAddress());
    } catch (IllegalArgumentException exception) {
      return encodeValue(DNS_NAME, host.getBytes(UTF_8));
    }
  }

  private static byte[] encodeObjectId(String hex) {
    return encodeValue(OBJECT_ID, HexFormat.of().parseHex(hex));
  }

  /** Encodes a DER value of fewer than 65,536 bytes. */
  private static byte[] encodeValue(int tag, byte[]... parts) {
    int length = Stream.of(parts).mapToInt(part -> part.length).sum();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(tag);
    if (length >= 0x100) {
      output.write(0x82);
      output.write(length >> 8);
    } else if (length >= 0x80) {
      output.write(0x81);
    }
    output.write(length);
    Stream.of(parts).forEach(output::writeBytes);
    return output.toByteArray();
  }
}
