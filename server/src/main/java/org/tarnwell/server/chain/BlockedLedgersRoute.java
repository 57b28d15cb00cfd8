package org.tarnwell.server.chain;

import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.WireFormat;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.server.http.ApiException;
import org.tarnwell.server.http.Exchange;

/**
 * Publishes what {@code chain status} shows. A read of it queries nodes, so all callers share one
 * read, which runs only while somebody asks. Confined to the core loop.
 */
final class BlockedLedgersRoute {
  private static final long REFRESH_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final FreezeAdministration freezes;
  private final Map<WireFormat, byte[]> bodies = new EnumMap<>(WireFormat.class);
  private @Nullable BlockedLedgers status;
  private long statusNanos;
  private boolean isReading;

  BlockedLedgersRoute(FreezeAdministration freezes) {
    this.freezes = freezes;
  }

  /** Answers at once, so that a slow node holds no caller's connection. */
  void handleRequest(Exchange exchange) {
    if (!isReading && (status == null || System.nanoTime() - statusNanos > REFRESH_AGE_NANOS)) {
      isReading = true;
      freezes.readStatus(this::storeStatus);
    }
    BlockedLedgers current = status;
    if (current == null || System.nanoTime() - statusNanos > MAX_AGE_NANOS) {
      throw new ApiException(
          ProblemCode.UNAVAILABLE, "the chain is querying the members of the stalled ledgers");
    }
    WireFormat format = exchange.getResponseFormat();
    byte[] body =
        bodies.computeIfAbsent(format, _ -> format.encodeValue(BlockedLedgers.class, current));
    exchange.respondBytes(200, format.getMediaType(), body);
  }

  private void storeStatus(BlockedLedgers newStatus) {
    status = newStatus;
    statusNanos = System.nanoTime();
    bodies.clear();
    isReading = false;
  }
}
