package org.tarnwell.cli.operator;

import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Trusts exactly one server certificate. The administration listener is reached over loopback,
 * which the node's public certificate does not name.
 */
final class PinnedCertificate extends X509ExtendedTrustManager {
  private final Certificate expected;

  private PinnedCertificate(Certificate expected) {
    this.expected = expected;
  }

  /** Pins the first certificate of a PEM file. */
  static SSLContext createContext(Path certificateFile) throws IOException {
    try (InputStream input = Files.newInputStream(certificateFile)) {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(
          null,
          new TrustManager[] {
            new PinnedCertificate(
                CertificateFactory.getInstance("X.509").generateCertificate(input))
          },
          null);
      return context;
    } catch (GeneralSecurityException invalid) {
      throw new IOException(
          certificateFile + " is not a PEM certificate: " + invalid.getMessage(), invalid);
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authenticationType)
      throws CertificateException {
    if (!expected.equals(chain[0])) {
      throw new CertificateException(
          "the node's certificate differs from certificate_file. Restart the node to load the new one.");
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authenticationType, Socket socket)
      throws CertificateException {
    checkServerTrusted(chain, authenticationType);
  }

  @Override
  public void checkServerTrusted(
      X509Certificate[] chain, String authenticationType, SSLEngine engine)
      throws CertificateException {
    checkServerTrusted(chain, authenticationType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authenticationType)
      throws CertificateException {
    throw new CertificateException("client certificates are never trusted");
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authenticationType, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, authenticationType);
  }

  @Override
  public void checkClientTrusted(
      X509Certificate[] chain, String authenticationType, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, authenticationType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }
}
