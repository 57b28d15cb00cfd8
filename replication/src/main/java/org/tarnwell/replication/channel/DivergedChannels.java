package org.tarnwell.replication.channel;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;

/**
 * The peer ledgers to which this ledger defers every debit, because a freeze has voided a message
 * between the two. The source then reuses sequence numbers, so the destination accepts none of its
 * later credits, refunds and acknowledgements. Only the destination holds the void certificate, so
 * its members notify the source.
 */
public final class DivergedChannels {
  /** A notice counts for this long, so that it outlasts a restart of its sender. */
  private static final int NOTICE_LIFETIME_TICKS = 30 * NodeContext.TICKS_PER_BLOCK;

  private final NodeContext context;
  private final LedgerHead log;
  private final SourceCertificates certificates;

  /** For each peer ledger, the tick of each member's newest notice. */
  private final Map<Integer, Map<Integer, Long>> noticeTicks = new TreeMap<>();

  private Set<Integer> divergedLedgers = Set.of();
  private long tickCount;

  public DivergedChannels(NodeContext context, LedgerHead log, InboundChannels inbound) {
    this.context = context;
    this.log = log;
    certificates = inbound.getSourceCertificates();
  }

  public boolean isDiverged(int peerLedger) {
    return divergedLedgers.contains(peerLedger);
  }

  public boolean hasDivergedChannel() {
    return !divergedLedgers.isEmpty();
  }

  public void onNotice(int sender, int peerLedger) {
    EpochRecord epoch = context.chain().findCurrentEpoch(peerLedger);
    if (peerLedger != log.getLedgerId() && epoch != null && epoch.findSeat(sender) != null) {
      noticeTicks.computeIfAbsent(peerLedger, _ -> new HashMap<>()).put(sender, tickCount);
      updateLedgers();
    }
  }

  /** Handles a source's certificate from a participant. A snapshot includes none. */
  public void onSourceCertificate(Certificate certificate) {
    certificates.offerVoidCertificate(certificate);
  }

  public void onTick() {
    tickCount++;
    noticeTicks
        .values()
        .forEach(
            ticks -> ticks.values().removeIf(tick -> tickCount - tick > NOTICE_LIFETIME_TICKS));
    noticeTicks.values().removeIf(Map::isEmpty);
    updateLedgers();
    listVoidCertificates().forEach(this::sendNotices);
  }

  /** Omits the sources of which the ledger has consumed no message. */
  private List<Certificate> listVoidCertificates() {
    Ledger ledger = log.findLedger();
    return ledger == null
        ? List.of()
        : certificates.listVoidCertificates().stream()
            .filter(certificate -> ledger.getInboundSequence(certificate.header().ledger()) > 0)
            .toList();
  }

  private void sendNotices(Certificate certificate) {
    int source = certificate.header().ledger();
    int ledgerId = log.getLedgerId();
    PeerMessage notice =
        new PeerMessage.ChannelNotice(
            /* ledger= */ source, /* source= */ ledgerId, PeerMessage.ChannelNotice.DIVERGED);
    // Includes this node, which may be a participant of both ledgers.
    context.chain().listOpenEpochs(source).stream()
        .flatMap(epoch -> epoch.listParticipants().stream())
        .distinct()
        .forEach(participant -> context.sendMessage(participant, notice));
    if (tickCount % NodeContext.TICKS_PER_BLOCK != 0) {
      return;
    }
    context.broadcastMessage(
        log.getEpochs().listParticipants(), new PeerMessage.Certified(ledgerId, certificate));
    // The source may have repeated the voided messages, and can then prove the same head again.
    List<Integer> members =
        Objects.requireNonNull(context.chain().findCurrentEpoch(source)).listMembers();
    long sequence = Objects.requireNonNull(log.findLedger()).getInboundSequence(source);
    context.sendMessage(
        members.get(Math.floorMod(tickCount / NodeContext.TICKS_PER_BLOCK, members.size())),
        new PeerMessage.ChannelPull(source, ledgerId, sequence - 1));
  }

  private void updateLedgers() {
    Map<Integer, String> causes = new TreeMap<>();
    noticeTicks.forEach(
        (peerLedger, ticks) -> {
          List<Integer> members =
              Objects.requireNonNull(context.chain().findCurrentEpoch(peerLedger)).listMembers();
          // Former members count only towards keeping it, until the newcomers send notices too.
          long senderCount =
              isDiverged(peerLedger)
                  ? ticks.size()
                  : members.stream().filter(ticks::containsKey).count();
          if (senderCount > members.size() / 2) {
            causes.put(peerLedger, "void_ledger=" + log.getLedgerId());
          }
        });
    for (Certificate certificate : listVoidCertificates()) {
      Header header = certificate.header();
      causes.put(
          header.ledger(),
          "void_ledger=%d void_epoch=%d void_height=%d"
              .formatted(header.ledger(), header.epoch(), header.height()));
    }
    causes.forEach(
        (peerLedger, cause) -> {
          if (!isDiverged(peerLedger)) {
            context
                .host()
                .logEvent(
                    "channel_diverged",
                    log.getLedgerId(),
                    "peer_ledger=" + peerLedger + " " + cause);
          }
        });
    divergedLedgers = causes.keySet();
  }
}
