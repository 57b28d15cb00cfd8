package org.tarnwell.replication.channel;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
import org.tarnwell.replication.context.Leadership;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerEpochs;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.Location;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;

/**
 * Gets a ledger's committed channel messages to their destinations. The operator pushes each once.
 * Each block the members tell the destination's members how far the channel has got, and every
 * replica answers pulls, so a lost or withheld push needs no acknowledgements to be noticed.
 */
public final class OutboundChannels {
  /** Notices for a channel that stays unacknowledged are repeated after this many blocks. */
  private static final int NOTICE_REPEAT_BLOCKS = 16;

  /** After a possible loss, this many newest messages are pushed again. Older ones are pulled. */
  private static final int REPEATED_MESSAGES = 64;

  /** The location of a {@link Result.ChannelHead}. */
  private record Head(
      int destination, long sequence, long height, int index, int epoch, boolean hasRefund) {}

  /** The row of {@link Table#CHANNEL_HEADS}. */
  public record StoredHeads(List<Location> locations) {}

  private static final class Channel {
    @Nullable Head committed;
    long pushedSequence;
    long noticedSequence;
    long noticedAtHeight;

    /** A refund has little of P2's deadline left, so its notice leaves with the next tick. */
    long refundSequence;
  }

  public final OutboundTags tags;
  public final OutboundPrevotes prevotes;
  private final NodeContext context;
  private final LedgerHead log;
  private final Leadership leadership;
  private final Deque<Head> uncommitted = new ArrayDeque<>();
  private final Map<Integer, Channel> channels = new TreeMap<>();

  public OutboundChannels(NodeContext context, LedgerHead log, Leadership leadership) {
    this.context = context;
    this.log = log;
    this.leadership = leadership;
    tags = new OutboundTags(context);
    prevotes = new OutboundPrevotes(context, log);
  }

  public void resetChannels() {
    uncommitted.clear();
    tags.clearTags();
    prevotes.clearHeads();
    channels.clear();
  }

  /** Forgets the heads above the log's head. */
  public void onUndone() {
    Ledger ledger = Objects.requireNonNull(log.findLedger());
    uncommitted.removeIf(head -> head.height() > log.getHeight());
    tags.discardAfterHead(ledger);
    prevotes.discardAfterHead(ledger);
  }

  /**
   * Stores the unacknowledged heads, which the replay after a snapshot omits. The ledger proves
   * them again only with the next block, so a restart during a chain outage would stop their
   * delivery.
   */
  public void storeHeads() {
    Ledger ledger = Objects.requireNonNull(log.findLedger());
    List<Location> locations = new ArrayList<>();
    for (Channel channel : channels.values()) {
      Head head = channel.committed;
      if (head != null && head.sequence() > ledger.getAcknowledgedSequence(head.destination())) {
        locations.add(new Location(head.height(), head.index()));
      }
    }
    new Rows(context.store()).putRow(StoredHeads.class, createKey(), new StoredHeads(locations));
  }

  /** Restores the stored heads that the log still proves. Call it before {@link #onCertified}. */
  public void loadHeads() {
    StoredHeads stored = new Rows(context.store()).findRow(StoredHeads.class, createKey());
    if (stored == null) {
      return;
    }
    for (Location location : stored.locations()) {
      ResultProof proof = log.findProof(location.height(), location.index());
      if (proof != null && proof.result() instanceof Result.ChannelHead head) {
        channels.computeIfAbsent(head.destination(), _ -> new Channel()).committed =
            new Head(
                head.destination(),
                head.sequence(),
                location.height(),
                location.index(),
                proof.header().getHeader().epoch(),
                false);
      }
    }
  }

  private byte[] createKey() {
    return Table.CHANNEL_HEADS.createKey(log.getLedgerId());
  }

  public void onExecuted(Execution execution) {
    List<Result> results = execution.results();
    Header header = execution.header();
    BitSet refusedSources = new BitSet(0);
    for (int index = 0; index < results.size(); index++) {
      if (results.get(index) instanceof Result.Refusal refusal) {
        refusedSources.set(refusal.source());
      } else if (results.get(index) instanceof Result.ChannelHead head) {
        tags.onChannelHead(header.height(), head);
        prevotes.onChannelHead(execution, index, head);
        uncommitted.add(
            new Head(
                head.destination(),
                head.sequence(),
                header.height(),
                index,
                header.epoch(),
                refusedSources.get(head.destination())));
      }
    }
  }

  public void onCertified() {
    Set<Channel> changed = new LinkedHashSet<>();
    while (!uncommitted.isEmpty() && uncommitted.getFirst().height() <= log.getCertifiedHeight()) {
      Head head = uncommitted.removeFirst();
      Channel channel = channels.computeIfAbsent(head.destination(), _ -> new Channel());
      if (channel.committed != null && channel.committed.epoch() != head.epoch()) {
        // The earlier epoch's certificates no longer count, so the backlog is proven again.
        channel.pushedSequence = 0;
        channel.noticedSequence = 0;
      }
      channel.committed = head;
      if (head.hasRefund()) {
        channel.refundSequence = head.sequence();
      }
      changed.add(channel);
    }
    if (leadership.isLeading()) {
      changed.forEach(this::pushMessages);
    }
    tags.discardThrough(log.getCertifiedHeight());
    prevotes.discardThrough(log.getCertifiedHeight());
  }

