package org.tarnwell.replication.channel;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.MacKey;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.Leadership;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.message.ChannelRun;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Assembles deliveries at a destination's leader from the prevotes of all of a source's members. It
 * trusts nothing: the result is checked like a push, and the push follows in any case.
 */
public final class InboundPrevotes {
  /** A member that floods them evicts only the updates of its own ledger. */
  private static final int MAX_UPDATES_PER_SOURCE = 8;

  /** A leader that receives more pushes than this declines direct prevotes. */
  private static final int MAX_PUSHES_PER_SECOND = 1000;

  private static final class Pending {
    final Map<Integer, PeerMessage.DirectPrevote> bySigner = new TreeMap<>();
    @Nullable ChannelRun run;
    int carrier;
    boolean isFromEarlierTick;
  }

  private final NodeContext context;
  private final Leadership leadership;
  private final InboundChannels inbound;
  private final InboundTags tags;
  private final DeliveryChecks checks;
  private final Map<Integer, SequencedMap<UpdateId, Pending>> bySource = new HashMap<>();
  private int pushCount;
  private boolean isBusy;

  public InboundPrevotes(
      NodeContext context,
      Leadership leadership,
      InboundChannels inbound,
      InboundTags tags,
      DeliveryChecks checks) {
    this.context = context;
    this.leadership = leadership;
    this.inbound = inbound;
    this.tags = tags;
    this.checks = checks;
  }

  /**
   * Handles a pushed delivery. One that was assembled here must not replace its successor's tags.
   */
  public void onDeliver(int peer, PeerMessage.Deliver deliver) {
    pushCount++;
    if (inbound.isNew(deliver.delivery())) {
      tags.onDeliver(peer, deliver);
      checks.addDelivery(peer, deliver.delivery());
    }
  }

  public void onPrevote(int peer, PeerMessage.DirectPrevote prevote) {
    UpdateId update = prevote.update();
    EpochRecord epoch = context.chain().findEpoch(update.ledger(), update.epoch());
    ChannelRun run = prevote.run();
    if (epoch == null
        || epoch.findSeat(peer) == null
        || epoch.state() == EpochRecord.State.ENDED
        || !leadership.isLeading()
        || prevote.tags().getLength() > InboundTags.MAX_QUORUM_SIZE * MacKey.TAG_BYTES
        || (run != null && !run.isBounded())) {
      return;
    }
    if (isBusy) {
      context.sendMessage(peer, new PeerMessage.DeclinePrevotes(prevote.ledger()));
    }
    SequencedMap<UpdateId, Pending> updates =
        bySource.computeIfAbsent(update.ledger(), _ -> new LinkedHashMap<>());
    Pending pending = updates.computeIfAbsent(update, _ -> new Pending());
    if (updates.size() > MAX_UPDATES_PER_SOURCE) {
      updates.pollFirstEntry();
    }
    pending.bySigner.put(peer, prevote);
    if (run != null) {
      pending.run = run;
      pending.carrier = peer;
    }
    if (pending.run != null && pending.bySigner.size() == epoch.members().size()) {
      updates.remove(update);
      assembleDelivery(update, pending.run, pending);
    }
  }

  private void assembleDelivery(UpdateId update, ChannelRun run, Pending pending) {
    List<NodeSignature> signatures = new ArrayList<>();
    List<Bytes> rows = new ArrayList<>();
    pending.bySigner.forEach(
        (signer, prevote) -> {
          signatures.add(new NodeSignature(signer, prevote.signature()));
          rows.add(prevote.tags());
        });
    HeaderProof header = new HeaderProof(List.of(), new Certificate(run.header(), signatures));
    Entry.Delivery delivery =
        new Entry.Delivery(run.messages(), new ResultProof(run.head(), run.path(), header));
    if (run.header().ledger() == update.ledger() && inbound.isNew(delivery)) {
      tags.holdRows(update.ledger(), rows);
      checks.addAssembledDelivery(pending.carrier, delivery);
    }
  }

  /** Drops the updates that have stayed incomplete for a whole tick. */
  public void onTick() {
    isBusy =
        pushCount * 1_000_000L > MAX_PUSHES_PER_SECOND * context.getTickMicros()
            || context.host().getLoadPercent() > OutboundPrevotes.MAX_LOAD_PERCENT;
    pushCount = 0;
    for (SequencedMap<UpdateId, Pending> updates : bySource.values()) {
      updates.values().removeIf(pending -> pending.isFromEarlierTick);
      updates.values().forEach(pending -> pending.isFromEarlierTick = true);
    }
    bySource.values().removeIf(Map::isEmpty);
  }
}
