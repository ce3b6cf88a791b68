package org.lorvik.client.tls;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.ASN1GeneralizedTime;
import org.bouncycastle.asn1.ASN1Integer;
import org.bouncycastle.asn1.ASN1UTCTime;
import org.bouncycastle.asn1.DERBitString;
import org.bouncycastle.asn1.DEROctetString;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x509.Certificate;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.Extensions;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.asn1.x509.TBSCertificate;
import org.bouncycastle.asn1.x509.Time;
import org.bouncycastle.asn1.x509.V3TBSCertificateGenerator;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.lorvik.client.Sha256;

/** Encodes a self-signed certificate, for which the JDK has no public API. */
final class CertificateEncoder {
  private static final AlgorithmIdentifier SIGNATURE_ALGORITHM =
      new AlgorithmIdentifier(X9ObjectIdentifiers.ecdsa_with_SHA256);

  private CertificateEncoder() {}

  /** Returns the part of the certificate that is signed. It never expires. */
  static TBSCertificate createContent(PublicKey key, List<String> hosts) throws IOException {
    byte[] hostNames =
        new GeneralNames(
                Stream.concat(Stream.of("localhost"), hosts.stream())
                    .distinct()
                    .map(CertificateEncoder::encodeHost)
                    .toArray(GeneralName[]::new))
            .getEncoded();
    // Browsers refuse two different certificates that have the same issuer and serial number.
    var name = new X500Name("CN=lorvik-" + Sha256.computeHex(key.getEncoded()).substring(0, 16));
    var serialNumber = new BigInteger("01" + Sha256.computeHex(hostNames).substring(0, 14), 16);
    var generator = new V3TBSCertificateGenerator();
    generator.setSerialNumber(new ASN1Integer(serialNumber));
    generator.setSignature(SIGNATURE_ALGORITHM);
    generator.setIssuer(name);
    generator.setSubject(name);
    generator.setStartDate(new Time(new ASN1UTCTime("700101000000Z")));
    generator.setEndDate(new Time(new ASN1GeneralizedTime("99991231235959Z")));
    generator.setSubjectPublicKeyInfo(SubjectPublicKeyInfo.getInstance(key.getEncoded()));
    generator.setExtensions(
        new Extensions(new Extension(Extension.subjectAlternativeName, false, hostNames)));
    return generator.generateTBSCertificate();
  }

  static X509Certificate createCertificate(TBSCertificate content, byte[] signature)
      throws CertificateException, IOException {
    byte[] encoded =
        new Certificate(content, SIGNATURE_ALGORITHM, new DERBitString(signature)).getEncoded();
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(encoded));
  }

  private static GeneralName encodeHost(String host) {
    try {
      return new GeneralName(
          GeneralName.iPAddress, new DEROctetString(InetAddress.ofLiteral(host).getAddress()));
    } catch (IllegalArgumentException exception) {
      return new GeneralName(GeneralName.dNSName, host);
    }
  }
}
