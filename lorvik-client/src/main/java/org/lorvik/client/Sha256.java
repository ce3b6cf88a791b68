package org.lorvik.client;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** SHA-256 digests, which name uploaded jars and derive the API token. */
public final class Sha256 {
  private Sha256() {}

  public static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new AssertionError("every Java platform provides SHA-256", exception);
    }
  }

  /** Returns the digest of {@code content} in lower-case hexadecimal. */
  public static String computeHex(byte[] content) {
    return HexFormat.of().formatHex(createDigest().digest(content));
  }
}
