package org.tarnwell.replication.replica;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.replication.consensus.SigningRules;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.detection.PeerTable;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.witness.WitnessWriter;

/**
 * Decides which updates of one view take the locked path (journal/racing-paths.md). An update is
 * overdue if a prevote is missing at its deadline, which follows the prompt members and the cost of
 * a lock. It then races both paths, and so do the next few from their start. Only beside an
 * unavailable member does an update take the locked path alone.
 */
final class PathPolicy {
  /** A race ends after this many updates in a row that were not overdue. */
  private static final int RACE_UPDATE_COUNT = 6;

  /** Or this long after the last overdue one, which a nearly idle ledger reaches first. */
  private static final long RACE_MICROS = 2_000_000;

  /** A young collection of a small machine takes up to this long. */
  private static final long MIN_OVERDUE_MICROS = 30_000;

  /** About how many locks a race takes, if only one update is overdue. */
  private static final int LOCKS_PER_RACE = 4;

  /** The most that the cost of a race adds to the wait for a silent member. */
  private static final long MAX_RACE_COST_MICROS = 1_000_000;

  private record Proposal(int itemCount, long sentAtMicros) {}

  private final NodeContext context;
  private final LedgerHead log;
  private final SigningRules rules;
  private final Pacer pacer;
  private final WitnessPolicy witnessPolicy;
  private final List<Integer> members;
  private final int view;

  /** The sent updates that have no deadline yet, by height. */
  private final NavigableMap<Long, Proposal> untimed = new TreeMap<>();

  private final Map<Integer, Long> prevotedHeights = new HashMap<>();

  private boolean isLockingOnly;
  private int remainingRaceCount;
  private long raceEndMicros;

  /** For how long after the prompt members the last overdue update was waited for. */
  private long exceededMarginMicros;

  private long sentHeight;
  private long lockRequestedHeight;
  private long lockRequestedAtMicros;

  PathPolicy(
      NodeContext context,
      LedgerHead log,
      SigningRules rules,
      PeerTable peers,
      WitnessWriter witnessWriter,
      Pacer pacer) {
    this.context = context;
    this.log = log;
    this.rules = rules;
    this.pacer = pacer;
    witnessPolicy =
        new WitnessPolicy(context, rules, peers, witnessWriter, pacer::getUnanimityTimeoutMicros);
    members = rules.getRecord().listMembers();
    view = rules.getView().view();
  }

  /** Returns whether new updates take the locked path, alone or in a race. */
  boolean isLocking() {
    return isLockingOnly || remainingRaceCount > 0;
  }

  boolean isLockingOnly() {
    return isLockingOnly;
  }

  /** Takes the locked path for the updates in flight. */
  void lockUncommittedUpdates() {
    if (log.getId().epoch() == rules.getRecord().epoch()
        && log.getHeight() > rules.getCertifiedHeight()) {
      requestLock(log.getHeight());
    }
  }

  void onLocked() {
    witnessPolicy.onProof();
  }

  /** Call it before the update at height is signed. */
  void choosePath(long height) {
    isLockingOnly = witnessPolicy.isAnyMemberUnavailable();
    if (isLockingOnly) {
      // Members do not prevote an update whose lock request precedes it.
      requestLock(height);
    }
  }

  /** Call it after the update at height, of itemCount requests and credits, has been sent. */
  void onProposalSent(long height, int itemCount) {
    sentHeight = height;
    if (height <= lockRequestedHeight) {
      return;
    }
    long now = context.getTimeMicros();
    Proposal proposal = new Proposal(itemCount, now);
    untimed.put(height, proposal);
    // A race that began on idle machines must not add to a sudden load.
    if (remainingRaceCount > 0 && computeRaceCostMicros(proposal) <= 2 * exceededMarginMicros) {
      long delayMicros = lockRequestedAtMicros + pacer.computeLockIntervalMicros(itemCount) - now;
      if (delayMicros <= 0) {
        racePaths(height);
      } else {
        context.host().scheduleTask(delayMicros, () -> racePaths(height));
      }
    }
  }

