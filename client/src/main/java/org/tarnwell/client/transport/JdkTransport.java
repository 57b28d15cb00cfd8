package org.tarnwell.client.transport;

import java.net.InetAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** The default transport: HTTP/1.1 keep-alive connections of the JDK's client. */
public final class JdkTransport implements Transport {
  private final HostRouter router;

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
    CompletableFuture<?> response;
    try {
      HttpRequest.Builder request =
          route.createRequest(exchange.uri()).header("Accept", exchange.mediaType());
      byte[] body = exchange.body();
      if (body != null) {
        request
            .header("Content-Type", exchange.mediaType())
            .POST(HttpRequest.BodyPublishers.ofByteArray(body));
      }
      response =
          route
              .client()
              .sendAsync(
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

  @Override
  public void close() {
    router.close();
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
