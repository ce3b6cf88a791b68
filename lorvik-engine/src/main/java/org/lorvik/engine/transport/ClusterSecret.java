package org.lorvik.engine.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The key that every process of a cluster shares. Thread-safe. */
public final class ClusterSecret {
  static final int NONCE_BYTES = 32;
  static final int DIGEST_BYTES = 32;
  private static final String ALGORITHM = "HmacSHA256";

  private final SecureRandom random = new SecureRandom();
  private final Mac mac;

  public ClusterSecret(String secret) {
    if (secret.isBlank()) {
      throw new IllegalArgumentException("the cluster secret is empty");
    }
    try {
      mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(secret.getBytes(UTF_8), ALGORITHM));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException(exception);
    }
  }

  /** Returns the HMAC of {@code label} and the fixed-length {@code inputs}. */
  public synchronized byte[] computeDigest(String label, byte[]... inputs) {
    mac.update((label + '\0').getBytes(UTF_8));
    for (byte[] input : inputs) {
      mac.update(input);
    }
    return mac.doFinal();
  }

  byte[] createNonce() {
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    return nonce;
  }
}