  /**
   * Sets the deadline of each update that a largest minority has prevoted. One slow member delays
   * the prevotes of all others, which wait for its echo.
   */
  void onAttested(SignedAttestation signed) {
    if (signed.attestation().kind() != Attestation.Kind.PREVOTE) {
      return;
    }
    // A prevote above the log would make its signer prompt for ever.
    prevotedHeights.merge(
        signed.signer(),
        Math.min(signed.attestation().update().height(), log.getHeight()),
        Math::max);
    int maxLateCount = getSpareCount() > 0 ? members.size() / 2 + 1 : 0;
    while (!untimed.isEmpty() && listLateMembers(untimed.firstKey()).size() <= maxLateCount) {
      Map.Entry<Long, Proposal> oldest = untimed.pollFirstEntry();
      long height = oldest.getKey();
      long promptMicros = context.getTimeMicros() - oldest.getValue().sentAtMicros();
      long marginMicros =
          Math.max(MIN_OVERDUE_MICROS, promptMicros / 2) + computeRaceCostMicros(oldest.getValue());
      context.host().scheduleTask(marginMicros, () -> onDeadline(height, marginMicros));
    }
  }

  /** Times out an update without a deadline: one of 3 members, or with too few prevotes. */
  void onPoll() {
    pacer.updateLoads(getSpareCount());
    if (context.getTimeMicros() >= raceEndMicros) {
      remainingRaceCount = 0;
    }
    Map.Entry<Long, Proposal> oldest = untimed.firstEntry();
    if (oldest != null
        && context.getTimeMicros() - oldest.getValue().sentAtMicros()
            >= pacer.getUnanimityTimeoutMicros() + computeRaceCostMicros(oldest.getValue())) {
      untimed.clear();
      onDeadline(oldest.getKey(), MAX_RACE_COST_MICROS);
    }
  }

  private long computeRaceCostMicros(Proposal proposal) {
    return Math.min(
        MAX_RACE_COST_MICROS, LOCKS_PER_RACE * pacer.computeLockCostMicros(proposal.itemCount()));
  }

  private void onDeadline(long height, long marginMicros) {
    List<Integer> lateMembers = listLateMembers(height);
    if (lateMembers.isEmpty()) {
      remainingRaceCount = Math.max(0, remainingRaceCount - 1);
      return;
    }
    if (!isLocking() && isAwaitingUnanimity(height)) {
      context.host().logEvent("unanimity_timeout", log.getLedgerId(), "members=" + lateMembers);
    }
    remainingRaceCount = RACE_UPDATE_COUNT;
    raceEndMicros = context.getTimeMicros() + RACE_MICROS;
    exceededMarginMicros = marginMicros;
    racePaths(height);
  }

  private boolean isAwaitingUnanimity(long height) {
    return height > Math.max(rules.getCertifiedHeight(), lockRequestedHeight)
        && rules.getView().view() == view
        && rules.canPropose()
        && !log.isClosed();
  }

  /** Adds the locked path for every sent update, unless the one at height needs none. */
  private void racePaths(long height) {
    if (isAwaitingUnanimity(height)) {
      // The member that sent no prevote would send no acknowledgement either.
      witnessPolicy.writeUntilAcknowledged(sentHeight);
      requestLock(sentHeight);
    }
  }

  /** Returns how many members a lock does not need. */
  private int getSpareCount() {
    return members.size() - rules.getRecord().getThresholds().voteThreshold();
  }

  private List<Integer> listLateMembers(long height) {
    return members.stream()
        .filter(member -> prevotedHeights.getOrDefault(member, 0L) < height)
        .toList();
  }

  /** A member whose connection closed may have stopped, so no deadline is waited out. */
  void onPeerReset(int peer) {
    if (members.contains(peer)) {
      if (log.getHeight() > lockRequestedHeight) {
        lockUncommittedUpdates();
      }
      isLockingOnly = true;
      witnessPolicy.onMemberReset();
    }
  }

  void onCertified(Certificate certificate) {
    if (certificate.signatures().size() == members.size()) {
      witnessPolicy.onUnanimity();
    }
  }

  private void requestLock(long height) {
    lockRequestedHeight = Math.max(lockRequestedHeight, height);
    lockRequestedAtMicros = context.getTimeMicros();
    rules.requestLeaderLock(height);
    context.broadcastMessage(
        members, new PeerMessage.RequestLock(log.getLedgerId(), rules.getRecord().epoch(), height));
  }

  /** Returns what the current path adds to a commit without any load: two trips, and a write. */
  long getExtraLatencyMicros() {
    return isLocking()
        ? pacer.getUnloadedLatencyMicros() * 2 / 3 + WitnessWriter.INTERVAL_MICROS
        : 0;
  }
}
