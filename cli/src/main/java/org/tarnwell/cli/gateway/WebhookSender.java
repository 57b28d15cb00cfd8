package org.tarnwell.cli.gateway;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.gateway.Messages.Event;
import org.tarnwell.cli.gateway.Messages.WebhookStatus;
import org.tarnwell.client.FeedCursor;
import org.tarnwell.client.FeedEvent;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.server.runtime.Log;

/**
 * Posts one ledger's events as Standard Webhooks, in order, each until it is acknowledged. The
 * stored cursor never passes an unacknowledged event, so a crash only repeats deliveries.
 */
final class WebhookSender {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(30);
  private static final long MIN_RETRY_DELAY_MS = 100;
  private static final long MAX_RETRY_DELAY_MS = 30_000;

  private final HttpClient http;
  private final URI url;
  private final byte[] secret;
  private final GatewayDirectory directory;
  private final EventFilter filter;
  private final int ledger;
  private FeedCursor storedCursor;
  private volatile FeedCursor acknowledgedCursor;
  private volatile @Nullable String failure;

  WebhookSender(
      HttpClient http, URI url, GatewayDirectory directory, EventFilter filter, int ledger)
      throws IOException {
    this.http = http;
    this.url = url;
    this.directory = directory;
    this.filter = filter;
    this.ledger = ledger;
    secret = directory.readWebhookSecret();
    storedCursor = directory.readCursor(ledger);
    acknowledgedCursor = storedCursor;
  }

  /** Returns a future that ends only with a failure. */
  CompletableFuture<?> startSending(NetworkClient client, Signer viewKey) {
    return client.followFeed(viewKey, acknowledgedCursor, this::deliverEvent);
  }

  synchronized void storeCursor() throws IOException {
    FeedCursor cursor = acknowledgedCursor;
    if (!cursor.equals(storedCursor)) {
      directory.writeCursor(ledger, cursor);
      storedCursor = cursor;
    }
  }

  WebhookStatus getStatus() {
    return new WebhookStatus(ledger, acknowledgedCursor.toString(), failure);
  }

  private void deliverEvent(FeedEvent feedEvent) {
    try {
      for (long delayMs = MIN_RETRY_DELAY_MS;
          ;
          delayMs = Math.min(2 * delayMs, MAX_RETRY_DELAY_MS)) {
        failure = attemptDelivery(feedEvent);
        if (failure == null) {
          acknowledgedCursor = feedEvent.cursor();
          return;
        }
        Log.logWarning(
            "webhook_failed",
            "cursor=%s retry_ms=%d %s".formatted(feedEvent.cursor(), delayMs, failure));
        Thread.sleep(delayMs);
      }
    } catch (InterruptedException _) {
      throw new CancellationException("the gateway has stopped");
    }
  }

  /** Returns why the attempt failed, or null if the event needs no further one. */
  private @Nullable String attemptDelivery(FeedEvent feedEvent) throws InterruptedException {
    Event event;
    try {
      event = filter.filterEvent(feedEvent);
    } catch (CompletionException exception) {
      return "the lookup of the event's wallet failed: " + exception.getCause();
    }
    return event == null ? null : postEvent(event);
  }

  /** Returns why the request failed, or null if the receiver has acknowledged the event. */
  private @Nullable String postEvent(Event event) throws InterruptedException {
    String body = Json.writeString(event);
    long timestamp = Instant.now().getEpochSecond();
    CompletableFuture<HttpResponse<Void>> response =
        http.sendAsync(
            HttpRequest.newBuilder(url)
                .header("content-type", "application/json")
                .header("webhook-id", event.id())
                .header("webhook-timestamp", Long.toString(timestamp))
                .header("webhook-signature", signPayload(secret, event.id(), timestamp, body))
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build(),
            HttpResponse.BodyHandlers.discarding());
    try {
      int status = response.get(ATTEMPT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).statusCode();
      return status / 100 == 2 ? null : "the receiver answered status=" + status;
    } catch (ExecutionException exception) {
      return "the request failed: " + exception.getCause();
    } catch (TimeoutException _) {
      return "the receiver did not answer within " + ATTEMPT_TIMEOUT.toSeconds() + " s";
    } finally {
      response.cancel(true);
    }
  }

  static String signPayload(byte[] secret, String id, long timestamp, String body) {
    byte[] tag = GatewayKeys.computeHmac(secret, id + "." + timestamp + "." + body);
    return "v1," + Base64.getEncoder().encodeToString(tag);
  }
}
