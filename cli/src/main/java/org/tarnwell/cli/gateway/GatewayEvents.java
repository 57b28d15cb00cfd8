package org.tarnwell.cli.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.tarnwell.cli.gateway.Messages.Event;
import org.tarnwell.cli.gateway.Messages.EventPage;
import org.tarnwell.cli.gateway.Messages.GatewayStatus;
import org.tarnwell.cli.gateway.Operation.Input;
import org.tarnwell.client.FeedCursor;
import org.tarnwell.client.FeedEvent;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.crypto.Signer;

/** The gateway's feed for a backend that polls, and the status of its webhooks. */
record GatewayEvents(
    NetworkClient client,
    GatewayConfig config,
    Signer viewKey,
    EventFilter filter,
    List<WebhookSender> senders) {
  /** Ends the read of a feed that has more events than the page's limit. */
  private static final class PageFullException extends RuntimeException {
    PageFullException() {
      super(null, null, false, false);
    }
  }

  EventPage readEvents(Input input) {
    int limit = GatewayWallets.parseLimit(input);
    FeedCursor start =
        FeedCursor.createStart(config.ledgers().stream().mapToInt(ledger -> ledger).toArray());
    // A cursor lacks the ledgers that were added to the configuration after it.
    for (var position :
        input.parseParameter("cursor", FeedCursor::parseCursor, start).positions().entrySet()) {
      if (!config.ledgers().contains(position.getKey())) {
        throw new IllegalArgumentException(
            "the cursor has ledger=" + position.getKey() + ", which gateway.json lacks");
      }
      start = start.withPosition(position.getKey(), position.getValue());
    }
    List<FeedEvent> events = new ArrayList<>();
    boolean hasMore = false;
    try {
      client
          .readFeed(
              viewKey,
              start,
              event -> {
                if (events.size() == limit) {
                  throw new PageFullException();
                }
                events.add(event);
              })
          .join();
    } catch (CompletionException failure) {
      if (!(failure.getCause() instanceof PageFullException)) {
        throw failure;
      }
      hasMore = true;
    }
    FeedCursor end = events.isEmpty() ? start : events.getLast().cursor();
    List<Event> ownEvents =
        events.stream().map(filter::filterEvent).filter(Objects::nonNull).toList();
    return new EventPage(ownEvents, end.toString(), hasMore);
  }

  GatewayStatus getStatus() {
    return new GatewayStatus(senders.stream().map(WebhookSender::getStatus).toList());
  }
}
