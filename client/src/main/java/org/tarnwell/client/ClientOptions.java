package org.tarnwell.client;

import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.transport.Transport;
import org.tarnwell.protocol.Limits;

/**
 * Settings of a {@link NetworkClient}.
 *
 * @param transport null for the JDK's HTTP client; the client closes it
 * @param timeout of one operation, its retries included
 * @param expiryBlocks the distance from the chain's height to a new request's expiry
 * @param batchSpacing the least time between two batches to a node, per batch in flight to it
 * @param routeDirectory where signed routes are kept for a start while the chain is down; null
 *     keeps none
 */
public record ClientOptions(
    @Nullable Transport transport,
    WireFormat format,
    Duration timeout,
    int expiryBlocks,
    Duration batchSpacing,
    CallListener listener,
    @Nullable Path routeDirectory) {
  public static final ClientOptions DEFAULTS =
      new ClientOptions(
          null,
          WireFormat.BINARY,
          Duration.ofSeconds(60),
          30,
          Duration.ofNanos(100_000),
          new CallListener() {},
          null);

  public ClientOptions {
    if (expiryBlocks < 1 || expiryBlocks > Limits.MAX_EXPIRY_BLOCKS) {
      throw new IllegalArgumentException(
          "expiryBlocks=" + expiryBlocks + " must be within 1.." + Limits.MAX_EXPIRY_BLOCKS);
    }
    if (!timeout.isPositive() || batchSpacing.isNegative()) {
      throw new IllegalArgumentException(
          "timeout="
              + timeout
              + " must be positive and batchSpacing="
              + batchSpacing
              + " not negative");
    }
  }

  public ClientOptions withTransport(Transport transport) {
    return new ClientOptions(
        transport, format, timeout, expiryBlocks, batchSpacing, listener, routeDirectory);
  }

  public ClientOptions withFormat(WireFormat format) {
    return new ClientOptions(
        transport, format, timeout, expiryBlocks, batchSpacing, listener, routeDirectory);
  }

  public ClientOptions withTimeout(Duration timeout) {
    return new ClientOptions(
        transport, format, timeout, expiryBlocks, batchSpacing, listener, routeDirectory);
  }

  public ClientOptions withExpiryBlocks(int expiryBlocks) {
    return new ClientOptions(
        transport, format, timeout, expiryBlocks, batchSpacing, listener, routeDirectory);
  }

  public ClientOptions withBatchSpacing(Duration batchSpacing) {
    return new ClientOptions(
        transport, format, timeout, expiryBlocks, batchSpacing, listener, routeDirectory);
  }

  public ClientOptions withRouteDirectory(Path routeDirectory) {
    return new ClientOptions(
        transport, format, timeout, expiryBlocks, batchSpacing, listener, routeDirectory);
  }

  public ClientOptions withListener(CallListener listener) {
    return new ClientOptions(
        transport, format, timeout, expiryBlocks, batchSpacing, listener, routeDirectory);
  }
}
