package org.tarnwell.replication.channel;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.context.FreezeHistory.Freeze;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.log.UncheckedSignatures;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Defers debits on the channels that a declared base may have broken. If it voided a processed
 * message, the source reuses the sequence number, and the destination accepts no later credit,
 * refund or acknowledgement. So after such a freeze of either ledger, a majority of the peer
 * ledger's members must confirm that each ledger's inbound head is in the other's outbound hash
 * chain. Nothing is stored: a new replica or process asks again.
 */
public final class DivergedChannels {
  /** A replica that lags causes mismatches too, so a member counts only after this many. */
  private static final int MIN_MISMATCH_COUNT = NodeContext.TICKS_PER_BLOCK;

  /** The answers of one peer ledger's members since the freeze that ended at resumedAt. */
  private record Comparison(
      long resumedAt, Set<Integer> matchingMembers, Map<Integer, Integer> mismatchCounts) {}

  private final NodeContext context;
  private final LedgerHead log;
  private final Runnable onConfirmed;

  // The keys and items of these are peer ledgers.
  private final Map<Integer, Comparison> comparisons = new HashMap<>();
  private final Map<Integer, Long> confirmedHeights = new HashMap<>();
  private final Set<Integer> divergedLedgers = new TreeSet<>();

  private long tickCount;

  /** As of the last block or tick. False saves the checks of each request. */
  private boolean hasUnconfirmedChannel;

  public DivergedChannels(NodeContext context, LedgerHead log, Runnable onConfirmed) {
    this.onConfirmed = onConfirmed;
    this.context = context;
    this.log = log;
  }

  /** Returns whether signed pays to another ledger that is frozen, or if {@link #mayLoseDebit}. */
  public boolean isDeferred(SignedRequest signed) {
    return paysTo(signed, peer -> peer.takeover() != null || !isConfirmed(peer));
  }

  /** Returns whether signed pays to another ledger whose channel is not known to be intact. */
  public boolean mayLoseDebit(SignedRequest signed) {
    return paysTo(signed, peer -> !isConfirmed(peer));
  }

  /**
   * Returns whether a member must not sign update yet, so that a dishonest leader cannot lose a
   * debit. That stalls a member that cannot reach the other ledger, which the timeout of an earlier
   * format does not justify without a mismatch.
   */
  public boolean isRefused(Update update) {
    return hasUnconfirmedChannel
        && UncheckedSignatures.listRequests(update).stream()
            .anyMatch(signed -> paysTo(signed, this::isClosed));
  }

  private boolean isClosed(LedgerRecord peer) {
    return !isConfirmed(peer)
        && (divergedLedgers.contains(peer.id())
            || getFreeze(peer).isDeclared()
            || getFreeze(log.getEpochs().getRecord()).isDeclared());
  }

  private boolean paysTo(SignedRequest signed, Predicate<LedgerRecord> isMatch) {
    for (Address recipient : signed.request().action().listRecipients()) {
      LedgerRecord peer = findPeerLedger(recipient.ledger());
      if (peer != null && isMatch.test(peer)) {
        return true;
      }
    }
    return false;
  }

  public List<Integer> listDivergedLedgers() {
    return List.copyOf(divergedLedgers);
  }

  public void onTick() {
    tickCount++;
    requestHeads();
  }

  /** Asks the members of every unconfirmed peer ledger that have not reported a match. */
  public void requestHeads() {
    hasUnconfirmedChannel = false;
    for (LedgerRecord peer : context.chain().listLedgers()) {
      if (peer.id() == log.getLedgerId() || isConfirmed(peer)) {
        continue;
      }
      hasUnconfirmedChannel = true;
      if (peer.takeover() != null
          || (divergedLedgers.contains(peer.id())
              && tickCount % NodeContext.TICKS_PER_BLOCK != 0)) {
        continue;
      }
      Ledger ledger = findComparableLedger(peer);
      if (ledger != null) {
        requestHead(ledger, peer);
      }
    }
  }

  private void requestHead(Ledger ledger, LedgerRecord peer) {
    long resumedAt = getResumedAt(peer);
    Comparison comparison = findComparison(peer);
    if (comparison == null) {
      comparison = new Comparison(resumedAt, new HashSet<>(), new HashMap<>());
      comparisons.put(peer.id(), comparison);
    }
    PeerMessage request =
        new PeerMessage.CompareChannel(
            peer.id(),
            log.getLedgerId(),
            resumedAt,
            ledger.getInboundSequence(peer.id()),
            ledger.getInboundHead(peer.id()));
    for (int member : listMembers(peer)) {
      if (!comparison.matchingMembers().contains(member)) {
        context.sendMessage(member, request);
      }
    }
  }

  /** Returns the answer to request, or null if this replica cannot give one yet. */
  public @Nullable PeerMessage compareChannel(PeerMessage.CompareChannel request) {
    LedgerRecord peer = findPeerLedger(request.peerLedger());
    Ledger ledger = peer == null ? null : findComparableLedger(peer);
    if (peer == null || ledger == null || getResumedAt(peer) < request.resumedAt()) {
      return null;
    }
    boolean isMatch =
        ledger.hasOutboundHead(peer.id(), request.inboundSequence(), request.inboundHead());
    return isMatch || isStateRecent()
        ? new PeerMessage.ChannelComparison(
            peer.id(),
            log.getLedgerId(),
            request.resumedAt(),
            request.inboundSequence(),
            ledger.getInboundSequence(peer.id()),
            ledger.getInboundHead(peer.id()),
            isMatch)
        : null;
  }

