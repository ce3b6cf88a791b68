package org.lorvik.client.tls;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;

final class DerivedIdentityTest {
  private static final List<String> HOSTS = List.of("10.0.0.1", "::1", "h".repeat(60) + ".example");

  @Property(tries = 40, seed = "1")
  void certificateIsStableAndMatchesTheKey(@ForAll @Size(32) byte[] seed)
      throws GeneralSecurityException {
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
