package org.tarnwell.replication.context;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.replication.chain.ChainView;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.ViewCertificate;

/** The leader of every ledger, from the chain's records and the leaders' verified announcements. */
public final class LeaderDirectory {
  /** An announcement, and the participants to which this node has yet to relay it. */
  private record Announced(PeerMessage.Announce message, int leader, Deque<Integer> unrelayed) {}

  private static final int DECLINE_TICKS = 3 * NodeContext.TICKS_PER_BLOCK;

  /** An operator that leads its own ledger repeats its announcement to each peer this rarely. */
  private static final int OPERATOR_REPEAT_TICKS = 30 * NodeContext.TICKS_PER_BLOCK;

  private final ChainView chain;
  private final StallWatcher stalls;
  private final FreezeHistory freezes;
  private final Map<Integer, Announced> byLedger = new TreeMap<>();

  /** For each ledger, the tick until which its leader has declined direct prevotes. */
  private final Map<Integer, Integer> declinedUntilTicks = new TreeMap<>();

  /** The peers that may have missed this node's announcements since their last turn. */
  private final BitSet uninformedPeers = new BitSet();

  private int tickCount;

  public LeaderDirectory(ChainView chain, Timeouts timeouts) {
    this.chain = chain;
    this.stalls = new StallWatcher(chain, timeouts);
    this.freezes = new FreezeHistory(chain);
  }

  /** Returns the ledger's leader, or {@link Leadership#NO_LEADER} if it does not exist. */
  public int getLeader(int ledger) {
    EpochRecord epoch = chain.findCurrentEpoch(ledger);
    if (epoch == null) {
      return Leadership.NO_LEADER;
    }
    Announced announced = byLedger.get(ledger);
    return announced != null && announced.message().justification().epoch() >= epoch.epoch()
        ? announced.leader()
        : epoch.operator();
  }

  public void onDecline(int peer, int ledger) {
    if (peer == getLeader(ledger)) {
      declinedUntilTicks.put(ledger, tickCount + DECLINE_TICKS);
    }
  }

  /** Returns whether the leader of ledger has recently declined direct prevotes. */
  public boolean declinesPrevotes(int ledger) {
    return declinedUntilTicks.getOrDefault(ledger, 0) > tickCount;
  }

  public StallWatcher getStallWatcher() {
    return stalls;
  }

  public FreezeHistory getFreezeHistory() {
    return freezes;
  }

  /** Verifies and records an announcement. Returns whether it is news. */
  public boolean applyAnnouncement(NodeContext context, int peer, PeerMessage.Announce announce) {
    ViewCertificate view = announce.justification();
    EpochRecord epoch = chain.findEpoch(announce.ledger(), view.epoch());
    Announced held = byLedger.get(announce.ledger());
    ViewCertificate heldView =
        held == null ? ViewCertificate.createInitial(0) : held.message().justification();
    if (view.epoch() < heldView.epoch()
        || (view.epoch() == heldView.epoch() && view.view() < heldView.view())) {
      uninformedPeers.set(peer);
      return false;
    }
    if (epoch == null
        || (view.epoch() == heldView.epoch() && view.view() == heldView.view())
        || !hasBegun(context, epoch, announce.certificate())
        || !view.isValid(epoch, context.settings().verifier())) {
      return false;
    }
    List<Integer> unrelayed =
        new ArrayList<>(view.view() == 0 ? List.of() : epoch.listParticipants());
    // Otherwise all operators would relay to the same participant in one tick.
    Collections.rotate(unrelayed, context.self());
    stalls.onCertificate(context, announce.certificate());
    byLedger.put(
        announce.ledger(),
        new Announced(
            announce,
            ViewCertificate.getLeader(epoch.listParticipants(), view.view()),
            new ArrayDeque<>(unrelayed)));
    return true;
  }

  private static boolean hasBegun(
      NodeContext context, EpochRecord epoch, @Nullable Certificate certificate) {
    if (epoch.state() != EpochRecord.State.REGISTERED) {
      return epoch.state() == EpochRecord.State.ACTIVE;
    }
    return certificate != null
        && certificate.header().ledger() == epoch.ledger()
        && (certificate.header().epoch() == epoch.epoch()
            || certificate.header().handoverEpoch() == epoch.epoch())
        && context.verifyProof(certificate);
  }

  /** Tells all operators that this node leads, unless the chain's record already does. */
  public void announceLead(NodeContext context, PeerMessage.Announce announce) {
    if (announce.justification().view() > 0 || getLeader(announce.ledger()) != context.self()) {
      listOperatorIds().forEach(peer -> context.sendMessage(peer, announce));
    }
  }

  private List<Integer> listOperatorIds() {
    return chain.listOperators().stream()
        .filter(operator -> operator.seatCount() > 0 || operator.stakedLedgerCount() > 0)
        .map(OperatorRecord::id)
        .toList();
  }

  /** Sends a hint of a stall to all operators. */
  public void announceStall(NodeContext context, PeerMessage.StallNotice notice) {
    listOperatorIds().forEach(peer -> context.sendMessage(peer, notice));
  }

  /** Call it in every tick. It sends nothing while the chain shows all operators a freeze. */
  public void repeatStallNotice(NodeContext context, PeerMessage.StallNotice notice) {
    if (!stalls.isFrozen(notice.ledger())) {
      listOperatorIds().stream()
          .filter(this::hasTurn)
          .forEach(peer -> context.sendMessage(peer, notice));
    }
  }

  public void onTick(NodeContext context) {
    tickCount++;
    stalls.onTick(context);
    for (Announced announced : byLedger.values()) {
      // A view that only outsiders know would attract deliveries to a leader that nobody times.
      if (!announced.unrelayed().isEmpty()) {
        context.sendMessage(announced.unrelayed().removeFirst(), announced.message());
      }
      if (announced.leader() == context.self()) {
        context.broadcastMessage(listRepeatRecipients(announced), announced.message());
      }
    }
    for (int peer : uninformedPeers.stream().toArray()) {
      uninformedPeers.set(peer, !hasTurn(peer));
    }
  }

  /** Returns whether this tick is the one of each block in which peer gets periodic messages. */
  public boolean hasTurn(int peer) {
    return (peer + tickCount) % NodeContext.TICKS_PER_BLOCK == 0;
  }

  /**
   * A peer that has restarted, or lacked the epoch, assumes that the operator leads. So the
   * operator itself repeats only to the peers that may hold an older announcement.
   */
  private List<Integer> listRepeatRecipients(Announced announced) {
    EpochRecord epoch = chain.findCurrentEpoch(announced.message().ledger());
    boolean isOperator = epoch != null && epoch.operator() == announced.leader();
    return listOperatorIds().stream()
        .filter(
            peer ->
                (!isOperator || uninformedPeers.get(peer))
                    ? hasTurn(peer)
                    : (peer + tickCount) % OPERATOR_REPEAT_TICKS == 0)
        .toList();
  }

  /** Forgets the announcements of epochs that have ended or were cancelled. */
  public void onChainAdvanced() {
    stalls.onChainAdvanced();
    byLedger
        .entrySet()
        .removeIf(
            entry ->
                chain.listOpenEpochs(entry.getKey()).stream()
                    .noneMatch(
                        epoch ->
                            epoch.epoch() == entry.getValue().message().justification().epoch()));
  }

  public void onPeerReset(int peer) {
    uninformedPeers.set(peer);
    for (LedgerRecord ledger : chain.listLedgers()) {
      if (getLeader(ledger.id()) == peer) {
        stalls.watchLedger(ledger.id());
      }
    }
  }
}
