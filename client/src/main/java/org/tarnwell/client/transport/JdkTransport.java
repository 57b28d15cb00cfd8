package org.tarnwell.client.transport;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.CookieHandler;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Flow;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** The default transport: HTTP/1.1 keep-alive connections of the JDK's client. */
public final class JdkTransport implements Transport {
  private static final int BUFFER_BYTES = 16_384;

  private final HttpClient client;
  private final HostRouter router;
  private final ExecutorService blockingExchanges = Executors.newVirtualThreadPerTaskExecutor();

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
    this(client, InetAddress::getAllByName);
  }

  JdkTransport(HttpClient client, HostRouter.Resolver resolver) {
    this.client = client;
    router = new HostRouter(client, resolver);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public void sendExchange(Exchange exchange, ResponseHandler handler) {
    long deadlineNs = System.nanoTime() + exchange.timeout().toNanos();
    router
        .findRoute(exchange.uri())
        .copy()
        .orTimeout(exchange.timeout().toNanos(), TimeUnit.NANOSECONDS)
        .whenComplete(
            (route, failure) -> {
              if (failure == null) {
                sendOnRoute(route, exchange, deadlineNs, handler);
                return;
              }
              // After a timeout, the choice of the address goes on for the next exchange.
              if (!(failure instanceof TimeoutException)) {
                router.forgetRoute(exchange.uri());
              }
              handler.onFailure(failure);
            });
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void sendOnRoute(
      HostRouter.Route route, Exchange exchange, long deadlineNs, ResponseHandler handler) {
    ResponseSubscriber subscriber = new ResponseSubscriber(handler);
    AddressConnector connector = route.connector();
    Future<?> response;
    try {
      response =
          connector == null
              ? sendByName(exchange, subscriber)
              : blockingExchanges.submit(() -> sendToAddress(connector, exchange, subscriber));
    } catch (RuntimeException exception) {
      handler.onFailure(exception);
      return;
    }
    // The client's own timeout does not cover the response body.
    subscriber
        .end
        .orTimeout(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                router.forgetRoute(exchange.uri());
              }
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

  @SuppressWarnings("FutureReturnValueIgnored")
  private Future<?> sendByName(Exchange exchange, ResponseSubscriber subscriber) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(exchange.uri()).header("Accept", exchange.mediaType());
    byte[] body = exchange.body();
    if (body != null) {
      request
          .header("Content-Type", exchange.mediaType())
          .POST(HttpRequest.BodyPublishers.ofByteArray(body));
    }
    CompletableFuture<?> response =
        client.sendAsync(
            request.build(),
            info -> {
              subscriber.deliverStatus(info.statusCode());
              return HttpResponse.BodySubscribers.fromSubscriber(subscriber);
            });
    response.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            subscriber.onError(failure);
          }
        });
    return response;
  }

  /** Blocks a virtual thread, whose interruption closes the socket. */
  private void sendToAddress(
      AddressConnector connector, Exchange exchange, ResponseSubscriber subscriber) {
    try {
      HttpURLConnection connection = connector.openConnection(exchange.uri());
      connection.setInstanceFollowRedirects(false);
      connection.setUseCaches(false);
      connection.setRequestProperty("Accept", exchange.mediaType());
      client.authenticator().ifPresent(connection::setAuthenticator);
      CookieHandler cookies = client.cookieHandler().orElse(null);
      List<String> cookieValues =
          cookies == null ? null : cookies.get(exchange.uri(), Map.of()).get("Cookie");
      if (cookieValues != null && !cookieValues.isEmpty()) {
        connection.setRequestProperty("Cookie", String.join("; ", cookieValues));
      }
      byte[] body = exchange.body();
      if (body != null) {
        connection.setRequestProperty("Content-Type", exchange.mediaType());
        connection.setDoOutput(true);
        try (OutputStream output = connection.getOutputStream()) {
          output.write(body);
        }
      }
      readResponse(connection, subscriber);
      if (cookies != null) {
        cookies.put(exchange.uri(), connection.getHeaderFields());
      }
      subscriber.onComplete();
    } catch (IOException | RuntimeException exception) {
      subscriber.onError(exception);
    }
  }

  private static void readResponse(HttpURLConnection connection, ResponseSubscriber subscriber)
      throws IOException {
    int status = connection.getResponseCode();
    subscriber.deliverStatus(status);
    try (InputStream input =
        status < HttpURLConnection.HTTP_BAD_REQUEST
            ? connection.getInputStream()
            : connection.getErrorStream()) {
      byte[] buffer = new byte[BUFFER_BYTES];
      while (input != null && !subscriber.end.isDone()) {
        int length = input.read(buffer);
        if (length < 0) {
          return;
        }
        subscriber.onNext(List.of(ByteBuffer.wrap(buffer, 0, length)));
      }
    }
  }

  @Override
  public void close() {
    client.shutdownNow();
    blockingExchanges.shutdownNow();
  }

  private static final class ResponseSubscriber implements Flow.Subscriber<List<ByteBuffer>> {
    private final ResponseHandler handler;
    private final CompletableFuture<Boolean> end = new CompletableFuture<>();

    ResponseSubscriber(ResponseHandler handler) {
      this.handler = handler;
    }

    void deliverStatus(int status) {
      deliverEvent(() -> handler.onStatus(status));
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