  public void onComparison(int sender, PeerMessage.ChannelComparison answer) {
    LedgerRecord peer = findPeerLedger(answer.peerLedger());
    Comparison comparison = peer == null ? null : findComparison(peer);
    Ledger ledger = peer == null ? null : findComparableLedger(peer);
    if (peer == null
        || comparison == null
        || ledger == null
        || comparison.resumedAt() != answer.resumedAt()
        || !listMembers(peer).contains(sender)) {
      return;
    }
    if (answer.isMatch()
        && ledger.hasOutboundHead(peer.id(), answer.inboundSequence(), answer.inboundHead())) {
      recordMatch(peer, comparison, sender);
    } else if (isStateRecent()
        && answer.requestedSequence() == ledger.getInboundSequence(peer.id())) {
      // A delayed request or answer can mismatch because a later message acknowledged its head.
      Map<Integer, Integer> counts = comparison.mismatchCounts();
      counts.merge(sender, 1, Integer::sum);
      if (hasMajority(peer, member -> counts.getOrDefault(member, 0) >= MIN_MISMATCH_COUNT)
          && divergedLedgers.add(peer.id())) {
        logDivergence(ledger, answer);
      }
    }
  }

  private void recordMatch(LedgerRecord peer, Comparison comparison, int member) {
    comparison.matchingMembers().add(member);
    comparison.mismatchCounts().remove(member);
    if (hasMajority(peer, comparison.matchingMembers()::contains)) {
      confirmedHeights.put(peer.id(), comparison.resumedAt());
      comparisons.remove(peer.id());
      divergedLedgers.remove(peer.id());
      onConfirmed.run();
    }
  }

  private void logDivergence(Ledger ledger, PeerMessage.ChannelComparison answer) {
    int peerLedger = answer.peerLedger();
    context
        .host()
        .logEvent(
            "channel_diverged",
            log.getLedgerId(),
            "peer_ledger=%d resumed_at=%d outbound_sequence=%d inbound_sequence=%d"
                .formatted(
                    peerLedger,
                    answer.resumedAt(),
                    ledger.getOutboundSequence(peerLedger),
                    ledger.getInboundSequence(peerLedger)));
  }

  private @Nullable LedgerRecord findPeerLedger(int ledger) {
    return ledger == log.getLedgerId() ? null : context.chain().findLedger(ledger);
  }

  /** Returns the open comparison with peer, unless another freeze has ended since its start. */
  private @Nullable Comparison findComparison(LedgerRecord peer) {
    Comparison comparison = comparisons.get(peer.id());
    return comparison != null && comparison.resumedAt() == getResumedAt(peer) ? comparison : null;
  }

  private boolean isConfirmed(LedgerRecord peer) {
    long resumedAt = getResumedAt(peer);
    return resumedAt == 0 || resumedAt <= confirmedHeights.getOrDefault(peer.id(), 0L);
  }

  /**
   * Returns the greater height of the two ledgers' freezes, or 0 if one ledger is newer than it.
   */
  private long getResumedAt(LedgerRecord peer) {
    LedgerRecord own = log.getEpochs().getRecord();
    long resumedAt = Math.max(getFreeze(own).resumedAt(), getFreeze(peer).resumedAt());
    return resumedAt < Math.max(own.createdAt(), peer.createdAt()) ? 0 : resumedAt;
  }

  private Freeze getFreeze(LedgerRecord ledger) {
    return context.leaders().getFreezeHistory().getNewestFreeze(ledger);
  }

  /**
   * Returns the state, if it follows this ledger's newest freeze and no later update can include a
   * message that the freezes of peer have voided. A match then holds until the next freeze.
   */
  private @Nullable Ledger findComparableLedger(LedgerRecord peer) {
    return log.getHeight() >= getFreeze(log.getEpochs().getRecord()).baseHeight()
            && getCertifiedChainHeight() >= getFreeze(peer).stoppedAt()
        ? log.findLedger()
        : null;
  }

  /** During a chain outage, the chain height alone does not show that a replica lags. */
  private boolean isStateRecent() {
    return getCertifiedChainHeight() >= context.chain().getHeight() - 1
        && log.isCommitting(log.getId().epoch())
        && log.getHeight() >= log.getProvenHeight();
  }

  private long getCertifiedChainHeight() {
    Certificate certificate = log.findCertificate();
    return certificate == null ? 0 : certificate.header().chainHeight();
  }

  /** Includes the pending epochs, to which a handover may be committed during a chain outage. */
  private List<Integer> listMembers(LedgerRecord peer) {
    return context.chain().listOpenEpochs(peer.id()).stream()
        .flatMap(epoch -> epoch.listMembers().stream())
        .distinct()
        .toList();
  }

  private boolean hasMajority(LedgerRecord peer, Predicate<Integer> isCounted) {
    return context.chain().listOpenEpochs(peer.id()).stream()
        .map(EpochRecord::listMembers)
        .anyMatch(members -> members.stream().filter(isCounted).count() > members.size() / 2);
  }
}
