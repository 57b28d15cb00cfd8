package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.security.cert.Certificate;
import javax.net.ssl.SSLSocket;
import org.tarnwell.client.transport.NetworkTrust;

/** One HTTPS connection to a loopback port. It verifies the certificate, but not its host name. */
final class TlsConnection implements AutoCloseable {
  private final SSLSocket socket;
  private final BufferedReader reader;

  TlsConnection(String authorityPem, int port) throws IOException {
    socket =
        (SSLSocket)
            NetworkTrust.createContext(authorityPem)
                .getSocketFactory()
                .createSocket("127.0.0.1", port);
    socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
    reader =
        new BufferedReader(
            new InputStreamReader(socket.getInputStream(), StandardCharsets.ISO_8859_1));
  }

  /** Requires an answer to a request, and returns the certificate of this connection. */
  Certificate fetchCertificate() throws IOException {
    socket
        .getOutputStream()
        .write("HEAD /health HTTP/1.1\r\nHost: test\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
    String line = reader.readLine();
    assertThat(line).startsWith("HTTP/1.1 ");
    while (!line.isEmpty()) {
      line = reader.readLine();
    }
    return socket.getSession().getPeerCertificates()[0];
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
