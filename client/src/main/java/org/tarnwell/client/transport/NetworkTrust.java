package org.tarnwell.client.transport;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** The certificate authorities of a network: the system's, and the one in network.json. */
public final class NetworkTrust {
  private NetworkTrust() {}

  /** Returns the JVM's default context if authorityPem is null. */
  public static SSLContext createContext(@Nullable String authorityPem) {
    try {
      if (authorityPem == null) {
        return SSLContext.getDefault();
      }
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, createTrustManagers(authorityPem).getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException("cannot create a TLS context: " + failure, failure);
    }
  }

  /** Throws {@link IllegalArgumentException} unless authorityPem is null or a certificate. */
  public static TrustManagerFactory createTrustManagers(@Nullable String authorityPem) {
    try {
      TrustManagerFactory system = createFactory(null);
      if (authorityPem == null) {
        return system;
      }
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (X509Certificate authority :
          ((X509TrustManager) system.getTrustManagers()[0]).getAcceptedIssuers()) {
        store.setCertificateEntry("system-" + store.size(), authority);
      }
      store.setCertificateEntry(
          "network",
          CertificateFactory.getInstance("X.509")
              .generateCertificate(
                  new ByteArrayInputStream(authorityPem.getBytes(StandardCharsets.UTF_8))));
      return createFactory(store);
    } catch (GeneralSecurityException | IOException invalid) {
      throw new IllegalArgumentException(
          "cannot load certificate_authority or the system's trust store: " + invalid.getMessage(),
          invalid);
    }
  }

  private static TrustManagerFactory createFactory(@Nullable KeyStore store)
      throws GeneralSecurityException {
    TrustManagerFactory factory =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(store);
    return factory;
  }
}
