package org.tarnwell.cli.gateway;

import java.io.IOException;
import java.net.ProxySelector;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.hc.core5.ssl.SSLContexts;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.gateway.Messages.Event;
import org.tarnwell.cli.gateway.Messages.WebhookStatus;
import org.tarnwell.client.FeedCursor;
import org.tarnwell.client.FeedEvent;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.server.outbound.HttpUrl;
import org.tarnwell.server.outbound.OriginClient;
import org.tarnwell.server.runtime.Log;

/**
 * Posts one ledger's events as Standard Webhooks, in order, each until it is acknowledged. The
 * stored cursor never passes an unacknowledged event, so a crash only repeats deliveries.
 */
final class WebhookSender {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final long MIN_RETRY_DELAY_MS = 100;
  private static final long MAX_RETRY_DELAY_MS = 30_000;

  private final OriginClient http;
  private final HttpUrl url;
  private final byte[] secret;
  private final GatewayDirectory directory;
  private final EventFilter filter;
  private final int ledger;
  private FeedCursor storedCursor;
  private boolean hasStoreFailed;
  private volatile FeedCursor acknowledgedCursor;
  private volatile @Nullable String failure;

  WebhookSender(HttpUrl url, GatewayDirectory directory, EventFilter filter, int ledger)
      throws IOException {
    http =
        new OriginClient(
            url,
            SSLContexts.createSystemDefault(),
            ProxySelector.getDefault(),
            CONNECT_TIMEOUT,
            ATTEMPT_TIMEOUT);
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

  /** A failure, as on a full disk, is only logged: an old cursor repeats deliveries. */
  synchronized void storeCursor() {
    FeedCursor cursor = acknowledgedCursor;
    if (cursor.equals(storedCursor)) {
      return;
    }
    try {
      directory.writeCursor(ledger, cursor);
      storedCursor = cursor;
      hasStoreFailed = false;
    } catch (IOException exception) {
      if (!hasStoreFailed) {
        Log.logWarning("cursor_write_failed", "cursor=%s %s".formatted(cursor, exception));
      }
      hasStoreFailed = true;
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
  private @Nullable String attemptDelivery(FeedEvent event) {
    try {
      return filter.isOwnEvent(event) ? postEvent(Event.createEvent(event)) : null;
    } catch (CompletionException exception) {
      return "the lookup of the event's wallet failed: " + exception.getCause();
    }
  }

  /** Returns why the request failed, or null if the receiver has acknowledged the event. */
  private @Nullable String postEvent(Event event) {
    String body = Json.writeString(event);
    long timestamp = Instant.now().getEpochSecond();
    Map<String, String> headers =
        Map.of(
            "webhook-id", event.id(),
            "webhook-timestamp", Long.toString(timestamp),
            "webhook-signature", signPayload(secret, event.id(), timestamp, body));
    try {
      OriginClient.Response response =
          http.postJson(url.target(), headers, body.getBytes(StandardCharsets.UTF_8), false);
      return response.isSuccess() ? null : "the receiver answered status=" + response.status();
    } catch (IOException exception) {
      return "the request failed: " + exception.getMessage();
    }
  }

  static String signPayload(byte[] secret, String id, long timestamp, String body) {
    byte[] tag = GatewayKeys.computeHmac(secret, id + "." + timestamp + "." + body);
    return "v1," + Base64.getEncoder().encodeToString(tag);
  }
}
