package org.tarnwell.replication.replica;

import java.util.List;
import org.tarnwell.replication.consensus.SigningRules;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.detection.PeerTable;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.witness.WitnessWriter;

/** Decides which updates of one view take the locked path (journal/slow-members.md). */
final class PathPolicy {
  /**
   * A fallback costs as much as several unanimous updates, so early ones are limited to a burst,
   * and then to one per interval.
   */
  private static final long EARLY_FALLBACK_INTERVAL_MICROS = 4_000_000;

  private static final int EARLY_FALLBACK_BURST = 3;

  /**
   * A member that has just started or paused is bypassed until it has been prompt for this long.
   */
  private static final long PROBATION_MICROS = 2_000_000;

  /** A fallback that outlasts this is no short pause of a member. */
  private static final long LASTING_BYPASS_MICROS = 1_000_000;

  private static final int NO_MEMBER = -1;

  private final NodeContext context;
  private final LedgerHead log;
  private final SigningRules rules;
  private final PeerTable peers;
  private final Pacer pacer;
  private final FallbackHold hold;
  private final WitnessPolicy witnessPolicy;
  private final List<Integer> members;
  private final int view;

  private boolean isLocking = true;
  private long lockRequestedHeight;
  private long minCosignedHeight = 1;
  private long earlyFallbackDueMicros = Long.MIN_VALUE;
  private int probationMember = NO_MEMBER;
  private long probationEndMicros;

  /** Since when every proposed update has needed the witnesses. */
  private long witnessingSinceMicros = Long.MAX_VALUE;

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
    this.peers = peers;
    this.pacer = pacer;
    hold = new FallbackHold(context);
    witnessPolicy =
        new WitnessPolicy(context, rules, peers, witnessWriter, pacer::getUnanimityTimeoutMicros);
    members = rules.getRecord().listMembers();
    view = rules.getView().view();
  }

  boolean isLocking() {
    return isLocking;
  }

  /** Returns whether the commits do not wait for member, although it is alive. */
  boolean isBypassed(int member) {
    return isLocking && member == probationMember && context.getTimeMicros() < probationEndMicros;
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
    boolean isBypassing = isBypassed(probationMember);
    if (isBypassing) {
      witnessPolicy.writeUntilAcknowledged(height);
    }
    isLocking = hold.isActive() || isBypassing || (isLocking && !areAllMembersCosigning());
    if (isLocking) {
      requestLock(height);
    }
    witnessingSinceMicros =
        isWitnessing() ? Math.min(witnessingSinceMicros, context.getTimeMicros()) : Long.MAX_VALUE;
  }

  private boolean isWitnessing() {
    return isLocking && witnessPolicy.getMaxWriteDelayMicros() > 0;
  }

  /** Returns whether the updates have needed the witnesses for longer than a short pause. */
  boolean isBypassLasting() {
    return witnessingSinceMicros < context.getTimeMicros() - LASTING_BYPASS_MICROS
        && isWitnessing();
  }

  void onProposalSent(long height) {
    if (height > lockRequestedHeight) {
      long timeoutMicros = pacer.getUnanimityTimeoutMicros();
      long earlyMicros = Math.min(timeoutMicros, pacer.getEarlyTimeoutMicros());
      context
          .host()
          .scheduleTask(earlyMicros, () -> onEarlyTimeout(height, timeoutMicros - earlyMicros));
    }
  }

  private boolean isAwaitingUnanimity(long height) {
    return height > Math.max(rules.getCertifiedHeight(), lockRequestedHeight)
        && rules.getView().view() == view
        && rules.canPropose()
        && !log.isClosed();
  }

  private void onEarlyTimeout(long height, long remainingMicros) {
    if (!isAwaitingUnanimity(height)) {
      return;
    }
    long now = context.getTimeMicros();
    if (now >= earlyFallbackDueMicros && canOneMemberExplainDelay(height)) {
      earlyFallbackDueMicros =
          EARLY_FALLBACK_INTERVAL_MICROS
              + Math.max(
                  earlyFallbackDueMicros,
                  now - (EARLY_FALLBACK_BURST - 1) * EARLY_FALLBACK_INTERVAL_MICROS);
      startFallback(height);
    } else {
      context.host().scheduleTask(remainingMicros, () -> onTimeout(height));
    }
  }

  /** A slow member also delays the prevotes of the minority that waits for its echo. */
  private boolean canOneMemberExplainDelay(long height) {
    return canBypassMember() && listLateMembers(height).size() <= 1 + members.size() / 2;
  }

  private boolean canBypassMember() {
    return rules.getRecord().getThresholds().voteThreshold() < members.size();
  }

  private List<Integer> listLateMembers(long height) {
    return members.stream().filter(member -> peers.getVotedHeight(member) < height).toList();
  }

  private void onTimeout(long height) {
    if (isAwaitingUnanimity(height)) {
      hold.onTimeout();
      context
          .host()
          .logEvent("unanimity_timeout", log.getLedgerId(), "members=" + listLateMembers(height));
      startFallback(height);
    }
  }

  /** The member that sent no prevote would send no acknowledgement either. */
  private void startFallback(long height) {
    witnessPolicy.writeUntilAcknowledged(height);
    // Otherwise the locked path waits for the slow member too, and for three of its syncs.
    if (canBypassMember()) {
      minCosignedHeight = Math.max(minCosignedHeight, height);
    }
    isLocking = true;
    requestLock(log.getHeight());
  }

  /** A member whose connection closed may have stopped, so the timeout is not waited out. */
  void onPeerReset(int peer) {
    if (members.contains(peer)) {
      minCosignedHeight = log.getHeight() + 1;
      if (!isLocking) {
        lockUncommittedUpdates();
      }
      isLocking = true;
      witnessPolicy.onMemberReset();
    }
  }

  /** Starts the probation of a cold member that has not even voted for the committed update. */
  void onCertified(long height) {
    if (!isLocking || !canBypassMember()) {
      return;
    }
    List<Integer> lateMembers = listLateMembers(height);
    PeerMessage.Status status =
        lateMembers.size() == 1 ? peers.findLiveStatus(lateMembers.getFirst()) : null;
    if (status != null && !status.capacity().isWarm()) {
      probationMember = lateMembers.getFirst();
      probationEndMicros = context.getTimeMicros() + PROBATION_MICROS;
    }
  }

  private void requestLock(long height) {
    lockRequestedHeight = Math.max(lockRequestedHeight, height);
    rules.requestLeaderLock(height);
    context.broadcastMessage(
        members, new PeerMessage.RequestLock(log.getLedgerId(), rules.getRecord().epoch(), height));
  }

  /** Returns whether the locked path shows that no member is dead or lagging. */
  private boolean areAllMembersCosigning() {
    return listLateMembers(Math.max(minCosignedHeight, rules.getCertifiedHeight() - 1)).isEmpty();
  }

  /** Returns what the current path adds to a commit without any load: two trips, and a write. */
  long getExtraLatencyMicros() {
    return isLocking
        ? pacer.getUnloadedLatencyMicros() * 2 / 3 + witnessPolicy.getMaxWriteDelayMicros()
        : 0;
  }

  /** Returns for how long the lock of an update that is proposed now would wait for its write. */
  long getWriteDelayMicros() {
    return isLocking
        ? witnessPolicy.getWriteDelayMicros(
            log.getHeight(), pacer.getUnloadedLatencyMicros() * 2 / 3)
        : 0;
  }
}