  /** Pushes what this node has not pushed yet, even if it no longer leads. */
  public void pushCommittedMessages() {
    channels.values().forEach(this::pushMessages);
  }

  private void pushMessages(Channel channel) {
    Head head = channel.committed;
    if (head == null || head.sequence() <= channel.pushedSequence) {
      return;
    }
    int leader = context.leaders().getLeader(head.destination());
    if (leader != Leadership.NO_LEADER) {
      PeerMessage delivery = findDelivery(head, channel.pushedSequence);
      if (delivery != null) {
        context.sendMessage(leader, delivery);
      }
      channel.pushedSequence = head.sequence();
    }
  }

  public @Nullable PeerMessage findDelivery(PeerMessage.ChannelPull pull) {
    Channel channel = channels.get(pull.destination());
    Head head = channel == null ? null : channel.committed;
    return head != null && pull.afterSequence() >= 0 && pull.afterSequence() < head.sequence()
        ? findDelivery(head, pull.afterSequence())
        : null;
  }

  private @Nullable PeerMessage findDelivery(Head head, long afterSequence) {
    Ledger ledger = log.findLedger();
    List<ChannelMessage> messages =
        ledger == null
            ? List.of()
            : ledger.listOutbound(head.destination(), afterSequence, head.sequence());
    ResultProof proof = messages.isEmpty() ? null : log.findProof(head.height(), head.index());
    return proof == null
        ? null
        : new PeerMessage.Deliver(
            head.destination(),
            new Entry.Delivery(messages, proof),
            tags.listTags(proof.header().certificate(), head.destination()));
  }

  /** Sends the notices of a tenth of the destinations, so that each is visited once a block. */
  public void onTick() {
    EpochRecord epoch = leadership.findLiveEpoch();
    Ledger ledger = log.findLedger();
    if (epoch == null || ledger == null) {
      return;
    }
    long chainHeight = context.chain().getHeight();
    channels.forEach(
        (destination, channel) -> {
          Head head = channel.committed;
          if (head == null || head.sequence() <= ledger.getAcknowledgedSequence(destination)) {
            return;
          }
          if (leadership.isLeading()) {
            if (context.leaders().hasTurn(destination)) {
              pushMessages(channel);
            }
          } else if (epoch.findSeat(context.self()) != null
              && (head.sequence() > channel.noticedSequence
                  || chainHeight >= channel.noticedAtHeight + NOTICE_REPEAT_BLOCKS)) {
            // The peer selects the tick, so that all replicas' notices to it share one packet.
            List<Integer> partners = listPartners(epoch.listMembers(), destination);
            if (partners.isEmpty()
                || !(channel.refundSequence > channel.noticedSequence
                    || context.leaders().hasTurn(partners.getFirst()))) {
              return;
            }
            channel.noticedSequence = head.sequence();
            channel.noticedAtHeight = chainHeight;
            PeerMessage notice =
                new PeerMessage.ChannelNotice(destination, log.getLedgerId(), head.sequence());
            partners.forEach(partner -> context.sendMessage(partner, notice));
          }
        });
  }

  /**
   * Returns the destination's members that this member notifies. Each member of the smaller quorum
   * is paired with a run of members of the larger one, long enough that the two dishonest
   * minorities cannot cover every pair.
   */
  private List<Integer> listPartners(List<Integer> members, int destination) {
    EpochRecord epoch = context.chain().findCurrentEpoch(destination);
    if (epoch == null) {
      return List.of();
    }
    int ownIndex = members.indexOf(context.self());
    int ownCount = members.size();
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

  /** A dead peer is reset at every dial, so only what was sent to it is repeated. */
  public void onPeerReset(int peer) {
    EpochRecord own = leadership.findLiveEpoch();
    channels.forEach(
        (destination, channel) -> {
          EpochRecord epoch = context.chain().findCurrentEpoch(destination);
          if (epoch != null && LedgerEpochs.isParticipant(epoch, peer)) {
            boolean isLeader = context.leaders().getLeader(destination) == peer;
            if (isLeader) {
              rewindChannel(channel);
            }
            if (isLeader
                || own == null
                || listPartners(own.listMembers(), destination).contains(peer)) {
              channel.noticedSequence = 0;
            }
          }
        });
  }

  public void onEpochChanged(EpochRecord epoch) {
    Channel channel = channels.get(epoch.ledger());
    if (channel != null && epoch.state() == EpochRecord.State.ACTIVE) {
      channel.noticedSequence = 0;
      channel.pushedSequence = 0;
      if (leadership.isLeading()) {
        pushMessages(channel);
      }
    }
  }

  /** Repeats the pushes that a failed leader, of this ledger or of destination, may have lost. */
  public void repeatPush(int destination) {
    Channel channel = channels.get(destination);
    if (channel != null && leadership.isLeading()) {
      rewindChannel(channel);
      pushMessages(channel);
    }
  }

  private static void rewindChannel(Channel channel) {
    if (channel.committed != null) {
      channel.pushedSequence = Math.max(0, channel.committed.sequence() - REPEATED_MESSAGES);
    }
  }

  public void onLeaderChanged() {
    channels.keySet().forEach(this::repeatPush);
  }
}
