package org.tarnwell.server.outbound;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.apache.hc.client5.http.DnsResolver;
import org.apache.hc.client5.http.SystemDefaultDnsResolver;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.ManagedHttpClientConnectionFactory;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManager;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.impl.routing.SystemDefaultRoutePlanner;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentLengthStrategy;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.HttpMessage;
import org.apache.hc.core5.http.impl.DefaultContentLengthStrategy;
import org.apache.hc.core5.http.impl.io.DefaultHttpResponseParserFactory;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.TimeValue;
import org.jspecify.annotations.Nullable;

/**
 * Posts idempotent JSON requests to one origin, one at a time. It tries each address of the host's
 * name, stays with the one that answers, and starts at the next after any failure. The JDK's client
 * uses only the first address, and discards a status if the response's framing is wrong.
 */
public final class OriginClient implements AutoCloseable {
  /** Lets the connection be reused, without waiting for a server that answers before its work. */
  private static final Duration IGNORED_BODY_TIMEOUT = Duration.ofMillis(100);

  private final HttpHost origin;
  private final Duration timeout;
  private final PoolingHttpClientConnectionManager connections;
  private final CloseableHttpClient client;
  private final AddressResolver resolver;

  /** body is empty unless the caller has asked for it. */
  public record Response(int status, String body) {
    public boolean isSuccess() {
      return status / 100 == 2;
    }
  }

  /**
   * Creates a client for the origin of url.
   *
   * @param connectTimeout for each address
   * @param timeout for a whole request
   */
  public OriginClient(
      HttpUrl url,
      SSLContext tls,
      ProxySelector proxies,
      Duration connectTimeout,
      Duration timeout) {
    this(url, tls, proxies, connectTimeout, timeout, SystemDefaultDnsResolver.INSTANCE);
  }

  OriginClient(
      HttpUrl url,
      SSLContext tls,
      ProxySelector proxies,
      Duration connectTimeout,
      Duration timeout,
      DnsResolver names) {
    this.timeout = timeout;
    resolver = new AddressResolver(names);
    origin = new HttpHost(url.scheme(), url.host(), url.port());
    connections =
        PoolingHttpClientConnectionManagerBuilder.create()
            .setDnsResolver(resolver)
            .setConnectionFactory(
                ManagedHttpClientConnectionFactory.builder()
                    // The default parser skips a status line that follows an earlier body's excess.
                    .responseParserFactory(DefaultHttpResponseParserFactory.INSTANCE)
                    .incomingContentLengthStrategy(OriginClient::determineLength)
                    .build())
            .setTlsSocketStrategy(new DefaultClientTlsStrategy(tls))
            .setDefaultConnectionConfig(
                ConnectionConfig.custom()
                    .setConnectTimeout(connectTimeout.toMillis(), TimeUnit.MILLISECONDS)
                    .setValidateAfterInactivity(TimeValue.ofMilliseconds(500))
                    // A firewall can drop an idle connection silently, and a name can move.
                    .setTimeToLive(TimeValue.ofMinutes(1))
                    .build())
            .build();
    client =
        HttpClients.custom()
            .setConnectionManager(connections)
            .setRoutePlanner(new SystemDefaultRoutePlanner(proxies))
            .setUserAgent("Tarnwell")
            .disableAutomaticRetries()
            .disableRedirectHandling()
            .disableCookieManagement()
            .disableContentCompression()
            .build();
  }

  /**
   * Blocks until the response or the timeout.
   *
   * @param needsBody if false, the status line and the headers are a whole response
   */
  public Response postJson(
      String target, Map<String, String> headers, byte[] body, boolean needsBody)
      throws IOException {
    Supplier<HttpPost> requests =
        () -> {
          HttpPost request = new HttpPost("/");
          request.setPath(target);
          headers.forEach(request::setHeader);
          request.setEntity(new ByteArrayEntity(body, ContentType.create("application/json")));
          return request;
        };
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    boolean reusesConnection = connections.getTotalStats().getAvailable() > 0;
    try {
      return sendRequest(requests.get(), needsBody, deadlineNs);
    } catch (IOException failure) {
      // The server may have closed the idle connection, or left excess bytes in it.
      if (!reusesConnection || System.nanoTime() - deadlineNs >= 0) {
        throw failure;
      }
      resolver.hasFailed = false;
      return sendRequest(requests.get(), needsBody, deadlineNs);
    }
  }

