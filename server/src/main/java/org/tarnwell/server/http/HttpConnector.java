package org.tarnwell.server.http;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.transport.NetworkTrust;
import org.tarnwell.server.runtime.CoreLoop;

/** Creates a process's outgoing HTTP connections, which share its certificate authorities. */
public final class HttpConnector {
  private final CoreLoop loop;
  private final @Nullable String authorityPem;
  private @Nullable SslContext tls;

  /** authorityPem is trusted in addition to the system's authorities. */
  public HttpConnector(CoreLoop loop, @Nullable String authorityPem) throws IOException {
    this.loop = loop;
    this.authorityPem = authorityPem;
    if (authorityPem != null) {
      try {
        getTls();
      } catch (IllegalArgumentException exception) {
        throw new IOException(exception.getMessage(), exception);
      }
    }
  }

  public HttpClientConnection createConnection(String url, int maxResponseBytes) {
    return new HttpClientConnection(loop, this::getTls, url, maxResponseBytes);
  }

  /** Loads the trust store on first use, which a network without TLS never pays for. */
  private SslContext getTls() {
    if (tls == null) {
      try {
        tls =
            SslContextBuilder.forClient()
                .trustManager(NetworkTrust.createTrustManagers(authorityPem))
                .build();
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    return tls;
  }
}
