package org.lorvik.client.tls;

import java.io.IOException;
import java.math.BigInteger;
import java.security.AlgorithmParameters;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.ECParameterSpec;
import java.security.spec.ECPoint;
import java.security.spec.ECPrivateKeySpec;
import java.security.spec.ECPublicKeySpec;
import java.util.List;
import org.bouncycastle.asn1.x509.TBSCertificate;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.math.ec.FixedPointCombMultiplier;

/** A P-256 key and its self-signed certificate, equal in every process that has the same seed. */
public record DerivedIdentity(PrivateKey privateKey, X509Certificate certificate) {
  private static final String CURVE_NAME = "secp256r1";
  private static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";

  /** {@code seed} is 32 secret bytes. The certificate is valid for {@code hosts}. */
  public static DerivedIdentity deriveIdentity(byte[] seed, List<String> hosts)
      throws GeneralSecurityException, IOException {
    AlgorithmParameters parameters = AlgorithmParameters.getInstance("EC");
    parameters.init(new ECGenParameterSpec(CURVE_NAME));
    ECParameterSpec curve = parameters.getParameterSpec(ECParameterSpec.class);
    BigInteger scalar =
        new BigInteger(1, seed).mod(curve.getOrder().subtract(BigInteger.ONE)).add(BigInteger.ONE);
    PrivateKey privateKey =
        KeyFactory.getInstance("EC").generatePrivate(new ECPrivateKeySpec(scalar, curve));
    TBSCertificate content =
        CertificateEncoder.createContent(computePublicKey(scalar, curve), hosts);

    // A nonce that depends on the key and the message keeps the certificate's bytes stable.
    // RFC 6979 would too, but would invalidate the certificates that users have exported.
    SecureRandom nonceSource = SecureRandom.getInstance("SHA1PRNG");
    nonceSource.setSeed(seed);
    nonceSource.setSeed(content.getEncoded());
    return new DerivedIdentity(
        privateKey,
        CertificateEncoder.createCertificate(
            content, signContent(privateKey, content.getEncoded(), nonceSource)));
  }

  private static PublicKey computePublicKey(BigInteger scalar, ECParameterSpec curve)
      throws GeneralSecurityException {
    var product =
        new FixedPointCombMultiplier()
            .multiply(CustomNamedCurves.getByName(CURVE_NAME).getG(), scalar)
            .normalize();
    var point =
        new ECPoint(
            product.getAffineXCoord().toBigInteger(), product.getAffineYCoord().toBigInteger());
    return KeyFactory.getInstance("EC").generatePublic(new ECPublicKeySpec(point, curve));
  }

  private static byte[] signContent(PrivateKey key, byte[] content, SecureRandom nonceSource)
      throws GeneralSecurityException {
    Signature signer = Signature.getInstance(SIGNATURE_ALGORITHM);
    signer.initSign(key, nonceSource);
    signer.update(content);
    return signer.sign();
  }
}