  private Response sendRequest(HttpPost request, boolean needsBody, long deadlineNs)
      throws IOException {
    HttpClientContext context = HttpClientContext.create();
    CompletableFuture<Boolean> timer =
        cancelAfter(request, Duration.ofNanos(deadlineNs - System.nanoTime()));
    boolean isSuccess = false;
    try {
      ClassicHttpResponse head = client.executeOpen(origin, request, context);
      Response response =
          new Response(head.getCode(), needsBody ? readBody(head) : discardBody(request, head));
      isSuccess = response.isSuccess();
      return response;
    } catch (IOException | RuntimeException failure) {
      // The parser throws unchecked exceptions for some malformed responses.
      throw new IOException(
          timer.isDone()
              ? "no response within timeout_s=" + timeout.toSeconds()
              : failure.toString(),
          failure);
    } finally {
      timer.complete(false);
      resolver.recordResult(context, isSuccess);
      if (!isSuccess) {
        connections.closeIdle(TimeValue.ZERO_MILLISECONDS);
      }
    }
  }

  /** A body with contradictory or invalid length headers ends with its connection. */
  private static long determineLength(HttpMessage response) {
    try {
      return DefaultContentLengthStrategy.INSTANCE.determineLength(response);
    } catch (HttpException _) {
      return ContentLengthStrategy.UNDEFINED;
    }
  }

  private static String readBody(ClassicHttpResponse response) throws IOException {
    try (response) {
      return response.getEntity() == null
          ? ""
          : new String(response.getEntity().getContent().readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private static String discardBody(HttpPost request, ClassicHttpResponse response) {
    CompletableFuture<Boolean> timer = cancelAfter(request, IGNORED_BODY_TIMEOUT);
    try (response;
        InputStream content =
            response.getEntity() == null
                ? InputStream.nullInputStream()
                : response.getEntity().getContent()) {
      content.transferTo(OutputStream.nullOutputStream());
    } catch (IOException | RuntimeException _) {
      // The status stands, and the connection is closed.
    } finally {
      timer.complete(false);
    }
    return "";
  }

  /** Returns a timer, which completing with false stops. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private static CompletableFuture<Boolean> cancelAfter(HttpPost request, Duration delay) {
    CompletableFuture<Boolean> timer = new CompletableFuture<>();
    timer
        .completeOnTimeout(true, delay.toNanos(), TimeUnit.NANOSECONDS)
        .thenAccept(
            hasExpired -> {
              if (hasExpired) {
                Thread.startVirtualThread(request::cancel);
              }
            });
    return timer;
  }

  @Override
  public void close() {
    client.close(CloseMode.IMMEDIATE);
  }

  /** Rotates a name's addresses to the one that the next connection tries first. */
  private static final class AddressResolver extends SystemDefaultDnsResolver {
    private final DnsResolver names;
    private @Nullable InetAddress lastAddress;
    private boolean hasFailed;

    AddressResolver(DnsResolver names) {
      this.names = names;
    }

    @Override
    public InetAddress[] resolve(String host) throws UnknownHostException {
      List<InetAddress> addresses = new ArrayList<>(List.of(names.resolve(host)));
      int lastIndex = addresses.indexOf(lastAddress);
      Collections.rotate(addresses, lastIndex < 0 ? 0 : -(hasFailed ? lastIndex + 1 : lastIndex));
      lastAddress = addresses.getFirst();
      return addresses.toArray(InetAddress[]::new);
    }

    void recordResult(HttpClientContext context, boolean isSuccess) {
      hasFailed = !isSuccess;
      if (context.getEndpointDetails() != null
          && context.getEndpointDetails().getRemoteAddress() instanceof InetSocketAddress remote) {
        lastAddress = remote.getAddress();
      }
    }
  }
}
