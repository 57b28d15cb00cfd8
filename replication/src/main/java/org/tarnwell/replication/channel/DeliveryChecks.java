package org.tarnwell.replication.channel;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.tarnwell.ledger.EntryChecks;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;

/**
 * Verifies the certificates of incoming deliveries, one batch at a time. What a peer delivers from
 * one source meanwhile is joined, so that only the newest certificate of a backlog is checked.
 */
public final class DeliveryChecks {
  /** Past this many waiting messages and headers of one quota, deliveries are dropped. */
  private static final int MAX_WAITING_ITEMS = 4 * Limits.MAX_CHANNEL_BACKLOG;

  /** A busy leader may end only one batch per update, and has hundreds of sources. */
  private static final int BATCH_DELIVERIES_PER_CORE = 32;

  private static final int MAX_BATCH_DELIVERIES = 256;

  /**
   * The quota of all peers but the participants. Each of those has its own, so that no flood makes
   * the operator drop a delivery on which a member is timing it.
   */
  private static final int SHARED_QUOTA = -1;

  private record Origin(int peer, int source, int quota, boolean isAssembled) {}

  private record Checked(int peer, Entry.Delivery delivery, int firstCheck, int endCheck) {}

  private final NodeContext context;
  private final LedgerHead log;
  private final InboundChannels inbound;
  private final Map<Origin, Entry.Delivery> waiting = new LinkedHashMap<>();
  private final Map<Integer, Integer> itemCountsByQuota = new HashMap<>();
  private boolean isBusy;

  public DeliveryChecks(NodeContext context, LedgerHead log, InboundChannels inbound) {
    this.context = context;
    this.log = log;
    this.inbound = inbound;
  }

  public void addDelivery(int peer, Entry.Delivery delivery) {
    int quota = log.getEpochs().listParticipants().contains(peer) ? peer : SHARED_QUOTA;
    enqueueDelivery(new Origin(peer, delivery.getSource(), quota, false), delivery);
  }

  /**
   * Adds a delivery of direct prevotes, whose messages came from carrier. Any signer can make it
   * invalid, so it is never joined with what carrier itself delivers, and uses no participant's
   * quota.
   */
  void addAssembledDelivery(int carrier, Entry.Delivery delivery) {
    enqueueDelivery(new Origin(carrier, delivery.getSource(), SHARED_QUOTA, true), delivery);
  }

  private void enqueueDelivery(Origin origin, Entry.Delivery delivery) {
    int quota = origin.quota();
    if (itemCountsByQuota.getOrDefault(quota, 0) > MAX_WAITING_ITEMS || !inbound.isNew(delivery)) {
      return;
    }
    Entry.Delivery earlier = waiting.get(origin);
    Entry.Delivery joined = earlier == null ? delivery : joinDeliveries(earlier, delivery);
    waiting.put(origin, joined);
    itemCountsByQuota.merge(
        quota, countItems(joined) - (earlier == null ? 0 : countItems(earlier)), Integer::sum);
    if (!isBusy) {
      isBusy = true;
      context.host().scheduleTask(0, this::checkWaiting);
    }
  }

  private static int countItems(Entry.Delivery delivery) {
    return delivery.messages().size() + delivery.proof().header().ancestors().size();
  }

  /** Returns the delivery that ends later, extended backwards by the other if they are adjacent. */
  private static Entry.Delivery joinDeliveries(Entry.Delivery first, Entry.Delivery second) {
    boolean isSecondNewer =
        second.messages().getLast().sequence() >= first.messages().getLast().sequence();
    Entry.Delivery newer = isSecondNewer ? second : first;
    List<ChannelMessage> older = (isSecondNewer ? first : second).messages();
    long prefixLength = newer.messages().getFirst().sequence() - older.getFirst().sequence();
    if (prefixLength <= 0 || prefixLength > older.size()) {
      return newer;
    }
    List<ChannelMessage> messages = new ArrayList<>(older.subList(0, (int) prefixLength));
    messages.addAll(newer.messages());
    return new Entry.Delivery(messages, newer.proof());
  }

  private void checkWaiting() {
    List<Checked> batch = new ArrayList<>();
    List<SignatureCheck> checks = new ArrayList<>();
    Set<Integer> sources = new HashSet<>();
    // What the members forward goes first, because they time the operator on it.
    List<Origin> origins = new ArrayList<>(waiting.keySet());
    origins.sort(Comparator.comparing(origin -> origin.quota() == SHARED_QUOTA));
    int maxBatchSize =
        Math.min(MAX_BATCH_DELIVERIES, BATCH_DELIVERIES_PER_CORE * context.host().getCoreCount());
    for (Origin origin : origins) {
      // Copies from other peers wait a round, after which they are usually no longer new.
      if (batch.size() == maxBatchSize || sources.contains(origin.source())) {
        continue;
      }
      Entry.Delivery delivery = Objects.requireNonNull(waiting.remove(origin));
      itemCountsByQuota.merge(origin.quota(), -countItems(delivery), Integer::sum);
      if (!inbound.isNew(delivery)) {
        continue;
      }
      List<SignatureCheck> own = EntryChecks.listChecks(delivery, context.chain());
      if (own == null) {
        // Its epoch may be in a block that has yet to arrive.
        inbound.expectMessages(
            origin.source(), delivery.messages().getLast().sequence(), origin.peer());
      } else {
        sources.add(origin.source());
        batch.add(new Checked(origin.peer(), delivery, checks.size(), checks.size() + own.size()));
        checks.addAll(own);
      }
    }
    isBusy = !batch.isEmpty();
    if (isBusy) {
      context.host().verifySignatures(checks, passed -> onChecked(batch, passed));
    }
  }

  private void onChecked(List<Checked> batch, BitSet passed) {
    if (log.isClosed()) {
      return;
    }
    for (Checked checked : batch) {
      if (passed.nextClearBit(checked.firstCheck()) >= checked.endCheck()) {
        inbound.onDelivery(checked.peer(), checked.delivery());
      }
    }
    checkWaiting();
  }
}
