package org.lorvik.client.tls;

import java.math.BigInteger;
import java.security.AlgorithmParameters;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.ECFieldFp;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.ECParameterSpec;
import java.security.spec.ECPoint;
import java.security.spec.ECPrivateKeySpec;
import java.security.spec.ECPublicKeySpec;
import java.util.List;
import javax.crypto.KeyAgreement;

/** A P-256 key and its self-signed certificate, equal in every process that has the same seed. */
public record DerivedIdentity(PrivateKey privateKey, X509Certificate certificate) {
  private static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";

  /** {@code seed} is 32 secret bytes. The certificate is valid for {@code hosts}. */
  public static DerivedIdentity deriveIdentity(byte[] seed, List<String> hosts)
      throws GeneralSecurityException {
    AlgorithmParameters parameters = AlgorithmParameters.getInstance("EC");
    parameters.init(new ECGenParameterSpec("secp256r1"));
    ECParameterSpec curve = parameters.getParameterSpec(ECParameterSpec.class);
    BigInteger scalar =
        new BigInteger(1, seed).mod(curve.getOrder().subtract(BigInteger.ONE)).add(BigInteger.ONE);
    PrivateKey privateKey =
        KeyFactory.getInstance("EC").generatePrivate(new ECPrivateKeySpec(scalar, curve));
    byte[] content = CertificateEncoder.encodeContent(computePublicKey(privateKey, curve), hosts);

    // A nonce that depends on the key and the message keeps the certificate's bytes stable.
    SecureRandom nonceSource = SecureRandom.getInstance("SHA1PRNG");
    nonceSource.setSeed(seed);
    nonceSource.setSeed(content);
    return new DerivedIdentity(
        privateKey,
        CertificateEncoder.createCertificate(
            content, signContent(privateKey, content, nonceSource)));
  }

  /**
   * The JDK has no API for this. Key agreement with the generator yields the point's x, which
   * leaves two candidates for y, and only the right one verifies a signature.
   */
  private static PublicKey computePublicKey(PrivateKey privateKey, ECParameterSpec curve)
      throws GeneralSecurityException {
    KeyAgreement agreement = KeyAgreement.getInstance("ECDH");
    agreement.init(privateKey);
    agreement.doPhase(createPublicKey(curve.getGenerator(), curve), true);
    BigInteger x = new BigInteger(1, agreement.generateSecret());
    BigInteger prime = ((ECFieldFp) curve.getCurve().getField()).getP();
    BigInteger square =
        x.pow(3).add(x.multiply(curve.getCurve().getA())).add(curve.getCurve().getB());
    // The prime is 3 modulo 4, so this power is a square root.
    BigInteger y = square.modPow(prime.add(BigInteger.ONE).shiftRight(2), prime);
    PublicKey candidate = createPublicKey(new ECPoint(x, y), curve);
    Signature verifier = Signature.getInstance(SIGNATURE_ALGORITHM);
    verifier.initVerify(candidate);
    return verifier.verify(signContent(privateKey, new byte[0], new SecureRandom()))
        ? candidate
        : createPublicKey(new ECPoint(x, prime.subtract(y)), curve);
  }

  private static PublicKey createPublicKey(ECPoint point, ECParameterSpec curve)
      throws GeneralSecurityException {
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
