package org.lorvik.client.tls;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

final class DerivedIdentityTest {
  private static final List<String> HOSTS = List.of("10.0.0.1", "::1", "h".repeat(60) + ".example");

  /** Clients trust the exact bytes that they have exported. */
  @Test
  void certificatesEqualThoseOfRelease010() throws Exception {
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    Random random = new Random(1);
    byte[] seed = new byte[32];
    for (int index = 0; index < 20; index++) {
      random.nextBytes(seed);
      digest.update(DerivedIdentity.deriveIdentity(seed, HOSTS).certificate().getEncoded());
    }
    assertThat(HexFormat.of().formatHex(digest.digest()))
        .isEqualTo("d68edfeb1f2881941a96e1862f137d26c684aad195efd9eb34e1e59bdc31d6d1");
  }

  @Property(tries = 40, seed = "1")
  void certificateIsStableAndMatchesTheKey(@ForAll @Size(32) byte[] seed) throws Exception {
    X509Certificate certificate = DerivedIdentity.deriveIdentity(seed, HOSTS).certificate();
    certificate.verify(certificate.getPublicKey());
    assertThat(
            certificate.getSubjectAlternativeNames().stream().map(name -> name.get(1).toString()))
        .containsExactly("localhost", "10.0.0.1", "0:0:0:0:0:0:0:1", HOSTS.get(2));
    assertThat(DerivedIdentity.deriveIdentity(seed, HOSTS).certificate()).isEqualTo(certificate);
    seed[5] ^= 1;
    assertThat(DerivedIdentity.deriveIdentity(seed, HOSTS).certificate().getPublicKey())
        .isNotEqualTo(certificate.getPublicKey());
  }
}
