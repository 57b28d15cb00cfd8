package org.tarnwell.replication.replica;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Gets a ledger's saved channel messages to their destinations. The operator pushes each once. Each
 * block the members tell the destination's members how far the channel has got, and every replica
 * answers pulls, so a lost or withheld push needs no acknowledgements to be noticed.
 */
final class OutboundChannels {
  /** Notices for a channel that stays unacknowledged are repeated after this many blocks. */
  private static final int NOTICE_REPEAT_BLOCKS = 16;

  /** The location of a {@link Result.ChannelHead}. */
  private record Head(int destination, long sequence, long height, int index, int epoch) {}

  private static final class Channel {
    @Nullable Head saved;
    long pushedSequence;
    long noticedSequence;
    long noticedAtHeight;
  }

  final OutboundTags tags;
  private final Replica replica;
  private final NodeContext context;
  private final Deque<Head> unsaved = new ArrayDeque<>();
  private final Map<Integer, Channel> channels = new TreeMap<>();
  private int tickCount;

  OutboundChannels(Replica replica) {
    this.replica = replica;
    this.context = replica.context;
    tags = new OutboundTags(context);
  }

  void resetChannels() {
    unsaved.clear();
    tags.clearTags();
    channels.clear();
  }

  void onExecuted(Execution execution) {
    List<Result> results = execution.results();
    Header header = execution.header();
    for (int index = 0; index < results.size(); index++) {
      if (results.get(index) instanceof Result.ChannelHead head) {
        tags.onChannelHead(header.height(), head);
        unsaved.add(
            new Head(head.destination(), head.sequence(), header.height(), index, header.epoch()));
      }
    }
  }

  void onCertified() {
    Set<Channel> changed = new LinkedHashSet<>();
    while (!unsaved.isEmpty() && unsaved.getFirst().height() <= replica.head.getCertifiedHeight()) {
      Head head = unsaved.removeFirst();
      Channel channel = channels.computeIfAbsent(head.destination(), _ -> new Channel());
      if (channel.saved != null && channel.saved.epoch() != head.epoch()) {
        // The earlier epoch's certificates no longer count, so the backlog is proven again.
        channel.pushedSequence = 0;
        channel.noticedSequence = 0;
      }
      channel.saved = head;
      changed.add(channel);
    }
    if (replica.findProposer() != null) {
      changed.forEach(this::pushMessages);
    }
    tags.discardThrough(replica.head.getCertifiedHeight());
  }

  private void pushMessages(Channel channel) {
    Head head = channel.saved;
    if (head == null || head.sequence() <= channel.pushedSequence) {
      return;
    }
    EpochRecord destination = context.chain().findCurrentEpoch(head.destination());
    if (destination != null) {
      PeerMessage delivery = findDelivery(head, channel.pushedSequence);
      if (delivery != null) {
        context.sendMessage(destination.operator(), delivery);
      }
      channel.pushedSequence = head.sequence();
    }
  }

  @Nullable PeerMessage findDelivery(PeerMessage.ChannelPull pull) {
    Channel channel = channels.get(pull.destination());
    Head head = channel == null ? null : channel.saved;
    return head != null && pull.afterSequence() >= 0 && pull.afterSequence() < head.sequence()
        ? findDelivery(head, pull.afterSequence())
        : null;
  }

  private @Nullable PeerMessage findDelivery(Head head, long afterSequence) {
    Ledger ledger = replica.head.findLedger();
    List<ChannelMessage> messages =
        ledger == null
            ? List.of()
            : ledger.listOutbound(head.destination(), afterSequence, head.sequence());
    ResultProof proof =
        messages.isEmpty() ? null : replica.head.findProof(head.height(), head.index());
    return proof == null
        ? null
        : new PeerMessage.Deliver(
            head.destination(),
            new Entry.Delivery(messages, proof),
            tags.listTags(proof.header().certificate(), head.destination()));
  }

  /** Sends the notices of a tenth of the destinations, so that each is visited once a block. */
  void onTick() {
    EpochSession session = replica.findLiveSession();
    Ledger ledger = replica.head.findLedger();
    if (session == null || ledger == null) {
      return;
    }
    tickCount++;
    long chainHeight = context.chain().getHeight();
    channels.forEach(
        (destination, channel) -> {
          Head head = channel.saved;
          if (head == null || head.sequence() <= ledger.getAcknowledgedSequence(destination)) {
            return;
          }
          if (!session.isMember()) {
            if (isDueInThisTick(destination)) {
              pushMessages(channel);
            }
          } else if (head.sequence() > channel.noticedSequence
              || chainHeight >= channel.noticedAtHeight + NOTICE_REPEAT_BLOCKS) {
            // The peer selects the tick, so that all replicas' notices to it share one packet.
            List<Integer> partners = listPartners(session, destination);
            if (partners.isEmpty() || !isDueInThisTick(partners.getFirst())) {
              return;
            }
            channel.noticedSequence = head.sequence();
            channel.noticedAtHeight = chainHeight;
            PeerMessage notice =
                new PeerMessage.ChannelNotice(destination, replica.id, head.sequence());
            partners.forEach(partner -> context.sendMessage(partner, notice));
          }
        });
  }

  private boolean isDueInThisTick(int id) {
    return (id + tickCount) % NodeContext.TICKS_PER_BLOCK == 0;
  }

  /**
   * Returns the destination's members that this member notifies. Each member of the smaller quorum
   * is paired with a run of members of the larger one, long enough that the two dishonest
   * minorities cannot cover every pair.
   */
  private List<Integer> listPartners(EpochSession session, int destination) {
    EpochRecord epoch = context.chain().findCurrentEpoch(destination);
    if (epoch == null) {
      return List.of();
    }
    int ownIndex = session.members.indexOf(context.self());
    int ownCount = session.members.size();
    int otherCount = epoch.members().size();
    int runLength = Math.abs(otherCount - ownCount) / 2 + 1;
    List<Integer> partners = new ArrayList<>();
    for (int index = 0; index < otherCount; index++) {
      int offset = ownCount <= otherCount ? index - ownIndex : ownIndex - index;
      if (offset >= 0 && offset < runLength) {
        partners.add(epoch.members().get(index).operator());
      }
    }
    return partners;
  }

  void onPeerReset(int peer) {
    channels.forEach(
        (destination, channel) -> {
          EpochRecord epoch = context.chain().findCurrentEpoch(destination);
          if (epoch != null && Replica.isParticipant(epoch, peer)) {
            channel.noticedSequence = 0;
            if (epoch.operator() == peer) {
              channel.pushedSequence = 0;
            }
          }
        });
  }

  void onEpochChanged(EpochRecord epoch) {
    Channel channel = channels.get(epoch.ledger());
    if (channel != null && epoch.state() == EpochRecord.State.ACTIVE) {
      channel.noticedSequence = 0;
      channel.pushedSequence = 0;
      if (replica.findProposer() != null) {
        pushMessages(channel);
      }
    }
  }
}
