package org.lorvik.client.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.lorvik.client.Sha256;

/** The HTTP API's certificate, and a context that presents it and trusts nothing else. */
public record HttpTls(Certificate certificate, SSLContext context) {
  /** {@code hosts} are the coordinators' hosts in the cluster file. */
  public static HttpTls deriveTls(String secret, List<String> hosts) {
    byte[] seed = Sha256.createDigest().digest(("lorvik-http-key:" + secret).getBytes(UTF_8));
    try {
      DerivedIdentity identity = DerivedIdentity.deriveIdentity(seed, hosts);
      char[] password = {};
      // The store stays in memory, and PKCS12 would run a slow password derivation.
      KeyStore store = KeyStore.getInstance("JKS");
      store.load(null, password);
      store.setKeyEntry(
          "key", identity.privateKey(), password, new Certificate[] {identity.certificate()});
      KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
      keys.init(store, password);
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
      return new HttpTls(identity.certificate(), context);
    } catch (GeneralSecurityException | IOException exception) {
      throw new IllegalStateException("cannot configure TLS for hosts " + hosts, exception);
    }
  }
}
