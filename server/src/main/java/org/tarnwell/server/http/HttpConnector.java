package org.tarnwell.server.http;

import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.transport.NetworkTrust;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.Sockets;

/** Creates a process's outgoing HTTP connections, which share its certificate authorities. */
public final class HttpConnector {
  private final CoreLoop loop;
  private final @Nullable String authorityPem;
  private final Predicate<InetAddress> isAllowed;
  private @Nullable SslContext tls;

  /**
   * Creates a connector.
   *
   * @param authorityPem trusted in addition to the system's authorities
   * @param isAllowed selects the addresses that may be contacted
   */
  public HttpConnector(
      CoreLoop loop, @Nullable String authorityPem, Predicate<InetAddress> isAllowed)
      throws IOException {
    this.loop = loop;
    this.isAllowed = isAllowed;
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
    return new HttpClientConnection(loop, this, url, maxResponseBytes);
  }

  /** Calls {@link Sockets#openConnection} for a socket on the core loop. */
  public void openSocket(InetSocketAddress address, Consumer<EpollSocketChannel> initializer) {
    Sockets.openConnection(loop, loop.getEventLoop(), address, isAllowed, initializer);
  }

  /** Loads the trust store on first use, which a network without TLS never pays for. */
  SslContext getTls() {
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
