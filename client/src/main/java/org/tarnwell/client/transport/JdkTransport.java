package org.tarnwell.client.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The default transport: HTTP/1.1 keep-alive connections of the JDK's client. */
public final class JdkTransport implements Transport {
  private final HttpClient client;
  private final Resolver resolver;

  @FunctionalInterface
  interface Resolver {
    InetAddress resolveHost(String host) throws UnknownHostException;
  }

  public JdkTransport() {
    this(createClient(null));
  }

  /** Returns a client that also trusts authorityPem, the certificate_authority of network.json. */
  public static HttpClient createClient(@Nullable String authorityPem) {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .sslContext(LazySslContext.createContext(() -> NetworkTrust.createContext(authorityPem)))
        .build();
  }

  /** Takes ownership of a client with, for example, a proxy or a private certificate authority. */
  public JdkTransport(HttpClient client) {
    this(client, InetAddress::getByName);
  }

  JdkTransport(HttpClient client, Resolver resolver) {
    this.client = client;
    this.resolver = resolver;
  }

  @Override
  public void sendExchange(Exchange exchange, ResponseHandler handler) {
    if (exchange.uri().getHost() == null && "http".equals(exchange.uri().getScheme())) {
      Thread.startVirtualThread(() -> sendToAddress(exchange, handler));
    } else {
      sendToUri(exchange.uri(), exchange, handler);
    }
  }

  /** The JDK's client refuses the underscores that container and service names have. */
  private void sendToAddress(Exchange exchange, ResponseHandler handler) {
    URI uri;
    try {
      URL url = exchange.uri().toURL();
      String address = resolver.resolveHost(url.getHost()).getHostAddress();
      uri =
          new URI(
              "http",
              null,
              address,
              url.getPort(),
              exchange.uri().getPath(),
              exchange.uri().getQuery(),
              null);
    } catch (IOException | URISyntaxException | RuntimeException exception) {
      handler.onFailure(exception);
      return;
    }
    sendToUri(uri, exchange, handler);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void sendToUri(URI uri, Exchange exchange, ResponseHandler handler) {
    ResponseSubscriber subscriber = new ResponseSubscriber(handler);
    CompletableFuture<?> response;
    try {
      HttpRequest.Builder request =
          HttpRequest.newBuilder(uri).header("Accept", exchange.mediaType());
      byte[] body = exchange.body();
      if (body != null) {
        request
            .header("Content-Type", exchange.mediaType())
            .POST(HttpRequest.BodyPublishers.ofByteArray(body));
      }
      response =
          client.sendAsync(
              request.build(),
              info -> {
                subscriber.deliverEvent(() -> handler.onStatus(info.statusCode()));
                return HttpResponse.BodySubscribers.fromSubscriber(subscriber);
              });
    } catch (RuntimeException exception) {
      handler.onFailure(exception);
      return;
    }
    response.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            subscriber.onError(failure);
          }
        });
    // The client's own timeout does not cover the response body.
    subscriber
        .end
        .orTimeout(exchange.timeout().toNanos(), TimeUnit.NANOSECONDS)
        .whenComplete(
            (_, failure) -> {
              synchronized (subscriber) {
                if (failure == null) {
                  handler.onComplete();
                } else {
                  handler.onFailure(failure);
                }
              }
              if (failure != null) {
                response.cancel(true);
              }
            });
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private static final class ResponseSubscriber implements Flow.Subscriber<List<ByteBuffer>> {
    private final ResponseHandler handler;
    private final CompletableFuture<Boolean> end = new CompletableFuture<>();

    ResponseSubscriber(ResponseHandler handler) {
      this.handler = handler;
    }

    synchronized void deliverEvent(Runnable event) {
      try {
        if (!end.isDone()) {
          event.run();
        }
      } catch (RuntimeException exception) {
        onError(exception);
      }
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      subscription.request(Long.MAX_VALUE);
    }

    @Override
    public void onNext(List<ByteBuffer> buffers) {
      deliverEvent(() -> buffers.forEach(handler::onData));
    }

    @Override
    public void onError(Throwable failure) {
      end.completeExceptionally(failure);
    }

    @Override
    public void onComplete() {
      end.complete(true);
    }
  }
}
