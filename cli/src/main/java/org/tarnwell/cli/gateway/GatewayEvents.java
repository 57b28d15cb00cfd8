package org.tarnwell.cli.gateway;

import java.util.List;
import org.tarnwell.cli.gateway.Messages.EventPage;
import org.tarnwell.cli.gateway.Messages.GatewayStatus;
import org.tarnwell.cli.gateway.Operation.Input;
import org.tarnwell.client.FeedCursor;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.crypto.Signer;

/** The gateway's feed for a backend that polls, and the status of its webhooks. */
record GatewayEvents(
    NetworkClient client,
    GatewayConfig config,
    Signer viewKey,
    EventFilter filter,
    List<WebhookSender> senders) {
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
    return new EventPageReader(
            (after, consumer) -> client.readFeed(viewKey, after, consumer),
            filter::isOwnEvent,
            start,
            limit)
        .readPage();
  }

  GatewayStatus getStatus() {
    return new GatewayStatus(senders.stream().map(WebhookSender::getStatus).toList());
  }
}
